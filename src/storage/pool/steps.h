// Lists of short reads.
#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "protocol/pool/protocol.h"

namespace millpond::pool {

inline uint32_t blocks_in(std::span<const Step> steps) {
  uint32_t blocks = 0;
  for (const Step& step : steps) blocks += step.count;
  return blocks;
}

// As steps that are short enough to share a request.
inline void append_steps(std::vector<Step>& steps, Address address, uint32_t count) {
  constexpr uint32_t kLongestStep = 32;
  for (uint32_t done = 0; done < count; done += kLongestStep) {
    steps.push_back({address + done, std::min(kLongestStep, count - done)});
  }
}

}  // namespace millpond::pool
