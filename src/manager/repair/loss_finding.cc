#include "manager/repair/loss_finding.h"

#include <ranges>

#include "protocol/meta/catalog.h"
#include "protocol/meta/keys.h"

namespace millpond::repair {
namespace {

// With `earlier`, only if the record still has that.
Task<> set_finding(meta::Client meta, uint64_t finding, std::optional<uint64_t> earlier) {
  while (true) {
    meta::Reader reader(meta);
    auto cluster = co_await reader.get(meta::cluster_key());
    if (!cluster || (earlier && cluster->record.loss_finding() != *earlier)) co_return;
    cluster->record.set_loss_finding(finding);
    meta::Transaction transaction(meta);
    transaction.expect(meta::cluster_key(), cluster->revision);
    transaction.put(meta::cluster_key(), cluster->record);
    if (co_await transaction.commit()) co_return;
  }
}

}  // namespace

Task<> record_loss_finding(meta::Client meta, const cleaner::MapReport& found) {
  const auto harms = std::views::values(found.victims);
  if (std::ranges::count(harms, cleaner::Harm::kLost, &cleaner::Harm::kind) == 0) co_return;
  co_await set_finding(meta, meta::new_id(meta.env), std::nullopt);
}

Task<> suspect_loss(meta::Client meta) { return set_finding(meta, meta::new_id(meta.env), 0); }

Task<> clear_loss_finding(meta::Client meta, uint64_t finding) {
  return set_finding(meta, 0, finding);
}

}  // namespace millpond::repair
