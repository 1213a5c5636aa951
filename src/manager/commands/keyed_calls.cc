// Idempotency keys: see protocol/admin/keyed_attempt.h. Their records are receipts, and are erased
// as those are. Each commit may be applied late or twice with no harm, so none needs a
// meta::Transaction, or a ticket.
#include <zstd.h>

#include "manager/commands/tokens.h"
#include "protocol/cluster/level.h"
#include "protocol/meta/receipts.h"
#include "protocol/meta/tenants.h"

namespace millpond::manager {
namespace {

// A lost rack's desktops wait until the answer to their attach is in etcd and on the nodes.
constexpr size_t kLongAnswerBytes = 32 * kKiB;
constexpr size_t kAnswerPieceBytes = 512 * kKiB;  // a commit takes at most 1 MiB
constexpr size_t kMostAnswerBytes = kGiB;

std::string compressed_answer(const std::string& body) {
  std::string frame(ZSTD_compressBound(body.size()), '\0');
  const size_t size = ZSTD_compress(frame.data(), frame.size(), body.data(), body.size(), 1);
  CHECK(ZSTD_isError(size) == 0);
  frame.resize(size);
  return frame;
}

std::string answer_in(const std::string& frame) {
  const uint64_t size = ZSTD_getFrameContentSize(frame.data(), frame.size());
  std::string body(size <= kMostAnswerBytes ? size : 0, '\0');
  if (size > kMostAnswerBytes ||
      ZSTD_decompress(body.data(), body.size(), frame.data(), frame.size()) != size) {
    throw Error(Code::kDamaged, "the stored answer to this call is damaged");
  }
  return body;
}

meta::Key<pb::KeyedCall> key_of_call(const pb::KeyedCallRequest& request) {
  return {fmt::format("{}key/{}", meta::kReceipts, request.key())};
}

meta::Key<pb::KeyedTurn> key_of_turn(const pb::KeyedCallRequest& request) {
  return {key_of_call(request).text + "/turn"};
}

meta::Key<pb::KeyedCall> key_of_piece(const pb::KeyedCallRequest& request, uint64_t answer,
                                      size_t piece) {
  return {fmt::format("{}/{:016x}/{}", key_of_call(request).text, answer, piece)};
}

class KeyCommit {
 public:
  explicit KeyCommit(const pb::KeyedCallRequest& request) { commit_.set_urgent(request.urgent()); }

  template <class Record>
  void expect(const meta::Key<Record>& key, Revision revision) {
    pb::Compare& compare = *commit_.add_compares();
    compare.set_key(key.text);
    compare.set_revision(revision);
  }
  template <class Record>
  void put(const meta::Key<Record>& key, const Record& record) {
    pb::Entry& entry = *commit_.add_puts();
    entry.set_key(key.text);
    entry.set_value(meta::encode_value(0, record));
  }
  template <class Record>
  void erase(const meta::Key<Record>& key) {
    commit_.add_erases(key.text);
  }
  // Zero if it was not applied.
  Task<Revision> send(Context& context) {
    const pb::CommitReply reply = co_await context.meta.store.commit(std::move(commit_));
    co_return reply.applied() ? reply.revision() : 0;
  }

 private:
  pb::CommitRequest commit_;
};

// A key's records, at one revision.
struct KeyState {
  pb::KeyedCallReply reply;        // its revision is zero if the key is new
  std::optional<uint32_t> tenant;  // the number of the one that has the request's name now
  Revision tenant_revision = 0;
};

// One that is sure costs etcd a sync, and a commit's compares make up for one that is not.
Task<KeyState> read_key_state(Context& context, const pb::KeyedCallRequest& request, bool is_sure) {
  const meta::Urgency urgency = request.urgent() ? meta::Urgency::kUrgent : meta::Urgency::kNormal;
  meta::Reader reader =
      is_sure ? meta::Reader::certain(context.meta, urgency) : meta::Reader(context.meta, urgency);
  const auto entries =
      co_await reader.get_entries({key_of_call(request).text, key_of_turn(request).text,
                                   (meta::tenants() / request.tenant()).text});
  KeyState state;
  pb::KeyedCall& call = *state.reply.mutable_call();
  if (const auto& entry = entries[0]) {
    meta::decode_value(*entry, call);
    state.reply.set_revision(entry->revision());
  }
  state.reply.mutable_turn()->set_attempt(call.intent());
  if (const auto& entry = entries[1]) {
    meta::decode_value(*entry, *state.reply.mutable_turn());
    state.reply.set_turn_revision(entry->revision());
  }
  if (const auto& entry = entries[2]) {
    state.tenant = meta::Reader::decode<pb::Tenant>(*entry).record.number();
    state.tenant_revision = entry->revision();
  }
  for (size_t i = 0; i < call.pieces(); ++i) {
    const auto piece = co_await reader.get(key_of_piece(request, call.pieces_id(), i));
    if (!piece) throw Error(Code::kStale, "the answer to this call is no longer kept");
    call.mutable_body()->append(piece->record.body());
  }
  if (call.pieces() != 0) call.set_body(answer_in(call.body()));
  co_return state;
}

KeyCommit commit_unless_changed(const pb::KeyedCallRequest& request, const KeyState& state) {
  KeyCommit commit(request);
  commit.expect(key_of_call(request), state.reply.revision());
  commit.expect(key_of_turn(request), state.reply.turn_revision());
  return commit;
}

// Each of these three brings `state` up to date, or returns false if it has lost a race.
Task<bool> try_first_attempt(Context& context, const pb::KeyedCallRequest& request,
                             KeyState& state) {
  pb::KeyedCall call = request.call();
  if (state.tenant) call.set_tenant_number(*state.tenant);
  KeyCommit commit = commit_unless_changed(request, state);
  commit.expect(meta::tenants() / request.tenant(), state.tenant_revision);
  commit.put(key_of_call(request), call);
  if (state.reply.turn_revision() != 0) commit.erase(key_of_turn(request));
  state.reply.Clear();
  state.reply.set_revision(co_await commit.send(context));
  state.reply.mutable_turn()->set_attempt(call.intent());
  *state.reply.mutable_call() = std::move(call);
  co_return state.reply.revision() != 0;
}

Task<bool> try_pass_turn(Context& context, const pb::KeyedCallRequest& request, KeyState& state) {
  KeyCommit commit = commit_unless_changed(request, state);
  commit.put(key_of_turn(request), request.turn());
  if (request.turn().attempt() != 0) {
    commit.put(meta::era_key(meta::calendar_for(state.reply.call().intent())), {});
  }
  *state.reply.mutable_turn() = request.turn();
  state.reply.set_turn_revision(co_await commit.send(context));
  co_return state.reply.turn_revision() != 0;
}

Task<bool> try_store_answer(Context& context, const pb::KeyedCallRequest& request,
                            KeyState& state) {
  pb::KeyedCall call = request.call();
  std::string frame;
  if (call.body().size() > kLongAnswerBytes &&
      context.overview.level() >= cluster::kRecordedFactsLevel) {
    frame = compressed_answer(call.body());
    call.clear_body();
    call.set_pieces(ceil_div(frame.size(), kAnswerPieceBytes));
    call.set_pieces_id(meta::new_id(context.env()));
  }
  // The last piece goes with the call's own record.
  KeyCommit commit = commit_unless_changed(request, state);
  for (size_t i = 0; i < call.pieces(); ++i) {
    if (i > 0 && co_await commit.send(context) == 0) co_return false;
    pb::KeyedCall piece;
    piece.set_body(frame.substr(i * kAnswerPieceBytes, kAnswerPieceBytes));
    commit = commit_unless_changed(request, state);
    commit.put(key_of_piece(request, call.pieces_id(), i), piece);
  }
  commit.put(key_of_call(request), call);
  *state.reply.mutable_call() = request.call();
  state.reply.set_revision(co_await commit.send(context));
  co_return state.reply.revision() != 0;
}

bool may_answer(const pb::KeyedCallRequest& request, const pb::KeyedCallReply& present) {
  const uint32_t stored = present.call().status();
  if (request.has_turn())
    return stored == 0 && present.turn().attempt() == request.turn().attempt();
  // The attempts of 0.9.0 run together, and one may be refused for what another has done.
  return stored == 0 || (stored / 100 != 2 && request.call().status() / 100 == 2);
}

}  // namespace

Task<pb::KeyedCallReply> begin_keyed_call(Context& context, pb::KeyedCallRequest request) {
  for (bool is_sure = false;; is_sure = true) {
    KeyState state = co_await read_key_state(context, request, is_sure);
    pb::KeyedCall& call = *state.reply.mutable_call();
    if (call.has_tenant_number() && state.tenant && *state.tenant != call.tenant_number()) {
      call.Clear();  // so its digest is not the request's
    }
    bool is_settled = is_sure;
    if (state.reply.revision() == 0) {
      is_settled = co_await try_first_attempt(context, request, state);
    } else if (request.has_turn() && call.status() == 0 &&
               call.digest() == request.call().digest() &&
               request.turn_revision() == state.reply.turn_revision()) {
      is_settled = co_await try_pass_turn(context, request, state);
    }
    if (is_settled) co_return std::move(state.reply);
  }
}

Task<pb::KeyedCallReply> end_keyed_call(Context& context, pb::KeyedCallRequest request) {
  for (bool is_sure = false;; is_sure = true) {
    KeyState state = co_await read_key_state(context, request, is_sure);
    const bool is_forgotten = state.reply.call().intent() != request.call().intent();
    if (is_forgotten) *state.reply.mutable_call() = request.call();
    const bool is_settled = !is_forgotten && may_answer(request, state.reply)
                                ? co_await try_store_answer(context, request, state)
                                : is_sure;
    if (is_settled) co_return std::move(state.reply);
  }
}

}  // namespace millpond::manager
