// New disks, empty or cloned.
#include "manager/commands/casting.h"
#include "manager/commands/commands.h"
#include "protocol/meta/receipts.h"
#include "runtime/base/outcome.h"
#include "runtime/base/probe.h"
#include "runtime/base/wording.h"

namespace millpond::manager {
namespace {

constexpr uint32_t kMaxClones = 100'000;

Task<bool> try_in_one_commit(Context& context, const Casting& casting, bool& begun) {
  meta::Reader reader(context.meta);
  std::vector<Piece> pieces = co_await unmade_pieces(reader, casting);
  const meta::Transaction unguarded(context.meta);
  co_return co_await cast(context, reader, casting, std::move(pieces), unguarded, begun);
}

Task<> make_in_one_commit(Context& context, Casting casting) {
  const uint64_t intent = casting.mould.intent();
  casting.id = intent != 0 ? intent : meta::new_id(context.env());
  co_await converge(context,
                    [&](bool& begun) { return try_in_one_commit(context, casting, begun); });
}

// Makes all of many clones or none: a refusal on the way removes those that have been made. If the
// command is cut short in either, the same command takes over where it stopped.
class Batch {
 public:
  Batch(Context& context, Casting casting)
      : context_(context),
        casting_(std::move(casting)),
        intent_(casting_.mould.intent()),
        key_(meta::clone_batch(casting_.mould.origin_layer(), casting_.names.back())) {}

  Task<> run() {
    co_await converge(context_, [this](bool& begun) { return step(begun); });
    if (!batch_.refusal().empty()) {
      throw Error(static_cast<Code>(batch_.code()), "{}", batch_.refusal());
    }
  }

 private:
  Task<bool> step(bool& begun) {
    meta::Reader reader = meta::Reader::certain(context_.meta);
    const auto present = co_await reader.get(key_);
    revision_ = present ? present->revision : 0;
    const bool mine = present && present->record.runner() == intent_;
    if (!mine && joined_) {
      throw left_open(Error(Code::kBusy, "another command is making the same clones"));
    }
    joined_ = mine;
    if (mine || (present && !present->record.ended())) {
      batch_ = present->record;
    } else {
      batch_.Clear();
      batch_.set_id(meta::new_id(context_.env()));
      batch_.set_intent(intent_);
    }
    casting_.id = batch_.id();
    casting_.mould.set_intent(batch_.intent());
    if (batch_.ended()) co_return true;
    if (!mine) co_return co_await join(reader);
    co_return batch_.refusal().empty() ? co_await make(reader, begun) : co_await undo(begun);
  }

  Task<bool> join(meta::Reader& reader) {
    refused_before_ = !batch_.refusal().empty();
    if (!refused_before_) {
      // An earlier command's receipts do not speak for this one, which has asked for every name.
      if (batch_.runner() != 0) batch_.add_earlier_ids(batch_.id());
      batch_.set_id(casting_.id = meta::new_id(context_.env()));
      co_await unmade_pieces(reader, casting_);
    }
    batch_.set_runner(intent_);
    co_await save();
    co_return false;
  }

  Task<bool> make(meta::Reader& reader, bool& begun) {
    const Result<bool> made = co_await attempt(make_the_rest(reader, begun));
    if (made) {
      batch_.set_ended(true);
      co_return *made&& co_await save();
    }
    const Code code = made.error().code();
    if (code != Code::kExists && code != Code::kNotFound) throw Error(made.error());
    batch_.set_code(static_cast<uint32_t>(code));
    batch_.set_refusal(made.error().what());
    co_await save();
    co_return false;
  }

  Task<bool> make_the_rest(meta::Reader& reader, bool& begun) {
    std::vector<Piece> pieces = co_await unmade_pieces(reader, casting_);
    meta::Transaction guard(context_.meta);
    guard.expect(key_, revision_);
    co_return co_await cast(context_, reader, casting_, std::move(pieces), guard, begun);
  }

  Task<bool> undo(bool& begun) {
    probe("manager.clones_undone");
    begun = true;
    size_t kept = co_await melt_down(context_, casting_);
    for (Casting earlier = casting_; const uint64_t id : batch_.earlier_ids()) {
      earlier.id = id;
      kept += co_await melt_down(context_, earlier);
    }
    if (kept != 0) {
      const Error partial(Code::kBusy, "{}; {} had been used by then, and stayed", batch_.refusal(),
                          count_text(kept, "clone"));
      batch_.set_refusal(left_open(partial).what());
    }
    batch_.set_ended(true);
    if (!refused_before_) co_return co_await save();
    // That refusal was an earlier command's, so this one begins afresh.
    batch_.clear_runner();
    joined_ = false;
    co_await save();
    co_return false;
  }

  Task<bool> save() {
    meta::Transaction transaction(context_.meta);
    transaction.expect(key_, revision_);
    transaction.put(key_, batch_);
    co_return (co_await transaction.commit()).has_value();
  }

  Context& context_;
  Casting casting_;
  const uint64_t intent_;
  const meta::Key<pb::CloneBatch> key_;
  pb::CloneBatch batch_;
  Revision revision_ = 0;
  bool joined_ = false;
  bool refused_before_ = false;
};

}  // namespace

Task<pb::AdminDone> create_disk(Context& context, pb::CreateDiskRequest request) {
  meta::check_name(request.name());
  meta::check_size(request.size());
  Casting casting{.names = {request.name()}};
  casting.mould.set_made_temporary(request.temporary());
  casting.mould.set_size(request.size());
  casting.mould.set_intent(request.intent().id());
  co_await make_in_one_commit(context, std::move(casting));
  co_return {};
}

Task<pb::CloneReply> clone(Context& context, pb::CloneRequest request) {
  if (request.count() > kMaxClones) {
    throw Error(Code::kInvalid, "one command makes at most {} clones", kMaxClones);
  }
  if (request.temporary() && request.count() != 0) {
    throw Error(Code::kInvalid, "one command makes only one temporary disk");
  }
  std::vector<std::string> names;
  if (request.count() == 0) names.push_back(request.name());
  for (uint32_t i = 1; i <= request.count(); ++i) {
    names.push_back(fmt::format("{}-{:04}", request.name(), i));
  }
  meta::check_name(request.name());
  meta::check_name(names.back());

  pb::CloneReply reply;
  reply.mutable_names()->Assign(names.begin(), names.end());

  Casting casting{.names = std::move(names)};
  casting.origin = co_await resolve_snapshot(context, request.intent(), request.snapshot());
  const pb::Snapshot& snapshot = casting.origin->snapshot;
  casting.mould.set_made_temporary(request.temporary());
  casting.mould.set_size(snapshot.size());
  casting.mould.set_origin(request.snapshot());
  casting.mould.set_origin_layer(snapshot.layer());
  casting.mould.set_origin_disk(snapshot.disk());
  casting.mould.set_intent(request.intent().id());
  if (casting.pieces() == 1) {
    co_await make_in_one_commit(context, std::move(casting));
  } else {
    Batch batch(context, std::move(casting));
    co_await batch.run();
  }
  co_return reply;
}

}  // namespace millpond::manager
