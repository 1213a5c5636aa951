// Real boots, as `bench/record` recorded them. They are part of the program, and threads share
// them.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "storm/request.h"

namespace millpond::bench {

struct Recording {
  // Requests that the guest had in flight together. It waited for them before it went on.
  struct Step {
    Duration pause{};  // before it
    std::vector<Request> requests;
  };

  // From lines of `gap_us,op,sector,sectors`, after a heading.
  static Recording parse(std::string_view text);

  // The steps whose pauses add up to `time`, and at least those that bring the desktop up.
  std::span<const Step> first(Duration time) const;

  std::vector<Step> steps;
  size_t steps_to_desktop = 0;
};

// The recordings of one real image, which therefore read the same files in the same places.
struct System {
  std::vector<Recording> for_tuning;
  std::vector<Recording> held_out;
};

// The images of a storm take the systems in turn.
const System& system_of(uint32_t image);

inline constexpr uint64_t kRecordedDiskBytes = 20 * kGiB;

// What a recording reads in that time and has not itself written, in order.
std::vector<Range> reads_of_image(const Recording& recording, Duration time);
// Where an image must have data for all the system's recordings. A guest reads only parts of its
// files, so the extents reach beyond the reads.
std::vector<Range> extents_read(const System& system, Duration time);

}  // namespace millpond::bench
