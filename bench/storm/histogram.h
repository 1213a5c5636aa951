// Histograms as the benchmarks keep and report them.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "runtime/base/histogram.h"

namespace millpond {

void to_json(nlohmann::ordered_json& json, const Histogram& histogram);
void from_json(const nlohmann::ordered_json& json, Histogram& histogram);

}  // namespace millpond

namespace millpond::bench {

// The kinds of request, side by side.
struct Latencies {
  Histogram writes;
  Histogram reads;
  Histogram others;  // flushes and trims

  uint64_t count() const { return writes.count() + reads.count() + others.count(); }
  Latencies& operator+=(const Latencies& other) {
    writes += other.writes;
    reads += other.reads;
    others += other.others;
    return *this;
  }
};

}  // namespace millpond::bench
