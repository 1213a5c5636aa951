#include "manager/role/sweep.h"

#include "runtime/base/pieces.h"

namespace millpond::manager {
namespace {

Task<> erase_old(meta::Client meta, std::string prefix, Revision through) {
  meta::Reader reader(meta);
  std::vector<pb::Entry> old = co_await reader.list_entries(std::move(prefix));
  std::erase_if(old, [&](const pb::Entry& entry) { return entry.revision() > through; });
  for (const auto some : in_pieces(old, meta::kMaxOperations)) {
    meta::Transaction transaction(meta);
    for (const pb::Entry& entry : some) {
      const meta::Key<pb::Ticket> key{entry.key()};
      transaction.expect(key, entry.revision());
      transaction.erase(key);
    }
    co_await transaction.commit();
  }
}

}  // namespace

Task<> sweep(meta::Client meta, const Roster& roster, std::string prefix, Duration life,
             std::function<bool()> leads) {
  for (;;) {
    const Revision old = roster.records().revision;
    co_await meta.env.sleep(life);
    if (leads()) co_await attempt(erase_old(meta, prefix, old));
  }
}

}  // namespace millpond::manager
