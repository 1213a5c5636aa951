#include "tools/config/quantities.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/time/time.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <optional>

#include "runtime/base/error.h"
#include "runtime/base/wording.h"

namespace millpond::config {
namespace {

std::optional<uint64_t> unit_of(std::string_view suffix) {
  const std::string upper = absl::AsciiStrToUpper(std::string(suffix));
  if (upper.empty() || upper == "B") return 1;
  const size_t power = kSizePrefixes.find(upper.front());
  const std::string rest = upper.substr(1);
  if (power == std::string_view::npos ||
      !(rest.empty() || rest == "B" || rest == "I" || rest == "IB"))
    return {};
  return uint64_t{1} << (10 * (power + 1));
}

}  // namespace

uint64_t parse_size(std::string_view text) {
  const size_t digits = std::min(text.find_first_not_of("0123456789."), text.size());
  const std::string number(text.substr(0, digits));
  const auto unit =
      unit_of(text.substr(std::min(text.find_first_not_of(' ', digits), text.size())));
  char* end = nullptr;
  // A long double holds every 64-bit integer exactly.
  const long double count = std::strtold(number.c_str(), &end);
  if (!unit || number.empty() || *end != '\0' || (*unit == 1 && number.contains('.'))) {
    throw Error(Code::kInvalid, "'{}' is not a size: write it like 512, 64K, 40G or 1.5T", text);
  }
  const long double bytes = std::round(count * *unit);
  if (bytes > INT64_MAX) throw Error(Code::kInvalid, "the size '{}' is too large", text);
  return static_cast<uint64_t>(bytes);
}

Duration parse_duration(std::string_view text) {
  std::string with_unit(text);
  if (!text.empty() && absl::ascii_isdigit(text.back())) {
    if (std::ranges::none_of(text, absl::ascii_isalpha)) with_unit += 's';
  }
  // A day is no unit of Abseil's.
  const bool is_days = text.ends_with('d') && std::ranges::count_if(text, absl::ascii_isalpha) == 1;
  if (is_days) with_unit.back() = 'h';
  const int factor = is_days ? 24 : 1;
  absl::Duration duration;
  if (!absl::ParseDuration(with_unit, &duration) || duration < absl::ZeroDuration() ||
      duration * factor > absl::Hours(24 * 365)) {
    throw Error(Code::kInvalid, "'{}' is not a duration up to a year: write it like 75s or 10m",
                text);
  }
  return absl::ToChronoNanoseconds(duration * factor);
}

void require_path(std::string_view text) {
  constexpr std::array kWords{"off",     "on",       "no",     "yes",    "false",
                              "true",    "none",     "null",   "auto",   "default",
                              "disable", "disabled", "enable", "enabled"};
  const std::string word = absl::AsciiStrToLower(absl::StripAsciiWhitespace(std::string(text)));
  const size_t digits = std::min(word.find_first_not_of("0123456789. "), word.size());
  const bool is_size = absl::ascii_isdigit(word[0]) && unit_of(word.substr(digits));
  if (!is_size && std::ranges::count(kWords, word) == 0) return;
  throw Error(Code::kInvalid,
              "expected a path, and '{0}' looks like {1}. For a file of that name, write ./{0}",
              text, is_size ? "a size" : "a switch");
}

std::string exact_size(uint64_t bytes) {
  size_t power = 0;
  for (; bytes != 0 && bytes % kKiB == 0; bytes /= kKiB) ++power;
  return power == 0 ? std::to_string(bytes) : fmt::format("{}{}", bytes, kSizePrefixes[power - 1]);
}

}  // namespace millpond::config
