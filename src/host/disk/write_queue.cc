#include "host/disk/write_queue.h"

#include "runtime/base/probe.h"

namespace millpond::disk {
namespace {

// A run is admitted at once, so it stays well below the longest record.
constexpr size_t kMostRunWrites = 16;
constexpr uint64_t kFullRunBytes = 64 * kKiB;
// Less is packed in the time that it takes to wake a worker, and to be woken by it.
constexpr uint64_t kLeastRunBytesForWorker = 16 * kKiB;

}  // namespace

bool WriteQueue::try_add(uint64_t offset, Bytes& data, nbd::Ticket ticket) {
  if (!disk_.suits_a_run(data.size())) return false;
  if (tasks_.empty()) {
    tasks_.spawn(keep_packing());
    tasks_.spawn(keep_answering());
  }
  if (runs_.empty() || !runs_.back()->is_open || runs_.back()->bytes >= kFullRunBytes ||
      runs_.back()->plain.size() == kMostRunWrites) {
    runs_.push_back(std::make_shared<Run>(disk_.ownership_.key(), disk_.effort(), disk_.use_key(),
                                          disk_.context_.env.now()));
    run_begun_.notify_all();
  }
  Run& run = *runs_.back();
  run.bytes += data.size();
  run.writers.push_back({.ticket = ticket,
                         .request = disk_.meter_.begin_write(run.arrived),
                         .length = static_cast<uint32_t>(data.size())});
  run.plain.push_back(plain_record(offset, std::move(data)));
  return true;
}

Result<WriteQueue::Records> WriteQueue::pack(const Records& plain, const packing::Key& key,
                                             packing::Effort effort) try {
  Records packed;
  packed.reserve(plain.size());
  for (const log::Record& record : plain) packed.push_back(pack_record(record, key, effort));
  return packed;
} catch (const Error& error) {
  return std::unexpected(error);
}

Task<> WriteQueue::keep_packing() {
  for (;;) {
    for (const std::shared_ptr<Run>& run : runs_) {
      if (!std::exchange(run->is_open, false)) continue;
      if (run->bytes >= kLeastRunBytesForWorker && disk_.context_.env.is_strained()) {
        tasks_.spawn(pack_on_worker(run));
      } else {
        run->packed = pack(run->plain, run->key, run->effort);
      }
    }
    number_packed();
    co_await run_begun_.wait();
  }
}

Task<> WriteQueue::pack_on_worker(std::shared_ptr<Run> run) {
  probe("disk.run_packed_on_worker");
  Result<Records> packed = co_await compute_urgently(
      disk_.context_.env, [plain = run->plain, key = run->key, effort = run->effort] {
        return pack(plain, key, effort);
      });
  if (run->packed) co_return;
  run->packed = std::move(packed);
  number_packed();
}

void WriteQueue::flush() {
  for (const std::shared_ptr<Run>& run : runs_) {
    if (!run->packed) run->packed = pack(run->plain, run->key, run->effort);
  }
  number_packed();
}

void WriteQueue::close() {
  flush();
  tasks_.cancel();
  numbered_.clear();
}

void WriteQueue::number_packed() {
  for (; !runs_.empty() && runs_.front()->packed; runs_.pop_front()) number(*runs_.front());
}

void WriteQueue::number(Run& run) {
  if (!*run.packed) {
    for (const Writer& writer : run.writers) writer.ticket.fail(run.packed->error());
    return;
  }
  Records& records = **run.packed;
  const Seq first = disk_.numbered() + 1;
  size_t count = 0;
  while (count < records.size() && disk_.try_append(records[count])) ++count;
  for (size_t i = 0; i < records.size(); ++i) {
    Writer& writer = run.writers[i];
    if (i < count) {
      writer.seq = first + i;
      numbered_.push_back(std::move(writer));
    } else {
      probe("disk.write_left_its_run");
      tasks_.spawn(finish_alone(std::move(records[i]), std::move(writer), run.key_use));
    }
  }
  run_numbered_.notify_all();
}

Task<> WriteQueue::finish_alone(log::Record record, Writer writer, Disk::KeyUse /*key_use*/) {
  try {
    co_await disk_.wait_for(co_await disk_.append(std::move(record), writer.request));
  } catch (const Error& error) {
    co_return writer.ticket.fail(error);
  }
  writer.request.finish(writer.length);
  writer.ticket.succeed();
}

Task<> WriteQueue::keep_answering() {
  for (;;) {
    while (numbered_.empty()) co_await run_numbered_.wait();
    try {
      co_await disk_.wait_for(numbered_.front().seq);
    } catch (const Error& error) {
      numbered_.front().ticket.fail(error);
      numbered_.pop_front();
    }
    const Time now = disk_.context_.env.now();
    const Seq acknowledged = disk_.appender_->acknowledged();
    for (; !numbered_.empty() && numbered_.front().seq <= acknowledged; numbered_.pop_front()) {
      Writer& writer = numbered_.front();
      writer.request.finish(writer.length, now);
      writer.ticket.succeed();
    }
  }
}

}  // namespace millpond::disk
