// A line on standard error that shows long work going on.
#pragma once

#include <chrono>
#include <string_view>

namespace millpond::cli {

// Quick work shows nothing. On a terminal the line is rewritten in place, and erased at the end;
// elsewhere a new one is written every few seconds.
class Progress {
 public:
  Progress();
  Progress(const Progress&) = delete;
  ~Progress();

  // Cheap: call it often.
  void show(std::string_view activity);
  double elapsed_seconds() const;

 private:
  using Clock = std::chrono::steady_clock;

  bool on_terminal_;
  Clock::time_point start_ = Clock::now();
  Clock::time_point next_;
  bool shown_ = false;
};

}  // namespace millpond::cli
