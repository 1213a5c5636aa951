#include "protocol/meta/withdrawal.h"

#include "runtime/base/probe.h"

namespace millpond::meta {

Task<bool> withdraw_requests(Client client, DiskId disk) {
  for (;;) {
    Reader reader(client, Urgency::kUrgent);
    std::optional<Versioned<pb::Disk>> found = co_await reader.get(disks() / disk);
    if (!found || found->record.owner().empty()) co_return false;
    found->record.set_withdrawals(found->record.withdrawals() + 1);
    Transaction transaction(client, Urgency::kUrgent);
    transaction.expect(disks() / disk, found->revision);
    transaction.put(disks() / disk, found->record);
    const auto done = co_await attempt(transaction.commit());
    if (done && *done) co_return true;
    if (!done && done.error().code() != Code::kUndecided) throw Error(done.error());
  }
}

void check_not_withdrawn(const pb::Disk& disk, Withdrawals seen) {
  if (!seen || disk.withdrawals() <= *seen) return;
  probe("host.withdrawn_request_dropped");
  throw Error(Code::kStale, "the request for disk {} has been withdrawn", disk.name());
}

}  // namespace millpond::meta
