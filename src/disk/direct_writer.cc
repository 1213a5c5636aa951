#include "disk/direct_writer.h"

#include "base/probe.h"

namespace millpond::disk {
namespace {

constexpr uint64_t kLeastBytes = 256 * kKiB;
// Lets the rest of a client's queue arrive, since every batch costs a commit.
constexpr Duration kGathering = 3ms;

}  // namespace

bool DirectWriter::suits(uint64_t offset, uint64_t length) {
  return length >= kLeastBytes && offset % kBlockBytes == 0 && length % kBlockBytes == 0;
}

bool DirectWriter::overlaps(uint64_t offset, uint64_t length) const {
  return std::ranges::any_of(queue_, [&](const Write& write) {
    return write.offset < offset + length && offset < write.offset + write.data.size();
  });
}

Task<bool> DirectWriter::write(uint64_t offset, Bytes data) {
  queue_.push_back({.offset = offset, .data = std::move(data)});
  queued_.notify_all();
  return queue_.back().done.get();
}

Task<> DirectWriter::run() {
  for (;;) {
    while (queue_.empty()) co_await queued_.wait();
    co_await context_.env.sleep(kGathering);
    const Semaphore::Permit writing = co_await destager_.exclude();
    size_t count = 0;
    for (uint64_t bytes = 0; count < queue_.size() && bytes < context_.budget.batch; ++count) {
      bytes += queue_[count].data.size();
    }
    const bool stored = (co_await attempt(store(count))).value_or(false);
    if (stored) probe("disk.written_directly");
    for (; count > 0; --count) {
      if (stored) context_.totals.written_bytes += queue_.front().data.size();
      queue_.front().done.set(stored);
      queue_.pop_front();
    }
    on_progress_();
  }
}

Task<bool> DirectWriter::store(size_t count) {
  tenure_.check();
  if (!tenure_.record().cuts().empty()) co_return false;
  std::vector<TailRecord> records;
  for (size_t i = 0; i < count; ++i) {
    records.push_back({{queue_[i].offset, queue_[i].data.size(), i}, false, queue_[i].data});
  }
  const Batch batch = co_await compute(context_.env, [records = std::move(records)] {
    return assemble(find_survivors(records), {});
  });
  pool::Writer writer(context_.pool, stack_.next_segment(), pool::Purpose::kDestage);
  const std::vector<pool::Address> segments = co_await destager_.write(batch, writer);
  const map::LayerMap before = *stack_.view()->top;
  map::LayerMap map = co_await before.apply(extents_of(batch, segments), writer);

  const Tenure::Lock lock = co_await tenure_.lock();
  pb::Layer layer;
  const auto edit = [&](pb::Disk& /*disk*/, meta::Transaction& transaction) {
    layer = stack_.filling().record;
    map.store_in(layer);
    writer.prepare_commit(transaction, layer);
    stack_.put_filling(transaction, layer);
  };
  // A snapshot that was taken meanwhile has ended this layer, without these writes.
  std::optional<Revision> revision;
  if (tenure_.record().cuts().empty()) {
    revision = co_await tenure_.commit(lock, meta::Urgency::kUrgent, edit);
  }
  if (!revision) {
    writer.discard();
    co_return false;
  }
  stack_.update({std::move(layer), *revision}, std::move(map));
  co_return true;
}

}  // namespace millpond::disk
