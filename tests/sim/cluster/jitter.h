// Virtual machines on busy hypervisors, which deliver nothing while their cores are taken away.
// A round trip between them is drawn like those of journal/jitter.md.
#pragma once

#include <map>

#include "sim/cluster/crowd.h"

namespace millpond::sim {

class Jitter {
 public:
  struct Stalls {
    double share;     // of the time
    Duration median;  // their lengths are log-normal
  };

  // Every host and node begins to stall, and one in eight of each does so far more. The stalls
  // depend on `seed` alone, so all versions of the system meet the same ones.
  Jitter(Stage& stage, uint64_t seed);

  Stalls& stalls_of(const Member& member) { return stalls_.at(&member.process); }
  // The bare round trips from hosts to nodes that have ended since the last call.
  Tally take_round_trips();
  // The bytes that have come to all nodes.
  uint64_t intake() const;

 private:
  Task<> keep_stalling(Process& process, Random random);
  Task<> keep_probing(Random random);
  Task<> probe(Process& host, Process& node);

  Stage& stage_;
  std::map<const Process*, Stalls> stalls_;
  std::map<const Process*, uint64_t> stall_bytes_;
  Tally round_trips_;
  TaskGroup tasks_;
};

}  // namespace millpond::sim
