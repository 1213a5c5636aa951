#include "tools/cli/progress.h"

#include <fmt/core.h>
#include <unistd.h>
#include "runtime/base/units.h"

namespace millpond::cli {

Progress::Progress()
    : on_terminal_(isatty(STDERR_FILENO) == 1), next_(start_ + (on_terminal_ ? 500ms : 3s)) {}

Progress::~Progress() {
  if (shown_ && on_terminal_) std::fputs("\r\033[K", stderr);
}

void Progress::show(std::string_view activity) {
  if (Clock::now() < next_) return;
  next_ = Clock::now() + (on_terminal_ ? 100ms : 5s);
  shown_ = true;
  const std::string line = fmt::format("{} ({:.0f} s)", activity, elapsed_seconds());
  // A line that wrapped could not be rewritten, so wrapping is off while it is drawn.
  std::fputs((on_terminal_ ? "\r\033[K\033[?7l" + line + "\033[?7h" : line + "\n").c_str(), stderr);
}

double Progress::elapsed_seconds() const { return in_seconds(Clock::now() - start_); }

}  // namespace millpond::cli
