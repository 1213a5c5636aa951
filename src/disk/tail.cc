#include "disk/tail.h"

namespace millpond::disk {

bool Tail::crowds_memory() const {
  return memory_.used > memory_.limit / 4 * 3 && held_bytes_ * memory_.holders >= memory_.used;
}

void Tail::add(log::Record record) {
  const log::RecordHeader& header = record.header;
  CHECK(header.seq == last() + 1);
  TailRecord& added =
      records_.emplace_back(TailRecord{.range = {header.offset, header.length, header.seq},
                                       .zero = header.kind == log::Kind::kZero});
  overlay_.add(added.range);
  (added.zero ? zeroed_bytes_ : written_bytes_) += header.length;
  if (memory_.used + record.data.size() <= memory_.limit) {
    added.data = std::move(record.data);
    hold(held_bytes_ + added.data.size());
  }
}

void Tail::drop_through(Seq seq) {
  for (; destaged_ < seq; ++destaged_) {
    const TailRecord& record = records_.front();
    overlay_.remove(record.range);
    (record.zero ? zeroed_bytes_ : written_bytes_) -= record.range.length;
    hold(held_bytes_ - record.data.size());
    records_.pop_front();
  }
}

void Tail::hold(uint64_t bytes) {
  memory_.used = memory_.used - held_bytes_ + bytes;
  memory_.holders = memory_.holders - (held_bytes_ > 0 ? 1 : 0) + (bytes > 0 ? 1 : 0);
  held_bytes_ = bytes;
}

}  // namespace millpond::disk
