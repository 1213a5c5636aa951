#include "manager/repair/loss_finding.h"

#include <ranges>

#include "protocol/meta/catalog.h"
#include "protocol/meta/lineage.h"

namespace millpond::repair {

Task<> record_loss_finding(meta::Client meta, const cleaner::MapReport& found) {
  const auto harms = std::views::values(found.victims);
  if (std::ranges::count(harms, cleaner::Harm::kLost, &cleaner::Harm::kind) == 0) co_return;
  co_await meta::set_loss_finding(meta, meta::new_id(meta.env), std::nullopt);
}

Task<std::optional<pb::Cluster>> begin_reading_maps(meta::Client meta) {
  meta::Reader reader(meta);
  if (co_await meta::went_back_unasked(reader)) co_return std::nullopt;
  const auto cluster = co_await reader.get(meta::cluster_key());
  co_return cluster ? std::optional(cluster->record) : std::nullopt;
}

Task<> clear_loss_finding(meta::Client meta, uint64_t finding, const cleaner::MapReport& found) {
  if (finding != 0 && found.victims.empty()) co_await meta::set_loss_finding(meta, 0, finding);
}

}  // namespace millpond::repair
