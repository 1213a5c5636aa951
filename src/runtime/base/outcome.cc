#include "runtime/base/outcome.h"

namespace millpond {
namespace {

constexpr std::string_view kOutcomeOpen =
    "The command may have been carried out, wholly or in part";

}  // namespace

Error left_open(const Error& error) {
  return is_left_open(error) ? error : Error(error.code(), "{}. {}", error.what(), kOutcomeOpen);
}

bool says_left_open(std::string_view message) { return message.contains(kOutcomeOpen); }

}  // namespace millpond
