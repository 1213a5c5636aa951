// New disks, empty or cloned.
#include "manager/commands/commands.h"
#include "manager/commands/new_disks.h"
#include "manager/commands/offers.h"
#include "protocol/meta/labels.h"
#include "protocol/meta/receipts.h"
#include "protocol/meta/tenants.h"
#include "runtime/base/outcome.h"
#include "runtime/base/probe.h"
#include "runtime/base/wording.h"

namespace millpond::manager {
namespace {

constexpr uint32_t kMaxClones = 100'000;

Task<bool> try_in_one_commit(Context& context, const NewDisks& new_disks, bool& begun) {
  meta::Reader reader(context.meta);
  std::vector<Piece> pieces = co_await unmade_pieces(reader, new_disks);
  const meta::Transaction unguarded(context.meta);
  co_return co_await create_pieces(context, reader, new_disks, std::move(pieces), unguarded, begun);
}

Task<> make_in_one_commit(Context& context, NewDisks new_disks) {
  const uint64_t intent = new_disks.prototype.intent();
  new_disks.id = intent != 0 ? intent : meta::new_id(context.env());
  co_await converge(context,
                    [&](bool& begun) { return try_in_one_commit(context, new_disks, begun); });
}

// Makes all of many clones or none: a refusal on the way removes those that have been made. If the
// command is cut short in either, the same command takes over where it stopped.
class Batch {
 public:
  Batch(Context& context, NewDisks new_disks, meta::Key<pb::CloneBatch> key)
      : context_(context),
        new_disks_(std::move(new_disks)),
        intent_(new_disks_.prototype.intent()),
        key_(std::move(key)) {}

  Task<> run() {
    co_await converge(context_, [this](bool& begun) { return step(begun); });
    if (!batch_.refusal().empty()) {
      throw Error(static_cast<Code>(batch_.code()), "{}", batch_.refusal());
    }
  }

 private:
  Task<bool> step(bool& begun) {
    meta::Reader reader(context_.meta);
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
    new_disks_.id = batch_.id();
    new_disks_.prototype.set_intent(batch_.intent());
    if (batch_.ended()) co_return true;
    if (!mine) co_return co_await join(reader);
    co_return batch_.refusal().empty() ? co_await make(reader, begun) : co_await undo(begun);
  }

  Task<bool> join(meta::Reader& reader) {
    refused_before_ = !batch_.refusal().empty();
    if (!refused_before_) {
      // An earlier command's receipts do not speak for this one, which has asked for every name.
      if (batch_.runner() != 0) batch_.add_earlier_ids(batch_.id());
      batch_.set_id(new_disks_.id = meta::new_id(context_.env()));
      co_await unmade_pieces(reader, new_disks_);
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
    if (code != Code::kExists && code != Code::kNotFound && code != Code::kOverQuota &&
        code != Code::kNoSpace) {
      throw Error(made.error());
    }
    batch_.set_code(static_cast<uint32_t>(code));
    batch_.set_refusal(made.error().what());
    co_await save();
    co_return false;
  }

  Task<bool> make_the_rest(meta::Reader& reader, bool& begun) {
    std::vector<Piece> pieces = co_await unmade_pieces(reader, new_disks_);
    meta::Transaction guard(context_.meta);
    guard.expect(key_, revision_);
    co_return co_await create_pieces(context_, reader, new_disks_, std::move(pieces), guard, begun);
  }

  Task<bool> undo(bool& begun) {
    probe("manager.clones_undone");
    begun = true;
    size_t kept = co_await undo_creation(context_, new_disks_);
    for (NewDisks earlier = new_disks_; const uint64_t id : batch_.earlier_ids()) {
      earlier.id = id;
      kept += co_await undo_creation(context_, earlier);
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
  NewDisks new_disks_;
  const uint64_t intent_;
  const meta::Key<pb::CloneBatch> key_;
  pb::CloneBatch batch_;
  Revision revision_ = 0;
  bool joined_ = false;
  bool refused_before_ = false;
};

// Leaves out the names that clones of the same snapshot had as the command began, if the pool is to
// grow. Those of an unfinished run of this command stay, for the batch to take over.
Task<> skip_present_clones(Context& context, const pb::CloneRequest& request,
                           meta::Key<pb::CloneBatch> batch_key, NewDisks& new_disks) {
  meta::Reader reader(context.meta, meta::Urgency::kUrgent, request.intent().revision());
  std::vector<meta::Key<pb::Disk>> keys;
  for (const auto& ref : co_await reader.list(
           meta::Prefix<pb::DiskRef>{(meta::disk_names() / request.name()).text + "-"})) {
    keys.push_back(meta::disks() / ref.record.disk());
  }
  if (keys.empty()) co_return;
  const auto batch = co_await reader.get(std::move(batch_key));
  std::set<std::string> present;
  for (const auto& disk : co_await reader.get_all(std::move(keys))) {
    if (!disk || disk->record.origin_layer() != new_disks.prototype.origin_layer()) continue;
    if (batch && !batch->record.ended() && batch->record.intent() == disk->record.intent())
      continue;
    present.insert(disk->record.name());
  }
  const auto is_present = [&](const std::string& name) { return present.contains(name); };
  if (!is_present(new_disks.names.back())) std::erase_if(new_disks.names, is_present);
}

}  // namespace

Task<pb::AdminDone> create_disk(Context& context, pb::CreateDiskRequest request) {
  NewDisks new_disks{.names = {meta::parse_full_name(request.name())}};
  meta::check_size(request.size());
  new_disks.prototype.set_made_temporary(request.temporary());
  meta::change_labels(*new_disks.prototype.mutable_labels(), request.labels());
  new_disks.prototype.set_size(request.size());
  new_disks.prototype.set_intent(request.intent().id());
  co_await make_in_one_commit(context, std::move(new_disks));
  co_return {};
}

Task<pb::CloneReply> clone(Context& context, pb::CloneRequest request) {
  if (request.count() > kMaxClones) {
    throw Error(Code::kInvalid, "one command makes at most {} clones", kMaxClones);
  }
  if (request.temporary() && request.count() != 0) {
    throw Error(Code::kInvalid, "one command makes only one temporary disk");
  }
  request.set_name(meta::parse_full_name(request.name()));
  std::vector<std::string> names;
  if (request.count() == 0) names.push_back(request.name());
  for (uint32_t i = 1; i <= request.count(); ++i) {
    names.push_back(fmt::format("{}-{:04}", request.name(), i));
  }
  meta::parse_full_name(names.back());

  NewDisks new_disks{.names = std::move(names)};
  new_disks.origin =
      seen_by(request.name(), request.snapshot(),
              co_await attempt(resolve_snapshot(context, request.intent(), request.snapshot())));
  co_await require_offered(context, request.intent(), *new_disks.origin, request.name());
  const pb::Snapshot& snapshot = new_disks.origin->snapshot;
  new_disks.prototype.set_made_temporary(request.temporary());
  meta::change_labels(*new_disks.prototype.mutable_labels(), request.labels());
  new_disks.prototype.set_size(snapshot.size());
  if (new_disks.origin->limits.ByteSizeLong() != 0 &&
      meta::tenant_of(request.name()) == meta::tenant_of(request.snapshot())) {
    *new_disks.prototype.mutable_limits() = new_disks.origin->limits;
  }
  new_disks.prototype.set_origin(new_disks.origin->path);
  new_disks.prototype.set_origin_layer(snapshot.layer());
  new_disks.prototype.set_origin_disk(snapshot.disk());
  new_disks.prototype.set_intent(request.intent().id());
  const auto batch_key = meta::clone_batch(snapshot.layer(), new_disks.names.back());
  pb::CloneReply reply;
  if (request.count() != 0) {
    co_await skip_present_clones(context, request, batch_key, new_disks);
    reply.set_kept(request.count() - new_disks.names.size());
  }
  reply.mutable_names()->Assign(new_disks.names.begin(), new_disks.names.end());
  if (new_disks.pieces() == 1) {
    co_await make_in_one_commit(context, std::move(new_disks));
  } else {
    Batch batch(context, std::move(new_disks), batch_key);
    co_await batch.run();
  }
  co_return reply;
}

}  // namespace millpond::manager
