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

// For a repeat, whether `holds` of an earlier state of the record since the command began. It is
// null where the record was absent. `changed` is the record's present revision.
template <class Record>
Task<bool> was_ever(Context& context, meta::Key<Record> key, Revision changed,
                    std::type_identity_t<std::function<bool(const Record*)>> holds) {
  const Revision began = context.attempt.repeats_since;
  while (began != 0 && changed > began) {
    meta::Reader reader(context.meta, meta::Urgency::kNormal, changed - 1);
    const auto earlier = co_await reader.get(key);
    if (holds(earlier ? &earlier->record : nullptr)) co_return true;
    changed = earlier ? earlier->revision : 0;
  }
  co_return false;
}

// Whether the attempt is a repeat, and the record has been as wanted since the command began.
template <class Record>
Task<bool> was_done_before(Context& context, meta::Key<Record> key, Revision changed,
                           std::type_identity_t<std::function<bool(const Record&)>> is_as_wanted) {
  return was_ever(context, std::move(key), changed,
                  [fits = std::move(is_as_wanted)](const Record* earlier) {
                    return earlier != nullptr && fits(*earlier);
                  });
}

// Likewise, for a command that erases the record: whether it has been absent since.
template <class Record>
Task<bool> was_erased_before(Context& context, meta::Key<Record> key, Revision changed) {
  return was_ever(context, std::move(key), changed,
                  [](const Record* earlier) { return earlier == nullptr; });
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
