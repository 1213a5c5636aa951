#include "host/disk/write_queue.h"

#include "runtime/base/probe.h"

namespace millpond::disk {
namespace {

// A run is admitted at once, so it stays well below the longest record. A log takes a message of
// under 64 KiB from its socket more cheaply than a longer one.
constexpr size_t kMostRunWrites = 16;
constexpr uint64_t kFullRunBytes = 48 * kKiB;
// Less is packed in the time that it takes to wake a worker, and to be woken by it.
constexpr uint64_t kLeastRunBytesForWorker = 16 * kKiB;

}  // namespace

bool WriteQueue::Run::is_full() const {
  return bytes >= kFullRunBytes || plain.size() == kMostRunWrites;
}

bool WriteQueue::try_add(uint64_t offset, Bytes& data, nbd::Ticket ticket) {
  if (!disk_.suits_a_run(data.size())) return false;
  if (tasks_.empty()) tasks_.spawn(keep_answering());
  if (runs_.empty() || !runs_.back()->is_open ||
      (runs_.back()->has_passed && !disk_.admission_gate_.writes_are_free())) {
    runs_.push_back(std::make_shared<Run>(disk_.ownership_.key(), disk_.effort(), disk_.use_key(),
                                          disk_.context_.env.now()));
    tasks_.spawn(carry_out(runs_.back()));
  }
  Run& run = *runs_.back();
  if (run.plain.size() == run.plain.capacity()) {
    run.plain.reserve(kMostRunWrites);
    run.writers.reserve(kMostRunWrites);
  }
  run.bytes += data.size();
  const Time arrived = run.has_passed ? disk_.context_.env.now() : run.arrived;
  run.writers.push_back({.ticket = ticket,
                         .request = disk_.meter_.begin_write(arrived),
                         .length = static_cast<uint32_t>(data.size())});
  run.plain.push_back(plain_record(offset, std::move(data)));
  if (run.is_full()) {
    run.is_open = false;
    run_closed_.notify_all();
  }
  return true;
}

Result<log::Run> WriteQueue::pack(const log::Records& plain, const packing::Key& key,
                                  packing::Effort effort) try {
  log::Records packed;
  packed.reserve(plain.size());
  for (const log::Record& record : plain) packed.push_back(pack_record(record, key, effort));
  return log::Run(std::move(packed));
} catch (const Error& error) {
  return std::unexpected(error);
}

// It begins once the connection has handed over all that the turn has brought.
Task<> WriteQueue::carry_out(std::shared_ptr<Run> run) {
  if (!disk_.admission_gate_.writes_are_free()) {
    run->is_open = false;
    co_await disk_.admission_gate_.pass(run->plain);
    for (Writer& writer : run->writers) writer.request.note_admitted();
  }
  run->has_passed = true;
  // It cannot be numbered before those anyway, and fewer runs mean fewer wake-ups and messages.
  while (run->is_open && runs_on_workers_ > 0) co_await run_closed_.wait();
  run->is_open = false;
  if (run->packed) co_return;
  Env& env = disk_.context_.env;
  if (run->bytes < kLeastRunBytesForWorker || !env.is_strained()) {
    run->packed = pack(run->plain, run->key, run->effort);
  } else {
    ++runs_on_workers_;
    Result<log::Run> packed =
        co_await compute_urgently(env, [plain = run->plain, key = run->key, effort = run->effort] {
          return pack(plain, key, effort);
        });
    if (--runs_on_workers_ == 0) run_closed_.notify_all();
    if (run->packed) co_return;
    run->packed = std::move(packed);
  }
  number_packed();
}

void WriteQueue::flush() {
  for (const std::shared_ptr<Run>& run : runs_) {
    if (!run->has_passed || run->packed) continue;
    probe("disk.run_flushed");
    run->is_open = false;
    run->packed = pack(run->plain, run->key, run->effort);
  }
  number_packed();
}

void WriteQueue::close() {
  flush();
  tasks_.cancel();
  runs_.clear();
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
  log::Records& records = (*run.packed)->records;
  const Seq first = disk_.numbered() + 1;
  if (disk_.try_admit(records)) {
    disk_.appender_->append(std::move(**run.packed));
  } else {
    for (log::Record& record : records) {
      if (!disk_.try_admit({&record, 1})) break;
      disk_.appender_->append(std::move(record));
    }
  }
  const size_t count = disk_.numbered() + 1 - first;
  for (size_t i = 0; i < run.writers.size(); ++i) {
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
      continue;
    }
    const Time now = disk_.context_.env.now();
    const Seq acknowledged = disk_.appender_->acknowledged();
    do {
      Writer& writer = numbered_.front();
      writer.request.finish(writer.length, now);
      writer.ticket.succeed();
      numbered_.pop_front();
    } while (!numbered_.empty() && numbered_.front().seq <= acknowledged);
  }
}

}  // namespace millpond::disk
