#include "host/disk/tail.h"

#include "host/disk/pointer.h"

namespace millpond::disk {
namespace {

// A record's entries in the queue and in the overlay, and its buffer's header.
constexpr uint64_t kRecordBytes = 176;
// However small a host is, its writes outlast a few seconds in which one node holds up destage.
constexpr uint64_t kLeastRecords = 8192;
constexpr size_t kFreedAtOnce = 256;
constexpr Seq kReadBackRecords = 8192;

}  // namespace

Tail::~Tail() {
  memory_.records -= size();
  if (!records_.empty() || has_leftovers()) hold(0);
}

bool Tail::crowds_memory() const {
  return memory_.is_short() && !has_leftovers() && held_bytes_ * memory_.holders >= memory_.used;
}

bool Tail::has_too_many_records(size_t spare) const {
  return memory_.records > std::max(kLeastRecords, memory_.limit / 4 / kRecordBytes) + spare &&
         size() * memory_.holders >= memory_.records;
}

Pieces Tail::find(uint64_t offset, uint64_t length) const {
  Pieces pieces = overlay_.find(offset, length);
  if (has_leftovers()) {
    const auto gone = std::ranges::remove_if(pieces, [&](Piece at) { return at.seq <= destaged_; });
    pieces.erase(gone.begin(), gone.end());
  }
  if (!pieces.empty()) read_back_at_ = last();
  return pieces;
}

bool Tail::is_read_back() const { return last() < read_back_at_ + kReadBackRecords; }

void Tail::add(log::Record record, appender::Holders holders) {
  const log::RecordHeader& header = record.header;
  CHECK(header.seq == last() + 1);
  free_leftovers(1);
  std::shared_ptr<const map::Extents> pointed;
  if (header.kind == log::Kind::kPointer) {
    pointed = std::make_shared<const map::Extents>(follow_pointer(record));
    record.data = {};
  }
  TailRecord& added = records_.emplace_back(
      TailRecord{.range = {header.offset, header.length, header.seq},
                 .zero = header.kind == log::Kind::kZero,
                 .is_packed = header.kind == log::Kind::kPieces,
                 .checksum = header.data_checksum,
                 .data_bytes = static_cast<uint32_t>(round_up(header.data_bytes(), kSectorBytes)),
                 .epoch = header.epoch,
                 .holders = holders.sent,
                 .durable = holders.durable,
                 .pointed = std::move(pointed)});
  overlay_.add(added.range);
  (added.zero ? zeroed_bytes_ : written_bytes_) += header.length;
  block_bytes_ += added.block_bytes();
  if (memory_.used + record.data.size() > memory_.limit) {
    leaving_data_ |= !added.is_packed && record.data.size() == log::kMaxRecordBytes;
  } else if (!leaving_data_) {
    added.data = std::move(record.data);
  }
  ++memory_.records;
  hold(held_bytes_ + kRecordBytes + added.data.size());
}

void Tail::drop_through(Seq seq) {
  leaving_data_ = false;
  for (; destaged_ < seq; ++destaged_) {
    TailRecord& record = records_.front();
    (record.zero ? zeroed_bytes_ : written_bytes_) -= record.range.length;
    block_bytes_ -= record.block_bytes();
    --memory_.records;
    leftovers_.push_back({record.range, std::move(record.data)});
    records_.pop_front();
  }
  free_some_leftovers();
}

void Tail::free_some_leftovers() { free_leftovers(kFreedAtOnce); }

void Tail::free_leftovers(size_t most) {
  if (!has_leftovers()) return;
  uint64_t bytes = 0;
  for (; most > 0 && has_leftovers(); --most, leftovers_.pop_back()) {
    overlay_.remove(leftovers_.back().range);
    bytes += kRecordBytes + leftovers_.back().data.size();
  }
  hold(held_bytes_ - bytes);
  if (!has_leftovers()) leftovers_.shrink_to_fit();
}

void Tail::hide(const std::function<bool(Seq)>& is_hidden) {
  overlay_ = {};
  for (const TailRecord& record : records_) {
    if (!is_hidden(record.range.seq)) overlay_.add(record.range);
  }
}

bool Tail::drop_spoiled_data() {
  const uint64_t before = held_bytes_;
  for (TailRecord& record : records_) {
    if (record.is_spoiled()) hold(held_bytes_ - std::exchange(record.data, {}).size());
  }
  return held_bytes_ != before;
}

void Tail::hold(uint64_t bytes) {
  memory_.used += bytes - held_bytes_;
  if (held_bytes_ == 0) ++memory_.holders;
  if (bytes == 0) --memory_.holders;
  held_bytes_ = bytes;
}

}  // namespace millpond::disk
