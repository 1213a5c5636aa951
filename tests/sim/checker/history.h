// All that the users of a cluster asked and were told, and when. It holds nothing of the cluster's
// own state. Records refer to each other by index.
#pragma once

#include <algorithm>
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

  bool overlaps(const Interval& other) const { return start < other.end && other.start < end; }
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
    bool is_reset = false;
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

  // A detach or a forced attach that succeeded. No attachment from before it stands, except that a
  // detach with no force leaves those of a silent host.
  struct Eviction {
    size_t disk = 0;
    Interval time;
    bool forced = true;
  };

  // Any command, or call of libvirt's hook, that may end a disk's attachments. It may have failed.
  struct Command {
    size_t disk = 0;
    Interval time;
    bool forced = false;
  };

  // A `disk disconnect` that succeeded.
  struct Disconnect {
    size_t disk = 0;
    Interval time;
  };

  // A name that a command printed, or that libvirt's hook made good for one process.
  struct Attachment {
    enum Kind : uint8_t { kTool, kVm, kRelayed, kSnapshot };

    size_t disk = 0;
    size_t host = 0;
    Kind kind = kTool;
    std::string name;
    Interval made;                                   // by the first command that gave it
    std::optional<size_t> migration = std::nullopt;  // that it is the destination of
    // Only if the hook said that it is next. It starts at kForever if it was never asked for.
    std::optional<Interval> confirmed = std::nullopt;
    bool is_reader = false;  // the command said so
    bool is_single = false;  // a tool's that has not asked for several connections
  };

  // A process that opens one disk, or a VM behind proxies.
  struct Client {
    Interval life;
    size_t disk = 0;
    bool steady = true;    // it closes no connection of its own accord before it exits
    bool proxied = false;  // its host cannot see it exit
    // Behind a proxy: it said goodbye, and its host did not die on that.
    bool let_go = false;
    Interval lingered = {0, 0};  // from that goodbye until its attachment was last seen in use
    std::optional<size_t> attachment = std::nullopt;  // whose name it opens
    Tick leaving = kForever;                          // when it first said goodbye
    uint32_t route = 0;                               // a local user, or TCP
    bool stranger = false;                            // nobody gave it that name
    // Its memory was saved as it exited, and the hook's release succeeded then.
    Tick saved = kForever;
    std::optional<size_t> resumes = std::nullopt;   // the client whose memory it starts from
    std::optional<size_t> migrates = std::nullopt;  // or the running one that it is to replace
  };

  // Of an opening, or of the hook's call for a VM.
  struct Refusal {
    size_t client = 0;
    Interval time;
    bool may_pass = false;  // it did not say that the client is unwelcome
    std::string reason{};
  };

  // A guest's connection until its handshake ends, in whatever way.
  struct Handshake {
    size_t client = 0;
    Interval time;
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

    bool is_acknowledged_write() const { return kind == Kind::kWrite && outcome == Outcome::kDone; }
  };

  // Null for a client that has none.
  const Attachment* attachment_of(std::optional<size_t> client) const {
    if (!client || !clients[*client].attachment) return nullptr;
    return &attachments[*clients[*client].attachment];
  }
  bool has_one_connection(std::optional<size_t> client) const {
    const Attachment* own = attachment_of(client);
    return own != nullptr && (own->kind == Attachment::kVm || own->kind == Attachment::kRelayed);
  }
  bool opens_as_writer(std::optional<size_t> client) const {
    return has_one_connection(client) && !attachment_of(client)->is_reader;
  }
  // Nothing that the client writes may land before then.
  Tick may_write_from(std::optional<size_t> client) const {
    const Attachment* own = attachment_of(client);
    return own != nullptr && own->confirmed ? own->confirmed->start : 0;
  }

  // Whether a fault, or the recovery from one, may have made a host seem silent in that time.
  bool was_troubled(Interval time) const {
    constexpr Tick kRecovery = 5'000'000'000;
    time.start -= kRecovery;
    return std::ranges::any_of(faults, [&](const Interval& fault) { return fault.overlaps(time); });
  }

  int copies = 2;
  bool pool_may_fill = false;
  bool names_attachments = true;           // a test of the checker may leave out how clients came
  std::deque<Interval> full_file_systems;  // until the hosts can know that there is room again
  std::deque<Interval> faults;             // in the order of their starts
  std::deque<Disk> disks;
  std::deque<Snapshot> snapshots;
  std::deque<Restore> restores;
  std::deque<Attach> attaches;
  std::deque<Migration> migrations;
  std::deque<Eviction> evictions;
  std::deque<Command> commands;
  std::deque<Disconnect> disconnects;
  std::deque<Attachment> attachments;
  std::deque<Client> clients;
  std::deque<Refusal> refusals;
  std::deque<Handshake> handshakes;
  std::deque<Session> sessions;
  std::deque<Access> accesses;
};

}  // namespace millpond::sim
