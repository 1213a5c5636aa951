// Which values each sector of each disk and snapshot may hold.
//
// A sector is a register. Every write to it carries a stamp of its own, so no search for an order
// is needed: a read may give a write that began before the read ended, unless the write had ended
// before the start of something that hides it, and that in turn had ended before the read began.
// What hides a write is another that surely happened, or a read that gave another value.
//
// A snapshot is a read of every sector, whose result is learnt when the snapshot or one of its
// clones is read. A clone or a rollback is a write of every sector, with the snapshot's values.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/node_hash_map.h>

#include <string>
#include <vector>

#include "sim/checker/history.h"

namespace millpond::sim {

std::string seconds(Tick tick);
std::string describe(Stamp stamp);

class Contents {
 public:
  struct Write {
    Interval time;  // within which it took effect, if it did
    Stamp stamp = kZeros;
    std::optional<size_t> snapshot;  // whose value it writes, instead of `stamp`
    bool certain = false;
  };

  explicit Contents(const History& history);

  // All writes come first, and then the reads in the order of their ends.
  void add_write(size_t disk, uint64_t first, uint32_t count, const Write& write);
  // Whether the value is possible. If it is, later reads must agree with it.
  bool read_disk(size_t disk, uint64_t sector, Interval time, Stamp stamp);
  bool read_snapshot(size_t snapshot, uint64_t sector, Stamp stamp);
  // Describes each snapshot whose sectors are all possible, but not at one point in time.
  std::vector<std::string> torn_snapshots();

  // What happened to a sector, for a person to read.
  std::string disk_story(size_t disk, uint64_t sector);
  std::string snapshot_story(size_t snapshot, uint64_t sector);

 private:
  struct Read {
    Interval time;
    Stamp stamp;
  };
  struct Register {
    std::vector<const Write*> writes;
    std::vector<Read> reads;
  };
  struct Disk {
    std::vector<const Write*> whole;  // writes of every sector
    absl::node_hash_map<uint64_t, Register> sectors;
  };
  struct Snapshot {
    size_t disk;
    Interval point;  // narrowed by each write that it is seen to hold
    absl::btree_map<uint64_t, Stamp> seen;
  };
  using Sources = absl::InlinedVector<const Write*, 4>;

  Register& register_of(size_t disk, uint64_t sector);
  // The writes that could have given `stamp` to a read during `time`.
  Sources sources(size_t disk, uint64_t sector, Interval time, Stamp stamp);
  bool snapshot_may_hold(size_t snapshot, uint64_t sector, Stamp stamp);
  void learn(size_t disk, uint64_t sector, Read read, const Sources& from);

  const History& history_;
  std::deque<Write> writes_;
  std::vector<Disk> disks_;
  std::vector<Snapshot> snapshots_;
};

}  // namespace millpond::sim
