#include "manager/membership/follower.h"

#include "runtime/base/probe.h"
#include "runtime/io/usual_time.h"

namespace millpond::manager {
namespace {

// To count a range's keys, etcd goes through all that follow.
constexpr uint32_t kKeysLoadedAtOnce = 4000;
constexpr Duration kLoadPatience = 10s;
constexpr Duration kBeforeLoadingAgain = 100ms;
constexpr int kRestPerFailedLoad = 10;
// How long a watch may be silent before the store is asked instead. etcd brings a new one up to
// date ten times a second.
constexpr Duration kUrgentWait = 10ms;
constexpr Duration kOrdinaryWait = 200ms;
// Its callers would have to go through every record.
constexpr Duration kWaitForChangedKeys = 2s;
constexpr size_t kKeysConfirmed = 8;

bool continues_listing(const pb::ReadRequest& request) {
  return request.ranges_size() == 1 && request.ranges(0).begin().ends_with('\0');
}

Task<> require_same_at(Revision revision, pb::ReadRequest request, meta::Store& store,
                       const Versions& versions) {
  request.set_revision(revision);
  const pb::ReadReply theirs = co_await store.read(request);
  const auto is_same = [](const pb::RangeResult& a, const pb::RangeResult& b) {
    const auto bytes = [](const pb::Entry& entry) { return entry.SerializeAsString(); };
    return std::ranges::equal(a.entries(), b.entries(), {}, bytes, bytes);
  };
  if (!std::ranges::equal(theirs.results(), versions.read(request)->results(), is_same)) {
    throw Error(Code::kStale, "etcd has another history");
  }
}

}  // namespace

void Follower::start(Revision revision) {
  stop();
  is_loading_ = true;
  task_.spawn(run(revision));
}

void Follower::stop() {
  task_.cancel();
  forget();
}

void Follower::forget() {
  versions_.reset();
  is_loading_ = false;
  last_put_.clear();
  session_.reset();
  wanted_ = 0;
  changed_.notify_all();
}

Task<> Follower::run(Revision revision) {
  for (UsualTime loading(1s);; revision = 0) {
    const Time began = env_.now();
    is_loading_ = true;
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
  pb::ReadRequest request;
  pb::KeyRange& range = *request.add_ranges() = meta::prefix_range("");
  range.set_begin(std::string(1, '\0'));
  range.set_limit(kKeysLoadedAtOnce);
  std::unique_ptr<Versions> versions;
  Revision newest = 0;
  for (bool more = true; more;) {
    pb::ReadReply reply = co_await reader.read(request);
    if (!versions) versions = std::make_unique<Versions>(reader.revision());
    more = reply.results(0).more();
    if (more) range.set_begin(reply.results(0).entries().rbegin()->key() + '\0');
    for (pb::Entry& entry : *reply.mutable_results(0)->mutable_entries()) {
      if (entry.revision() > newest) note_put(entry.key());
      newest = std::max(newest, entry.revision());
      versions->load(std::move(entry));
    }
  }
  versions_ = std::move(versions);
  is_loading_ = false;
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
    changed_.notify_all();
  }
}

Task<> Follower::fetch() {
  pb::Changes changes = co_await store_.changes(versions_->revision());
  if (changes.session() != session_) co_await confirm();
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
    if (!change.puts().empty()) note_put(change.puts(0).key());
    versions_->apply(std::move(change));
  }
}

void Follower::note_put(const std::string& key) {
  last_put_.push_back(key);
  if (last_put_.size() > kKeysConfirmed) last_put_.pop_front();
}

// The store may have been put back since the last session, and have passed this revision again.
// Each value has the random id of its commit, so the last ones would differ. Or a compaction may
// have taken the erasures out of the next revision, and then this read fails.
Task<> Follower::confirm() {
  pb::ReadRequest request;
  request.set_urgent(true);
  for (const std::string& key : last_put_) request.add_ranges()->set_begin(key);
  const Revision last = versions_->revision();
  // An erasure leaves no id behind, so what it erased is compared too.
  if (const std::optional<pb::Changes> kept = versions_->changes(last - 1);
      kept && kept->changes(0).puts().empty() && !kept->changes(0).erases().empty()) {
    request.add_ranges()->set_begin(kept->changes(0).erases(0));
    co_await require_same_at(last - 1, request, store_, *versions_);
  }
  co_await require_same_at(last, std::move(request), store_, *versions_);
}

void Follower::want(Revision revision) {
  if (wanted_ <= versions_->revision()) progressed_ = env_.now();
  wanted_ = std::max(wanted_, revision);
  wanted_more_.notify_all();
}

// A watch that is stuck delays only those who come first.
Task<bool> Follower::reach(Revision revision, Duration patience) {
  const Time began = env_.now();
  if (versions_ && versions_->revision() < revision) want(revision);
  while (versions_ && versions_->revision() < revision && wanted_ >= revision) {
    const Time deadline = std::min(began, progressed_) + patience;
    if (env_.now() >= deadline || !co_await changed_.wait_until(deadline)) break;
  }
  co_return versions_ && versions_->revision() >= revision;
}

Task<> Follower::await_load() {
  const Time deadline = env_.now() + kWaitForChangedKeys;
  while (is_loading_ && co_await changed_.wait_until(deadline)) {
  }
}

Task<std::optional<pb::ReadReply>> Follower::read(const pb::ReadRequest& request) {
  // etcd is sending the same records already.
  if (!request.urgent() && continues_listing(request)) co_await await_load();
  const Duration patience = request.urgent() ? kUrgentWait : kOrdinaryWait;
  if (!co_await reach(request.revision(), patience)) co_return std::nullopt;
  co_return versions_->read(request);
}

Task<std::optional<meta::Store::Keys>> Follower::changed_keys(pb::ChangeQuery query) {
  co_await await_load();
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
