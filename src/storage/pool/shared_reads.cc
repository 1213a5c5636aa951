// What a Client does for a host with several loops.
#include "storage/pool/client_state.h"

namespace millpond::pool {

Task<SealedRuns> Client::read_cached(Address address, uint32_t count, Favour favour) {
  if (shared_ != nullptr && shared_->is_shared(address.segment) &&
      cache().gap(address, count).count > 0) {
    return shared_->read(address, count, favour);
  }
  return state_->cached.read(address, count, favour);
}

void Client::share_cache(ExtentCache& cache, SharedReads& shared) {
  state_->cached.share_cache(cache);
  shared_ = &shared;
}

}  // namespace millpond::pool
