#include "runtime/base/outcome.h"

namespace millpond {
namespace {

constexpr std::string_view kOutcomeOpen =
    "The command may have been carried out, wholly or in part";

}  // namespace

Error left_open(const Error& error) {
  return is_left_open(error) ? error : Error(error.code(), "{}. {}", error.what(), kOutcomeOpen);
}

bool is_left_open(const Error& error) {
  return std::string_view(error.what()).ends_with(kOutcomeOpen);
}

}  // namespace millpond
