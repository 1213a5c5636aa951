#include "manager/store/follower.h"

#include "protocol/meta/pages.h"
#include "runtime/base/probe.h"
#include "runtime/io/usual_time.h"

namespace millpond::manager {
namespace {

constexpr Duration kLoadPatience = 10s;
constexpr Duration kBeforeLoadingAgain = 100ms;
constexpr int kRestPerFailedLoad = 10;
// How long a watch may be silent before the store is asked instead. etcd brings a new one up to
// date ten times a second.
constexpr Duration kUrgentWait = 10ms;
constexpr Duration kOrdinaryWait = 200ms;
// Its callers would have to go through every record.
constexpr Duration kWaitForChangedKeys = 2s;
// A small site's records are read in this time, and then etcd need list nothing.
constexpr Duration kShortLoad = 2s;
constexpr size_t kKeysConfirmed = 8;

bool continues_listing(const pb::KeyRange& range) { return range.begin().ends_with('\0'); }

// Layers and snapshots are nearly all of a large site's records.
bool is_vast(const pb::KeyRange& range) {
  if (range.begin().starts_with(meta::layers().text)) return true;
  const std::string one_disk = range.begin().substr(0, meta::snapshots(0).text.size());
  return range.begin().starts_with(meta::all_snapshots().text) &&
         (one_disk.size() < meta::snapshots(0).text.size() || !range.end().starts_with(one_disk));
}

// Each value has the random id of its commit, which no other history has at that revision.
bool marks_history(const pb::Entry& entry) try {
  return meta::commit_of(entry) != 0;
} catch (const Error&) {
  return false;
}

bool has_mark(const pb::Change& change) {
  return std::ranges::any_of(change.puts(), marks_history);
}

bool are_same_puts(const auto& a, const auto& b) {
  const auto contents = [](const pb::Entry& entry) { return std::tie(entry.key(), entry.value()); };
  return std::ranges::equal(a, b, {}, contents, contents);
}

[[noreturn]] void give_up_records() { throw Error(Code::kStale, "etcd may have another history"); }

}  // namespace

void Follower::start(Revision revision) {
  stop();
  loading_since_ = env_.now();
  task_.spawn(run(revision));
}

void Follower::stop() {
  task_.cancel();
  next_mark_ = 0;
  forget();
}

void Follower::forget() {
  versions_.reset();
  loading_since_.reset();
  marked_keys_.clear();
  marked_ = 0;
  session_.reset();
  wanted_ = 0;
  changed_.notify_all();
}

Task<> Follower::run(Revision revision) {
  for (UsualTime loading(1s);; revision = std::exchange(next_mark_, 0)) {
    const Time began = env_.now();
    loading_since_ = began;
    const bool is_loaded = (co_await attempt(load(revision))).has_value();
    const Duration took = loading.after(env_.now() - began);
    if (is_loaded) co_await attempt(follow());
    probe("follower.began_again");
    forget();
    // A record that stays damaged must not keep etcd busy.
    const Duration rest = is_loaded ? took : std::min<Duration>(kRestPerFailedLoad * took, 1min);
    co_await env_.sleep(kBeforeLoadingAgain + rest);
  }
}

Task<> Follower::load(Revision revision) {
  meta::Reader reader({env_, store_, kLoadPatience}, meta::Urgency::kNormal, revision);
  std::unique_ptr<Versions> versions;
  for (meta::Pages pages; !pages.is_over();) {
    pb::ReadReply reply = co_await reader.read(pages.request());
    if (!versions) versions = std::make_unique<Versions>(reader.revision());
    pages.turn(reply.results(0));
    for (pb::Entry& entry : *reply.mutable_results(0)->mutable_entries()) {
      if (entry.revision() > marked_ && marks_history(entry))
        note_mark(entry.key(), entry.revision());
      versions->load(std::move(entry));
    }
  }
  versions_ = std::move(versions);
  loading_since_.reset();
  changed_.notify_all();
}

// Throws once the records can no longer be kept up to date.
Task<> Follower::follow() {
  for (;;) {
    while (wanted_ <= versions_->revision()) co_await wanted_more_.wait();
    const Result<> fetched = co_await attempt(fetch());
    if (!fetched && fetched.error().code() != Code::kUnavailable) unwrap(fetched);
    if (!fetched) wanted_ = 0;
    progressed_ = env_.now();
    if (fetched) fetched_ = progressed_;
    changed_.notify_all();
  }
}

Task<> Follower::fetch() {
  pb::Changes changes = co_await store_.changes(versions_->revision());
  // Records that are read again at a mark can be confirmed.
  const auto marked = std::ranges::find_if(changes.changes(), has_mark);
  next_mark_ = marked == changes.changes().end() ? 0 : marked->revision();
  if (changes.session() != session_) co_await confirm();
  next_mark_ = 0;
  session_ = changes.session();
  for (pb::Change& change : *changes.mutable_changes()) {
    if (change.revision() != versions_->revision() + 1) {
      throw Error(Code::kStale, "etcd has left out a revision");
    }
    for (const pb::Entry& put : change.puts()) {
      if (meta::fails_checksum(put.key(), put.value())) {
        throw Error(Code::kDamaged, "the record {} is damaged", put.key());
      }
    }
    const auto mark = std::ranges::find_if(change.puts(), marks_history);
    if (mark != change.puts().end()) note_mark(mark->key(), change.revision());
    versions_->apply(std::move(change));
  }
}

void Follower::note_mark(const std::string& key, Revision revision) {
  marked_keys_.push_back(key);
  if (marked_keys_.size() > kKeysConfirmed) marked_keys_.pop_front();
  marked_ = revision;
}

// The store may have been put back since the last session, and have passed this revision again. The
// last marks show that it has the same history up to them. Or a compaction may have taken the
// erasures out of what follows, and then their read fails.
Task<> Follower::confirm() {
  const Revision last = versions_->revision();
  // What followed the marks is not known if it came before the records were read.
  if (marked_ != last && !versions_->changes(marked_)) give_up_records();
  pb::ReadRequest request;
  request.set_urgent(true);
  request.set_revision(marked_);
  for (const std::string& key : marked_keys_) request.add_ranges()->set_begin(key);
  const pb::ReadReply reply = co_await store_.read(request);
  const auto is_same = [](const pb::RangeResult& a, const pb::RangeResult& b) {
    return are_same_puts(a.entries(), b.entries()) &&
           (a.entries().empty() || a.entries(0).revision() == b.entries(0).revision());
  };
  if (!std::ranges::equal(reply.results(), versions_->read(request)->results(), is_same))
    give_up_records();

  // An erasure leaves no mark, so the store must tell each later change again.
  for (Revision same = marked_; same < last;) {
    const pb::Changes theirs = co_await store_.changes(same);
    const pb::Changes ours = *versions_->changes(same);
    for (int i = 0; i < std::min(theirs.changes_size(), ours.changes_size()); ++i) {
      const pb::Change& a = theirs.changes(i);
      const pb::Change& b = ours.changes(i);
      if (a.revision() != ++same || !are_same_puts(a.puts(), b.puts()) ||
          !std::ranges::equal(a.erases(), b.erases())) {
        give_up_records();
      }
    }
  }
}

void Follower::want(Revision revision) {
  if (wanted_ <= versions_->revision()) progressed_ = env_.now();
  wanted_ = std::max(wanted_, revision);
  wanted_more_.notify_all();
}

// A watch that is stuck delays only those who come first. One that brings changes is late because
// etcd is busy, and to ask etcd would only add to that.
Task<bool> Follower::reach(Revision revision, Duration patience) {
  const Time began = env_.now();
  if (versions_ && versions_->revision() < revision) want(revision);
  while (versions_ && versions_->revision() < revision && wanted_ >= revision) {
    const Time deadline = std::max(std::min(began, progressed_) + patience,
                                   std::min(began, fetched_) + kOrdinaryWait);
    if (env_.now() >= deadline || !co_await changed_.wait_until(deadline)) break;
  }
  co_return versions_ && versions_->revision() >= revision;
}

// etcd is sending the same records already, and to list them again would delay that. But `status`
// and commands about one disk must not wait for a large site's.
Task<> Follower::await_load(bool is_for_vast_range) {
  while (loading_since_ &&
         co_await changed_.wait_until(is_for_vast_range ? kNever : *loading_since_ + kShortLoad)) {
  }
}

Task<std::optional<pb::ReadReply>> Follower::read(const pb::ReadRequest& request) {
  if (!request.urgent() && request.ranges_size() == 1 && continues_listing(request.ranges(0)))
    co_await await_load(is_vast(request.ranges(0)));
  const Duration patience = request.urgent() ? kUrgentWait : kOrdinaryWait;
  if (!co_await reach(request.revision(), patience)) co_return std::nullopt;
  co_return versions_->read(request);
}

Task<std::optional<meta::Store::Keys>> Follower::changed_keys(pb::ChangeQuery query) {
  co_await await_load(is_vast(meta::prefix_range(query.prefix())));
  if (!co_await reach(query.through(), kWaitForChangedKeys)) co_return std::nullopt;
  co_return versions_->changed_keys(query);
}

Task<pb::Changes> Follower::changes(Revision after) {
  if (versions_) want(after + 1);
  while (versions_ && versions_->revision() == after) {
    if (wanted_ <= after) throw Error(Code::kUnavailable, "etcd does not tell what has changed");
    co_await changed_.wait();
  }
  std::optional<pb::Changes> kept;
  if (versions_ && session_) kept = versions_->changes(after);
  if (!kept) co_return co_await store_.changes(after);
  kept->set_session(*session_);
  co_return std::move(*kept);
}

}  // namespace millpond::manager
