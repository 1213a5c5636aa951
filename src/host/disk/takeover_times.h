// How long the phases of a host's takeovers take.
#pragma once

#include <map>
#include <string_view>

#include "host/disk/meter.h"

namespace millpond::disk {

class TakeoverTimes {
 public:
  // For one takeover, from when it is made.
  class Stopwatch {
   public:
    Stopwatch(const Scheduler& clock, TakeoverTimes& times)
        : clock_(clock), times_(times), began_(clock.now()) {}

    // `name` is a literal.
    void end_phase(std::string_view name) {
      const Time before = std::exchange(began_, clock_.now());
      Phase& phase = times_.phases_[name];
      phase.times.record(began_ - before);
      phase.total += began_ - before;
    }

   private:
    const Scheduler& clock_;
    TakeoverTimes& times_;
    Time began_;
  };

  void describe(pb::Figures& figures) const {
    for (const auto& [name, phase] : phases_) {
      pb::TakeoverPhase& entry = *figures.add_takeover_phases();
      entry.set_name(std::string(name));
      *entry.mutable_time() = latencies_of(phase.times, phase.total);
    }
  }

 private:
  struct Phase {
    Histogram times;
    Duration total{};
  };

  std::map<std::string_view, Phase> phases_;
};

}  // namespace millpond::disk
