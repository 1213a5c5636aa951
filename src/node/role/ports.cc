#include "node/role/ports.h"

namespace millpond::node {

std::unique_ptr<Listener> listen_in_run(Env& env, const std::string& first, uint32_t offset) {
  constexpr uint64_t kMostSkipped = 200;
  const size_t colon = first.rfind(':');
  const uint64_t start = std::stoul(first.substr(colon + 1));
  if (start == 0) return env.listen(first);
  for (uint64_t skipped = 0;; ++skipped) {
    const uint64_t port = start + offset + skipped;
    if (port > UINT16_MAX) throw Error(Code::kInvalid, "too few ports follow {}", first);
    try {
      return env.listen(fmt::format("{}:{}", first.substr(0, colon), port));
    } catch (const Error& error) {
      if (error.code() != Code::kBusy || skipped == kMostSkipped) throw;
    }
  }
}

}  // namespace millpond::node
