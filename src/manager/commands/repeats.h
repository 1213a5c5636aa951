// Keeps the repeat of a command from undoing what another has done since an earlier attempt.
//
// A command that sets something is done if its record has been as it wants at any moment since it
// began. A record's history shows that, and costs a first attempt nothing, which suits commands for
// thousands of disks. An absent record has no history to follow, so others leave a receipt.
#pragma once

#include <functional>

#include "manager/commands/context.h"
#include "protocol/meta/receipts.h"

namespace millpond::manager {

// Whether the attempt is a repeat, and the record has been as wanted since the command began.
// `changed` is its present revision, which is not looked at.
template <class Record>
Task<bool> was_done_before(Context& context, meta::Key<Record> key, Revision changed,
                           std::type_identity_t<std::function<bool(const Record&)>> is_as_wanted) {
  const Revision began = context.attempt.repeats_since;
  while (began != 0 && changed > began) {
    meta::Reader reader(context.meta, meta::Urgency::kNormal, changed - 1);
    const auto earlier = co_await reader.get(key);
    if (!earlier) break;
    if (is_as_wanted(earlier->record)) co_return true;
    changed = earlier->revision;
  }
  co_return false;
}

// Whether the command has a receipt for `subject`, such as a disk's id. If not, `transaction`
// leaves one. The default is beyond the numbers of the receipts for new disks and snapshots.
inline Task<bool> has_receipt(Context& context, meta::Reader& reader,
                              meta::Transaction& transaction, uint64_t subject = UINT64_MAX) {
  if (context.attempt.intent == 0) co_return false;
  const meta::Key<pb::Receipt> key = meta::receipt(context.attempt.intent, subject);
  if (co_await reader.get(key)) co_return true;
  transaction.expect(key, 0);
  transaction.put(key, {});
  co_return false;
}

}  // namespace millpond::manager
