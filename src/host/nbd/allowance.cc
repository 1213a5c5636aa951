#include "host/nbd/allowance.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

namespace millpond::nbd {

Allowance::Charge::Charge(Allowance& from, uint64_t bytes, std::optional<Semaphore::Permit> loan)
    : from_(&from), bytes_(bytes), loan_(std::move(loan)) {
  account() += bytes_;
  if (!borrowed()) from_->shared_.own += bytes_;
}

Allowance::Charge::~Charge() {
  if (from_ == nullptr) return;
  account() -= bytes_;
  if (!borrowed()) from_->shared_.own -= bytes_;
  from_->returned_.notify_all();
}

uint64_t Allowance::own_limit() const {
  const bool scarce = shared_.own >= limits_.all_own_bytes;
  return scarce ? std::min(limits_.own_bytes, limits_.least_own_bytes) : limits_.own_bytes;
}

uint64_t Allowance::backlog_limit() const {
  const uint64_t part = limits_.all_own_bytes / shared_.connections;
  return std::min(limits_.own_bytes, std::max(part, limits_.least_own_bytes));
}

std::optional<Allowance::Charge> Allowance::try_take(uint64_t bytes) {
  if (own_ + bytes > own_limit()) return std::nullopt;
  return Charge(*this, bytes, std::nullopt);
}

Task<Allowance::Charge> Allowance::take(uint64_t bytes) {
  while (true) {
    if (std::optional<Charge> charge = try_take(bytes)) co_return std::move(*charge);
    if (may_borrow(bytes)) break;
    co_await returned_.wait();
  }
  queued_ = true;
  ++shared_.waiting;
  const absl::Cleanup leave_queue = [this] {
    queued_ = false;
    --shared_.waiting;
  };
  co_return Charge(*this, bytes, co_await shared_.bytes.acquire(bytes));
}

bool Allowance::may_borrow(uint64_t bytes) const {
  if (borrowed_ != 0 && borrowed_ + bytes > limits_.borrowed_bytes) return false;
  if (bytes > own_limit()) return true;
  return shared_.waiting == 0 && shared_.bytes.held() + bytes <= limits_.shared_bytes / 2;
}

}  // namespace millpond::nbd
