// For tests that must show that they reached a rare path.
#pragma once

#include "runtime/base/probe.h"

namespace millpond {

// How often a probe has been passed since this was made.
class ProbeCount {
 public:
  explicit ProbeCount(std::string_view name) : name_(name), start_(probe_counts()[name]) {}
  uint64_t operator()() const { return probe_counts()[name_] - start_; }

 private:
  std::string_view name_;
  uint64_t start_;
};

}  // namespace millpond
