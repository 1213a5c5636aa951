#include "manager/era.h"

#include "base/probe.h"

namespace millpond::manager {

Task<Revision> current_era(meta::Reader& reader) {
  const auto era = co_await reader.get(meta::era_key());
  co_return era ? era->revision : 0;
}

Task<Revision> start_era(meta::Client meta) {
  for (;;) {
    meta::Reader reader(meta, meta::Urgency::kUrgent);
    meta::Transaction transaction(meta, meta::Urgency::kUrgent);
    transaction.expect(meta::era_key(), co_await current_era(reader));
    transaction.put(meta::era_key(), {});
    const auto started = co_await attempt(transaction.commit());
    if (started && *started) co_return **started;
    if (!started && started.error().code() != Code::kUndecided) throw Error(started.error());
  }
}

Task<pb::ReadReply> EraStore::read(pb::ReadRequest request) {
  const bool checks = request.revision() == 0 && request.ranges_size() < meta::kMaxOperations;
  if (checks) request.add_ranges()->set_begin(meta::era_key().text);
  pb::ReadReply reply = co_await store_.read(std::move(request));
  if (!checks) co_return reply;
  const auto& found = reply.results().rbegin()->entries();
  if ((found.empty() ? 0 : found[0].revision()) != era_) {
    probe("manager.era_over");
    throw Error(Code::kFenced, "the command was interrupted by a manager's failure; try again");
  }
  reply.mutable_results()->RemoveLast();
  co_return reply;
}

Task<pb::CommitReply> EraStore::commit(pb::CommitRequest request) {
  pb::Compare& compare = *request.add_compares();
  compare.set_key(meta::era_key().text);
  compare.set_revision(era_);
  return store_.commit(std::move(request));
}

}  // namespace millpond::manager
