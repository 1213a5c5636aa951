// All that the users of a cluster asked and were told, and when. It holds nothing of the cluster's
// own state. Records refer to each other by index.
#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "sim/checker/stamp.h"

namespace millpond::sim {

// Nanoseconds of true time, nudged so that no two events share one.
using Tick = int64_t;
inline constexpr Tick kForever = INT64_MAX;

// From a request to its answer. It never ends if the outcome was never known.
struct Interval {
  Tick start = 0;
  Tick end = kForever;
};

struct History {
  struct Disk {
    std::string name;
    std::optional<size_t> origin;  // the snapshot that it is a clone of
    Tick exported = kForever;      // when an export first asked for a snapshot of it
  };

  struct Snapshot {
    std::string name;
    size_t disk = 0;
    Interval taken;
    Tick removal_asked = kForever;
    std::optional<size_t> group = std::nullopt;  // the first of those taken at the same instant
  };

  // A rollback or reset that was not refused.
  struct Restore {
    size_t disk = 0;
    size_t snapshot = 0;
    Interval time;
  };

  // An operator's leave for a host to serve a disk.
  struct Attach {
    size_t disk = 0;
    std::optional<size_t> host;
    Interval time;
    bool refused = false;
  };

  // An operator's leave for a host to take a disk by writing to it. With no host, its withdrawal.
  using Migration = Attach;

  // A detach or a forced attach that succeeded. No hold from before it stands, except that a
  // detach with no force leaves those of a silent host.
  struct Eviction {
    size_t disk = 0;
    Interval time;
    bool forced = true;
  };

  // A process that opens one disk.
  struct Client {
    Interval life;
    size_t disk = 0;
    bool steady = true;    // it closes no connection of its own accord before it exits
    bool proxied = false;  // it has a token, and its host cannot see it exit
    // Behind a proxy: it wrote or flushed and then said goodbye, and its host did not die on that.
    bool let_go = false;
    Interval lingered = {0, 0};  // from that goodbye until its hold was last seen
  };

  // An NBD connection whose handshake succeeded.
  struct Session {
    size_t disk = 0;
    std::optional<size_t> snapshot;
    size_t host = 0;
    Tick dialled = 0;
    Tick opened = 0;
    Tick closed = kForever;
    std::optional<size_t> client = std::nullopt;
  };

  enum class Kind : uint8_t { kRead, kWrite };
  enum class Outcome : uint8_t { kUnanswered, kDone, kNoSpace, kDenied, kFailed };

  // One sending of one request. Zeroing is a write of kZeros, and a reported hole a read of them.
  struct Access {
    Kind kind = Kind::kRead;
    size_t session = 0;
    uint64_t first = 0;  // sector
    uint32_t count = 0;
    Interval time;
    Outcome outcome = Outcome::kUnanswered;
    Stamp stamp = kZeros;     // written
    int copies = 0;           // nodes that had made the stamp durable by its acknowledgement
    std::vector<Stamp> seen;  // read, for each sector
  };

  int copies = 2;
  bool pool_may_fill = false;
  std::deque<Interval> full_file_systems;  // until the hosts can know that there is room again
  std::deque<Interval> faults;             // in the order of their starts
  std::deque<Disk> disks;
  std::deque<Snapshot> snapshots;
  std::deque<Restore> restores;
  std::deque<Attach> attaches;
  std::deque<Migration> migrations;
  std::deque<Eviction> evictions;
  std::deque<Client> clients;
  std::deque<Session> sessions;
  std::deque<Access> accesses;
};

}  // namespace millpond::sim
