#include "protocol/meta/era.h"

#include "runtime/base/probe.h"

namespace millpond::meta {

Task<Revision> current_era(Reader& reader) {
  const auto era = co_await reader.get(era_key());
  co_return era ? era->revision : 0;
}

Task<Revision> start_era(Client client) {
  for (;;) {
    Reader reader(client, Urgency::kUrgent);
    Transaction transaction(client, Urgency::kUrgent);
    transaction.expect(era_key(), co_await current_era(reader));
    transaction.put(era_key(), {});
    const auto started = co_await attempt(transaction.commit());
    if (started && *started) co_return **started;
    if (!started && started.error().code() != Code::kUndecided) throw Error(started.error());
  }
}

void expect_era(Transaction& transaction, Era era) {
  if (era) transaction.expect(era_key(), *era);
}

Task<> check_era(Reader& reader, Era era) {
  if (!era || co_await current_era(reader) == *era) co_return;
  probe("host.late_order_dropped");
  throw Error(Code::kStale, "the command that gave this order has been interrupted");
}

}  // namespace millpond::meta
