// What a desktop asks of its disk, and when. docs/dev/benchmarks.md gives the figures in one table.
#pragma once

#include "storm/ledger.h"
#include "storm/request.h"

namespace millpond::bench {

// How busy a desktop is, as a multiple of the average, by its rank from 0 (idlest) to 1.
double activity_at(double rank);

// When requests fall due. It never depends on how fast they are answered.
class Arrivals {
 public:
  struct Arrival {
    Kind kind = Kind::kRead;
    Duration due{};  // after the start
    bool ends_burst = false;
  };

  Arrivals(uint64_t seed, double activity, const Mix& mix = kSyntheticMix);
  Arrival next();

 private:
  Rng rng_;
  double share_of_writes_;
  double mean_pause_seconds_;
  Arrival last_{.ends_burst = true};
};

// Where requests go.
class Addresses {
 public:
  Addresses(uint64_t seed, const Ledger& ledger, const Mix& mix = kSyntheticMix);

  Range next_read();
  // These two overlap no write in flight.
  Range next_write();
  Range next_ageing_write();

 private:
  uint64_t any_block(uint64_t draw) const;
  Range place(Range shape, uint64_t offset) const;

  uint64_t seed_;
  Rng rng_;
  const Ledger& ledger_;
  const Mix& mix_;
  size_t boot_step_ = 0;
  size_t boot_stride_ = 1;
};

}  // namespace millpond::bench
