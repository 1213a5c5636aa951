#include "protocol/meta/era.h"

#include "protocol/meta/audit.h"
#include "runtime/base/probe.h"

namespace millpond::meta {
namespace {

Revision era_at(uint32_t calendar, Revision revision) {
  return Revision{calendar} << kRevisionBits | revision;
}

}  // namespace

Task<Revision> current_era(Reader& reader, uint32_t calendar) {
  const auto era = co_await reader.get(era_key(calendar));
  co_return era_at(calendar, era ? era->revision : 0);
}

Task<Revision> start_era(Client client, uint32_t calendar) {
  for (;;) {
    Reader reader(client, Urgency::kUrgent);
    Transaction transaction(client, Urgency::kUrgent);
    expect_era(transaction, CommandEra{co_await current_era(reader, calendar)});
    transaction.put(era_key(calendar), {});
    const auto started = co_await attempt(transaction.commit());
    if (started && *started) co_return era_at(calendar, **started);
    if (!started && started.error().code() != Code::kUndecided) throw Error(started.error());
  }
}

void expect_era(Transaction& transaction, const Era& era) {
  if (!era) return;
  transaction.expect(era_key(calendar_of(era->number)), revision_of(era->number));
  pb::AuditEntry entry;
  if (era->audit.empty() || !entry.ParseFromString(era->audit)) return;
  transaction.expect(new_audit_entries() / transaction.id(), 0);
  transaction.put(new_audit_entries() / transaction.id(), entry);
}

Task<> check_era(Reader& reader, Era era) {
  if (!era || co_await current_era(reader, calendar_of(era->number)) == era->number) co_return;
  probe("host.late_order_dropped");
  throw Error(Code::kStale, "the command that gave this order has been interrupted");
}

}  // namespace millpond::meta
