#include "sim/checker/contents.h"

#include <fmt/core.h>

#include <algorithm>
#include <map>

namespace millpond::sim {

std::string seconds(Tick tick) {
  return tick == kForever ? "never" : fmt::format("{:.6f}", static_cast<double>(tick) / 1e9);
}

std::string describe(Stamp stamp) {
  if (stamp == kZeros) return "zeros";
  return stamp == kGarbage ? "garbage" : fmt::format("#{}", stamp);
}

Contents::Contents(const History& history) : history_(history), disks_(history.disks.size()) {
  for (size_t i = 0; i < disks_.size(); ++i) {
    disks_[i].whole.push_back(&writes_.emplace_back(
        Write{.time = {0, 0}, .snapshot = history.disks[i].origin, .certain = true}));
  }
  for (const History::Restore& restore : history.restores) {
    disks_[restore.disk].whole.push_back(
        &writes_.emplace_back(Write{.time = restore.time,
                                    .snapshot = restore.snapshot,
                                    .certain = restore.time.end != kForever}));
  }
  for (const History::Snapshot& snapshot : history.snapshots) {
    snapshots_.push_back({.disk = snapshot.disk, .point = snapshot.taken});
  }
}

Contents::Register& Contents::register_of(size_t disk, uint64_t sector) {
  const auto [it, is_new] = disks_[disk].sectors.try_emplace(sector);
  if (is_new) it->second.writes = disks_[disk].whole;
  return it->second;
}

void Contents::add_write(size_t disk, uint64_t first, uint32_t count, const Write& write) {
  if (write.time.start > write.time.end) return;
  const Write& kept = writes_.emplace_back(write);
  for (uint32_t i = 0; i < count; ++i) register_of(disk, first + i).writes.push_back(&kept);
}

Contents::Sources Contents::sources(size_t disk, uint64_t sector, Interval time, Stamp stamp) {
  const Register& cell = register_of(disk, sector);
  Tick hidden_before = 0;
  const auto hide = [&](Interval by) {
    if (by.end < time.start) hidden_before = std::max(hidden_before, by.start);
  };
  for (const Write* write : cell.writes) {
    if (write->certain) hide(write->time);
  }
  for (const Read& read : cell.reads) {
    if (read.stamp != stamp) hide(read.time);
  }

  Sources found;
  for (const Write* write : cell.writes) {
    if (write->time.start > time.end || write->time.end < hidden_before) continue;
    if (write->snapshot ? snapshot_may_hold(*write->snapshot, sector, stamp)
                        : write->stamp == stamp) {
      found.push_back(write);
    }
  }
  return found;
}

// The recursion ends, since a snapshot is used only after its call has returned.
bool Contents::snapshot_may_hold(size_t snapshot, uint64_t sector, Stamp stamp) {
  const Snapshot& state = snapshots_[snapshot];
  if (const auto it = state.seen.find(sector); it != state.seen.end()) return it->second == stamp;
  return !sources(state.disk, sector, state.point, stamp).empty();
}

void Contents::learn(size_t disk, uint64_t sector, Read read, const Sources& from) {
  register_of(disk, sector).reads.push_back(read);
  const std::optional<size_t> snapshot = from.front()->snapshot;
  if (snapshot &&
      std::ranges::all_of(from, [&](auto* write) { return write->snapshot == snapshot; })) {
    read_snapshot(*snapshot, sector, read.stamp);
  }
}

bool Contents::read_disk(size_t disk, uint64_t sector, Interval time, Stamp stamp) {
  const Sources from = sources(disk, sector, time, stamp);
  if (!from.empty()) learn(disk, sector, {time, stamp}, from);
  return !from.empty();
}

bool Contents::read_snapshot(size_t snapshot, uint64_t sector, Stamp stamp) {
  Snapshot& state = snapshots_[snapshot];
  if (const auto it = state.seen.find(sector); it != state.seen.end()) return it->second == stamp;
  const Sources from = sources(state.disk, sector, state.point, stamp);
  if (from.empty()) return false;
  state.seen.emplace(sector, stamp);
  const Write* earliest = std::ranges::min(from, {}, [](auto* write) { return write->time.start; });
  state.point.start = std::max(state.point.start, earliest->time.start);
  learn(state.disk, sector, {state.point, stamp}, from);
  return true;
}

std::vector<std::string> Contents::torn_snapshots() {
  // A group is as late as the latest write that any of its members holds.
  for (size_t i = 0; i < snapshots_.size(); ++i) {
    Tick& start = snapshots_[history_.snapshots[i].group.value_or(i)].point.start;
    start = std::max(start, snapshots_[i].point.start);
  }
  std::vector<std::string> torn;
  for (size_t i = 0; i < snapshots_.size(); ++i) {
    Snapshot& state = snapshots_[i];
    state.point.start = snapshots_[history_.snapshots[i].group.value_or(i)].point.start;
    if (state.point.start == history_.snapshots[i].taken.start) continue;
    for (const auto& [sector, stamp] : state.seen) {
      if (!sources(state.disk, sector, state.point, stamp).empty()) continue;
      torn.push_back(fmt::format("{} holds a write sent at {}, but still {} in sector {}. {}",
                                 history_.snapshots[i].name, seconds(state.point.start),
                                 describe(stamp), sector, disk_story(state.disk, sector)));
      break;
    }
  }
  return torn;
}

std::string Contents::disk_story(size_t disk, uint64_t sector) {
  const Register& cell = register_of(disk, sector);
  std::multimap<Tick, std::string> events;
  const auto add = [&](Interval time, const std::string& what) {
    events.emplace(time.start,
                   fmt::format("\n    {} to {}: {}", seconds(time.start), seconds(time.end), what));
  };
  for (const Write* write : cell.writes) {
    add(write->time, fmt::format("{} {}", write->certain ? "wrote" : "may have written",
                                 write->snapshot ? history_.snapshots[*write->snapshot].name
                                                 : describe(write->stamp)));
  }
  for (const Read& read : cell.reads) add(read.time, "read " + describe(read.stamp));
  std::string story = fmt::format("On {}:", history_.disks[disk].name);
  for (const auto& [start, line] : events) story += line;
  return story;
}

std::string Contents::snapshot_story(size_t snapshot, uint64_t sector) {
  const Snapshot& state = snapshots_[snapshot];
  const auto it = state.seen.find(sector);
  return fmt::format("It was taken from {} to {}{}. {}", seconds(state.point.start),
                     seconds(state.point.end),
                     it != state.seen.end() ? ", and gave " + describe(it->second) + " before" : "",
                     disk_story(state.disk, sector));
}

}  // namespace millpond::sim
