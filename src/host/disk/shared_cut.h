// A disk's part in a snapshot of several disks, which a manager commits for all their owners.
//
// The manager takes each step on every disk before the next on any. It sets `pause`, `resume` and
// `end`, and the disk answers with the others. A disk waits for no step for long.
#pragma once

#include "runtime/base/ids.h"
#include "runtime/io/sync.h"

namespace millpond::disk {

inline constexpr Duration kLongestPause = 500ms;  // of writes
inline constexpr Duration kLongestLock = 5s;      // of commits

struct SharedCut {
  Promise<> locked;  // the owner commits nothing, so the manager may read the disk's records
  Promise<> pause;
  Promise<> paused;  // every numbered write is acknowledged, and no other is numbered
  Promise<> resume;
  Promise<Seq> resumed;  // the pause lasted until `resume`, and this is the cut
  Promise<> end;         // the manager has committed, or given up

  // Ends every wait, on both sides.
  void abandon(const Error& why) const {
    for (const Promise<>& step : {locked, pause, paused, resume, end}) step.fail(why);
    resumed.fail(why);
  }
};

}  // namespace millpond::disk
