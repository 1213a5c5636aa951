#include "protocol/meta/era.h"

#include "protocol/meta/audit.h"
#include "protocol/meta/retry.h"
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

// A late copy only ends one more era, so it needs no Transaction, nor the ticket for one.
Task<Revision> start_era(Client client, uint32_t calendar) {
  pb::CommitRequest request;
  request.set_urgent(true);
  pb::Entry& put = *request.add_puts();
  put.set_key(era_key(calendar).text);
  put.set_value(encode_value(0, pb::Ticket()));
  for (Retry retry(client, Urgency::kUrgent);;) {
    const Result<pb::CommitReply> reply = co_await attempt(client.store.commit(request));
    if (reply) co_return era_at(calendar, reply->revision());
    co_await retry.after(Error(Code::kUnavailable, "{}", reply.error().what()));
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
