#include "storm/desktop.h"

#include <spdlog/spdlog.h>

#include "runtime/io/sync.h"

namespace millpond::bench {
namespace {

// Storage that has fallen behind gets this long after the end to catch up. What is still not issued
// then counts with the time that it has waited.
constexpr Duration kOvertime = 10s;

// Runs as many copies of a task as a disk takes requests.
Task<> at_full_depth(Env& env, const auto& make) {
  std::vector<Task<>> tasks;
  tasks.reserve(kQueueDepth);
  while (tasks.size() < kQueueDepth) tasks.push_back(make());
  return run_all(env, std::move(tasks));
}

Task<> report_when_overdue(Env& env, std::string snapshot) {
  co_await env.sleep(kOverdue);
  spdlog::warn("the snapshot {} has taken {} s so far", snapshot, kOverdue / 1s);
}

}  // namespace

void note_failure(Tally& tally, const Progress& progress, Duration took, const std::string& what) {
  progress(fmt::format("failed after {:.1f} s: {}", in_seconds(took), what));
  tally.failures.add(what);
}

Desktop::Desktop(std::string name, const Image& image, const Plan::User& user, const Mix& mix)
    : name_(std::move(name)),
      mix_(mix),
      ledger_(image, derive(user.seed, 0)),
      arrivals_(derive(user.seed, 1), user.activity, mix),
      addresses_(derive(user.seed, 2), ledger_, mix) {}

Task<> Desktop::age(Env& env, Drive& drive, uint64_t bytes) {
  uint64_t blocks_left = bytes / kBlockBytes;
  co_await at_full_depth(env, [&] { return age_in_turn(drive, blocks_left); });
}

Task<> Desktop::age_in_turn(Drive& drive, uint64_t& blocks_left) {
  while (blocks_left > 0) {
    --blocks_left;
    co_await write(drive, addresses_.next_ageing_write());
  }
}

Task<> Desktop::write_all(Env& env, Drive& drive, std::vector<Range> ranges) {
  std::span<const Range> left = ranges;
  co_await at_full_depth(env, [&] { return write_in_turn(env, drive, left); });
}

Task<> Desktop::write_in_turn(Env& env, Drive& drive, std::span<const Range>& left) {
  while (!left.empty()) {
    const Range range = left.front();
    left = left.subspan(1);
    while (ledger_.being_written(range)) co_await env.sleep(1ms);
    co_await write(drive, range);
  }
}

Task<> Desktop::read_all(Env& env, Drive& drive, std::vector<Range> ranges) {
  return verify_all(env, drive, std::move(ranges), ledger_.open_window());
}

Task<> Desktop::boot_open_loop(const Stage& stage, Drive& drive) {
  Env& env = stage.env;
  Semaphore slots(kQueueDepth);
  Time slot_freed = stage.start;  // requests that were due before this have waited for the disk
  Result<> outcome;
  TaskGroup requests(env);
  for (auto next = arrivals_.next(); next.due < stage.length && outcome; next = arrivals_.next()) {
    const Time due = stage.start + next.due;
    const bool full = slots.held() == kQueueDepth;
    Semaphore::Permit slot = co_await slots.acquire();
    if (full) slot_freed = env.now();
    if (env.now() > stage.start + stage.length + kOvertime) {
      select(tally_.latencies, next.kind).record(env.now() - due);
      ++tally_.never_issued;
      continue;
    }
    if (due > env.now()) co_await env.sleep_until(due);
    if (due >= slot_freed) tally_.lag.record(env.now() - due);
    requests.spawn(holding(std::move(slot), perform(stage, drive, next.kind, due), outcome));
  }
  if (outcome) co_await requests.join();
  unwrap(std::move(outcome));
  tally_.reconnections = drive.reconnections();
}

Task<> Desktop::boot_closed_loop(const Stage& stage, Drive& drive) {
  co_await stage.env.sleep_until(stage.start);
  auto left = std::lround(in_seconds(stage.length) * (kWritesPerSecond + mix_.reads_per_second));
  while (left > 0) {
    std::vector<Task<>> burst;
    for (bool ended = false; !ended && left > 0; --left) {
      const Arrivals::Arrival next = arrivals_.next();
      burst.push_back(perform(stage, drive, next.kind, stage.env.now()));
      ended = next.ends_burst;
    }
    co_await run_all(stage.env, std::move(burst), kQueueDepth);
  }
  tally_.time_to_desktop.record(stage.env.now() - stage.start);
  tally_.reconnections = drive.reconnections();
}

Task<> Desktop::replay(const Stage& stage, Drive& drive, Plan::Replay replay) {
  Env& env = stage.env;
  const Time began = stage.start + replay.start;
  Time answered = began;
  Duration waited{};
  for (size_t done = 0; const Recording::Step& step : replay.steps) {
    const Time due = answered + from_seconds(in_seconds(step.pause) * replay.pause_factor);
    if (due > env.now()) co_await env.sleep_until(due);
    const Time issued = env.now();
    tally_.lag.record(issued - due);
    std::vector<Task<>> requests;
    requests.reserve(step.requests.size());
    for (const auto [kind, range] : step.requests) {
      requests.push_back(perform(stage, drive, kind, issued, range));
    }
    co_await (requests.size() == 1 ? std::move(requests[0]) : run_all(env, std::move(requests)));
    answered = env.now();
    waited += answered - issued;
    if (++done != replay.steps_to_desktop) continue;
    tally_.time_to_desktop.record(answered - began);
    tally_.wait_to_desktop.record(waited);
  }
  tally_.wait.record(waited);
  tally_.reconnections = drive.reconnections();
}

Task<> Desktop::perform(const Stage& stage, Drive& drive, Kind kind, Time due,
                        std::optional<Range> given) {
  Range range = given.value_or(Range{});
  if (!given) range = kind == Kind::kWrite ? addresses_.next_write() : addresses_.next_read();
  Ledger::Window window;
  Bytes data;
  switch (kind) {
    case Kind::kRead:
      window = ledger_.open_window();
      data = co_await drive.read(range);
      break;
    case Kind::kWrite:
      co_await write(drive, range);
      tally_.written_bytes += range.length;
      break;
    case Kind::kFlush:
      co_await drive.flush();
      break;
    case Kind::kTrim:
      co_await trim(drive, range);
      break;
  }
  const Time answered = stage.env.now();
  select(tally_.latencies, kind).record(answered - due);
  stage.timeline.record(answered - stage.start, kind, answered - due);
  if (kind != Kind::kRead) co_return;
  ledger_.close_window(window);
  verify(drive, range.offset, data, window);
  tally_.read_bytes += range.length;
  if (!ledger_.shows_image(range.offset)) co_return;
  tally_.image_read_bytes += range.length;
  image_reads_.push_back(range);
}

Task<> Desktop::trim(Drive& drive, Range range) {
  const Ledger::Version version = ledger_.issue(
      range, drive.trims_to_zeros() ? Ledger::Effect::kZeros : Ledger::Effect::kZerosOrNone);
  co_await drive.trim(range);
  ledger_.acknowledge(version);
}

Task<> Desktop::write(Drive& drive, Range range) {
  const Ledger::Version version = ledger_.issue(range);
  co_await drive.write(range.offset, ledger_.contents(version));
  ledger_.acknowledge(version);
}

Task<> Desktop::take_snapshot(Env& env, DiskMaker& maker, const Progress& progress) {
  Snapshot snapshot{name_ + "@storm", ledger_.open_window()};
  const Time began = env.now();
  TaskGroup watch(env);
  watch.spawn(report_when_overdue(env, snapshot.name));
  const Result<> taken =
      co_await attempt(with_timeout(env, kUnrecoverable, maker.snapshot(snapshot.name)));
  if (!taken) {
    // Its host may just have been killed. That costs no guest anything, so the storm goes on.
    note_failure(tally_, progress, env.now() - began,
                 fmt::format("snapshot {}: {}", snapshot.name, taken.error().what()));
    co_return;
  }
  tally_.snapshots.record(env.now() - began);
  ledger_.close_window(snapshot.window);
  snapshots_.push_back(std::move(snapshot));
}

Task<> Desktop::read_back(Env& env, Drive& drive, const Snapshot* snapshot) {
  return verify_all(env, drive, ledger_.written_blocks(),
                    snapshot != nullptr ? snapshot->window : ledger_.open_window());
}

Task<> Desktop::rehearse(Env& env, Drive& drive) {
  return read_all(env, drive, ledger_.image().boot_reads());
}

Task<> Desktop::read_image(Env& env, Drive& drive) {
  return read_all(env, drive, ledger_.image().extents());
}

Task<> Desktop::verify_all(Env& env, Drive& drive, std::vector<Range> ranges,
                           Ledger::Window window) {
  std::span<const Range> left = ranges;
  co_await at_full_depth(env, [&] { return verify_in_turn(drive, left, window); });
}

Task<> Desktop::verify_in_turn(Drive& drive, std::span<const Range>& left,
                               const Ledger::Window& window) {
  while (!left.empty()) {
    const Range range = left.front();
    left = left.subspan(1);
    verify(drive, range.offset, co_await drive.read(range), window);
    tally_.read_back_bytes += range.length;
  }
}

void Desktop::verify(const Drive& drive, uint64_t offset, const Bytes& data,
                     const Ledger::Window& window) {
  if (const std::optional<std::string> fault = ledger_.check(offset, data, window)) {
    tally_.wrong_reads.add(fmt::format("{}: {}", drive.name(), *fault));
  }
}

}  // namespace millpond::bench
