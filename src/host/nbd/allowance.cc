#include "host/nbd/allowance.h"

#include <algorithm>

namespace millpond::nbd {
namespace {

constexpr uint64_t kAlwaysGranted = kPieceBytes + kRequestOverheadBytes;
// Other threads give memory back without a word.
constexpr Duration kLookForMemoryEvery = 100ms;

}  // namespace

Allowance::Charge::Charge(Allowance& from, uint64_t bytes, bool borrowed)
    : from_(&from), bytes_(bytes), borrowed_(borrowed) {
  (borrowed_ ? from.borrowed_ : from.own_) += bytes_;
  (borrowed_ ? from.shared_.borrowed : from.shared_.own) += bytes_;
  if (!borrowed_) from.client_->own += bytes_;
}

Allowance::Charge::~Charge() {
  if (from_ == nullptr) return;
  (borrowed_ ? from_->borrowed_ : from_->own_) -= bytes_;
  (borrowed_ ? from_->shared_.borrowed : from_->shared_.own) -= bytes_;
  if (!borrowed_) from_->client_->own -= bytes_;
  from_->client_->returned.notify_all();
  from_->returned_.notify_all();
}

uint64_t Allowance::own_limit() const {
  const bool scarce = shared_.own >= limits_.all_own_bytes;
  return scarce ? std::min(limits_.own_bytes, limits_.least_own_bytes) : limits_.own_bytes;
}

bool Allowance::is_client_full() const {
  return client_->own >= limits_.own_bytes &&
         shared_.own + shared_.borrowed >= limits_.all_own_bytes + limits_.shared_bytes;
}

uint64_t Allowance::backlog_limit() const {
  const uint64_t part = limits_.all_own_bytes / shared_.connections;
  return std::min(limits_.own_bytes, std::max(part, limits_.least_own_bytes));
}

std::optional<Allowance::Charge> Allowance::try_take(uint64_t bytes) {
  return is_client_full() ? std::nullopt : charge_for(bytes);
}

std::optional<Allowance::Charge> Allowance::charge_for(uint64_t bytes) {
  if (own_ + bytes <= own_limit()) return Charge(*this, bytes, false);
  if (may_borrow(bytes)) return Charge(*this, bytes, true);
  if (own_ == 0 && bytes <= kAlwaysGranted) return Charge(*this, bytes, false);
  return std::nullopt;
}

Task<std::optional<Allowance::Charge>> Allowance::take(uint64_t bytes) {
  while (true) {
    while (is_client_full()) {
      co_await client_->returned.wait_until(scheduler_.now() + kLookForMemoryEvery);
    }
    std::optional<Charge> charge = charge_for(bytes);
    if (charge || own_ + borrowed_ == 0) co_return charge;
    co_await returned_.wait();
  }
}

bool Allowance::may_borrow(uint64_t bytes) const {
  if (borrowed_ != 0 && borrowed_ + bytes > limits_.borrowed_bytes) return false;
  if (bytes <= own_limit()) return shared_.borrowed + bytes <= limits_.shared_bytes / 2;
  return shared_.borrowed == 0 || shared_.borrowed + bytes <= limits_.shared_bytes;
}

}  // namespace millpond::nbd
