// One thread's recent long waits, from which a slow request is explained afterwards. A wait that is
// not long costs one comparison, and none is tied to a request, so nothing is passed along with
// one.
#pragma once

#include <vector>

#include "runtime/base/units.h"

namespace millpond {

// What was waited for. The numbers cross the wire: never change one.
enum class Queue : uint8_t {
  kThread = 0,  // one turn of the loop, during which whatever arrives must wait
  kWaking = 1,  // the system ran the thread later than its timer asked
  kDriveRead = 2,
  kDriveWrite = 3,  // syncs too
  kHandler = 4,     // a call from another process, from its arrival to its answer
  kCall = 5,        // a call to another process
  kLog = 6,         // a record, until a node's log had it
  kLease = 7,
  kLimit = 8,
  kPace = 9,
  kCredits = 10,
  kRoom = 11,
  kTail = 12,        // too much of a disk is unacknowledged or not yet destaged, or it is paused
  kImageFetch = 13,  // another loop of the host, which fetches the blocks of images
};

struct Wait {
  Queue queue{};
  uint16_t method = 0;  // of a call or a handler
  uint64_t disk = 0;    // if it is one disk's
  uint64_t peer = 0;    // a log's node, or for a call, see rpc::Network::address_of
  Time began;
  Time ended;
};

class WaitLog {
 public:
  static constexpr Duration kLong = 1ms;

  // Call it as the wait ends.
  void note(const Wait& wait) {
    if (wait.ended - wait.began >= kLong) keep(wait);
  }

  // Those that overlap an interval, from the last to end to the first.
  std::vector<Wait> during(Time from, Time to) const;

 private:
  void keep(const Wait& wait);

  std::vector<Wait> ring_;
  uint64_t kept_ = 0;
};

// How long one that arrived at `from` and left at `to` can have spent in `queue`.
Duration time_in(Queue queue, const std::vector<Wait>& waits, Time from, Time to);

}  // namespace millpond
