#include "node/log/debt.h"

namespace millpond::logstore {
namespace {

constexpr Duration kDebtMemory = 500ms;

}  // namespace

uint64_t Debt::bytes_to_report(Time now) {
  const uint64_t debt =
      space_.live_pool_bytes() + index_.disks().size() * admission::kPoolBytesPerDestage;
  while (!found_.empty() && found_.back().second <= debt) found_.pop_back();
  found_.emplace_back(now, debt);
  while (found_.front().first + kDebtMemory < now) found_.pop_front();
  return found_.front().second;
}

}  // namespace millpond::logstore
