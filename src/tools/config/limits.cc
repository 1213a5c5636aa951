#include "tools/config/limits.h"

#include "runtime/base/error.h"

namespace millpond::config {

void require_shallow(std::string_view text, const std::filesystem::path& file) {
  constexpr int kMostDots = 100;
  int line = 1;
  int dots = 0;
  char before = '\n';
  for (const char letter : text) {
    if (letter == '\n') {
      ++line;
      dots = 0;
    } else if (letter == '.' && before != '.' && ++dots > kMostDots) {
      throw Error(Code::kInvalid, "{}, line {}: a line may have at most {} dotted parts",
                  file.string(), line, kMostDots);
    }
    before = letter;
  }
}

}  // namespace millpond::config
