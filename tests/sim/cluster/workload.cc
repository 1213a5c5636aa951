#include "sim/cluster/workload.h"

namespace millpond::sim {

namespace {

constexpr uint64_t kWindows = 4;
constexpr uint64_t kFarApart = 256 * kGiB;
constexpr uint32_t kCachedBytes = 256 * kKiB;  // of each window

uint16_t draw_command(Random& random, double read_share) {
  if (random.chance(read_share)) return random.chance(0.1) ? nbd::kCmdBlockStatus : nbd::kCmdRead;
  if (random.chance(0.88)) return nbd::kCmdWrite;
  return random.one_of({nbd::kCmdWriteZeroes, nbd::kCmdTrim});
}

// Half of all requests fall on a few blocks, so that they overlap and race.
Request draw_request(Stage& stage, const Request& window, uint16_t command) {
  Random& random = stage.random;
  const bool may_be_large =
      command != nbd::kCmdWrite || stage.bytes_written < stage.plan.write_budget;
  const bool large = may_be_large && random.chance(stage.plan.large_share);
  const uint64_t unit =
      window.length < kBlockBytes || random.chance(0.35) ? kSectorBytes : kBlockBytes;
  const uint64_t units = window.length / unit;
  const uint64_t span = !large && random.chance(0.5) ? std::min(units, 32 * kKiB / unit) : units;
  const uint64_t length = random.between(1, large ? span : std::min(span, 8 * kKiB / unit));
  if (command == nbd::kCmdWrite) stage.bytes_written += length * unit;
  return {command, window.offset + random.between(0, span - length) * unit,
          static_cast<uint32_t>(length * unit)};
}

// What a virtual machine has in its memory when it is saved, and looks at when it is resumed.
Task<bool> read_cached(Stage& stage, Guest& guest, const std::vector<Request>& windows) {
  if (!co_await guest.drain(0, stage.env.now() + 2s)) co_return false;
  for (Request window : windows) {
    window.length = std::min<uint32_t>(window.length, kCachedBytes);
    guest.submit(window);
  }
  co_return co_await guest.drain(0, stage.env.now() + 2s);
}

}  // namespace

uint64_t draw_disk_size(Stage& stage) {
  Random& random = stage.random;
  const uint64_t ragged = random.chance(0.3) ? random.below(8) * kSectorBytes : 0;
  return ragged + (random.chance(0.2) ? kWindows * kFarApart
                                      : random.between(1, kWindows - 1) * stage.plan.window_bytes);
}

std::vector<Request> windows_of(const Plan& plan, uint64_t size) {
  std::vector<Request> windows;
  for (uint64_t i = 0; i < kWindows; ++i) {
    // A far window straddles a round address, where the pages of a map are likely to meet.
    const bool far = size > kFarApart && i > 0;
    const uint64_t offset = far ? i * kFarApart - plan.window_bytes / 2 : i * plan.window_bytes;
    if (offset >= size) break;
    windows.push_back(
        {nbd::kCmdRead, offset, static_cast<uint32_t>(std::min(plan.window_bytes, size - offset))});
  }
  return windows;
}

Task<> live(Stage& stage, Target target, Time writes_from) {
  Random& random = stage.random;
  const Time end = stage.env.now() + random.between(50ms, stage.plan.longest_life);
  const double read_share = target.snapshot ? 1 : random.one_of({0.2, 0.5, 0.8});
  const size_t depth = random.one_of({1, 4, 16});
  const bool naps = random.chance(0.2);

  Guest guest(stage, std::move(target));
  std::optional<uint64_t> size;
  while (!size) {
    if (stage.calm || stage.env.now() >= end) co_return;
    size = co_await guest.connected(stage.env.now() + 1s);
  }
  const std::vector<Request> windows = windows_of(stage.plan, *size);
  if (guest.machine().record().resumes) co_await read_cached(stage, guest, windows);
  for (;;) {
    for (uint64_t left = random.between(1, 16); left > 0; --left) {
      // A stalled guest keeps a few requests coming, for a zombie host to answer wrongly.
      if (!co_await guest.drain(depth - 1, stage.env.now() + 500ms)) left = 1;
      const uint16_t command = draw_command(random, stage.env.now() < writes_from ? 1 : read_share);
      guest.submit(draw_request(stage, random.pick(windows), command));
      if (random.chance(0.3)) co_await stage.idle(300us);
    }
    if (stage.calm || stage.env.now() >= end) break;
    if (stage.env.now() < stage.hurry_until) continue;
    // Long enough for its host to restart, and for an operator to take it for gone.
    if (naps && random.chance(0.1)) co_await stage.idle(1500ms);
    co_await stage.hurried.wait_until(stage.env.now() +
                                      random.between(0ns, 2 * stage.plan.burst_gap));
  }
  if (guest.machine().can_be_saved && random.chance(0.6)) {
    guest.machine().is_saved = co_await read_cached(stage, guest, windows);
  }
  co_await guest.drain(0, stage.env.now() + (random.chance(0.3) ? random.between(0ms, 1ms) : 1s));
  co_await guest.shut_down();
}

Task<> mirror(Stage& stage, Target target, Duration patience) {
  const Time end = stage.env.now() + patience;
  Guest guest(stage, std::move(target));
  const std::optional<uint64_t> size = co_await guest.connected(end);
  if (!size) co_return;
  const std::vector<Request> windows = windows_of(stage.plan, *size);
  for (uint64_t left = stage.random.between(1, 8); left > 0; --left) {
    guest.submit(draw_request(stage, stage.random.pick(windows), draw_command(stage.random, 0)));
  }
  co_await guest.drain(0, end);
}

Task<> use_name(Stage& stage, Target target, Time writes_from) {
  Random& random = stage.random;
  if (!target.attachment) co_return co_await live(stage, target, writes_from);
  const auto kind = stage.history.attachments[*target.attachment].kind;
  const bool is_tool = kind == History::Attachment::kTool;
  const bool is_reusable = is_tool || kind == History::Attachment::kRelayed;
  do {
    TaskGroup guests(stage.env);
    target.machine = std::make_shared<Machine>(stage, target);
    guests.spawn(live(stage, target, writes_from));
    if (is_tool && random.chance(0.4)) {
      guests.spawn(live(stage, target, writes_from));
    }
    target.machine.reset();
    // The next process may not wait for this one.
    if (is_tool && random.chance(0.2)) guests.spawn(live(stage, target, writes_from));
    co_await guests.join();
  } while (is_reusable && !stage.calm && random.chance(0.4));
}

}  // namespace millpond::sim
