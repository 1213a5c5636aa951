#include "protocol/meta/loss_finding.h"

#include "protocol/meta/catalog.h"
#include "protocol/meta/keys.h"

namespace millpond::meta {

Task<> set_loss_finding(Client meta, uint64_t finding, std::optional<uint64_t> earlier) {
  while (true) {
    Reader reader(meta);
    auto cluster = co_await reader.get(cluster_key());
    if (!cluster || (earlier && cluster->record.loss_finding() != *earlier)) co_return;
    cluster->record.set_loss_finding(finding);
    Transaction transaction(meta);
    transaction.expect(cluster_key(), cluster->revision);
    transaction.put(cluster_key(), cluster->record);
    if (co_await transaction.commit()) co_return;
  }
}

Task<> suspect_loss(Client meta) { return set_loss_finding(meta, new_id(meta.env), 0); }

}  // namespace millpond::meta
