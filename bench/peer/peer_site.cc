#include "peer_site.h"

#include "runtime/io/task_group.h"

namespace millpond::bench {

constexpr size_t kClonesAtOnce = 8;

Task<Site::Names> PeerSite::clone(std::string snapshot, std::string stem, uint32_t count) {
  Names names;
  std::vector<Task<>> cloning;
  while (names.size() < count) {
    names.push_back(fmt::format("{}-{:04}", stem, names.size() + 1));
    cloning.push_back(clone_one(snapshot, names.back()));
  }
  co_await run_all(env_, std::move(cloning), kClonesAtOnce);
  co_return names;
}

}  // namespace millpond::bench
