// Idempotency keys. Their records are receipts, and are erased as those are. Both commits may be
// applied late or twice with no harm, so they need no meta::Transaction, and no ticket.
#include "manager/commands/tokens.h"
#include "protocol/meta/receipts.h"

namespace millpond::manager {
namespace {

meta::Key<pb::KeyedCall> key_of_call(const pb::KeyedCallRequest& request) {
  return {fmt::format("{}key/{}", meta::kReceipts, request.key())};
}

pb::KeyedCallReply stored_call(const pb::KeyedCall& call, Revision revision) {
  pb::KeyedCallReply reply;
  *reply.mutable_call() = call;
  reply.set_revision(revision);
  return reply;
}

Task<pb::CommitReply> store_call(Context& context, const pb::KeyedCallRequest& request,
                                 Revision expected) {
  pb::CommitRequest commit;
  commit.set_urgent(request.urgent());
  pb::Compare& compare = *commit.add_compares();
  compare.set_key(key_of_call(request).text);
  compare.set_revision(expected);
  pb::Entry& put = *commit.add_puts();
  put.set_key(compare.key());
  put.set_value(meta::encode_value(0, request.call()));
  return context.meta.store.commit(std::move(commit));
}

meta::Reader reader_for(Context& context, const pb::KeyedCallRequest& request) {
  return meta::Reader(context.meta,
                      request.urgent() ? meta::Urgency::kUrgent : meta::Urgency::kNormal);
}

bool has_succeeded(const pb::KeyedCall& call) { return call.status() / 100 == 2; }

}  // namespace

Task<pb::KeyedCallReply> begin_keyed_call(Context& context, pb::KeyedCallRequest request) {
  for (;;) {
    const pb::CommitReply commit = co_await store_call(context, request, 0);
    if (commit.applied()) co_return stored_call(request.call(), commit.revision());
    meta::Reader reader = reader_for(context, request);
    const auto present = co_await reader.get(key_of_call(request));
    if (present) co_return stored_call(present->record, present->revision);
  }
}

Task<pb::KeyedCallReply> end_keyed_call(Context& context, pb::KeyedCallRequest request) {
  const pb::KeyedCall& own = request.call();
  for (;;) {
    meta::Reader reader = reader_for(context, request);
    const auto present = co_await reader.get(key_of_call(request));
    if (!present || present->record.intent() != own.intent()) co_return stored_call(own, 0);
    const pb::KeyedCall& other = present->record;
    if (other.status() != 0 && (has_succeeded(other) || !has_succeeded(own))) {
      co_return stored_call(other, present->revision);
    }
    const pb::CommitReply commit = co_await store_call(context, request, present->revision);
    if (commit.applied()) co_return stored_call(own, commit.revision());
  }
}

}  // namespace millpond::manager
