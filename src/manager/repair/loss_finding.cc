#include "manager/repair/loss_finding.h"

#include <ranges>

#include "protocol/meta/catalog.h"

namespace millpond::repair {

Task<> record_loss_finding(meta::Client meta, const cleaner::MapReport& found) {
  const auto harms = std::views::values(found.victims);
  if (std::ranges::count(harms, cleaner::Harm::kLost, &cleaner::Harm::kind) == 0) co_return;
  co_await meta::set_loss_finding(meta, meta::new_id(meta.env), std::nullopt);
}

Task<> clear_loss_finding(meta::Client meta, uint64_t finding) {
  return meta::set_loss_finding(meta, 0, finding);
}

}  // namespace millpond::repair
