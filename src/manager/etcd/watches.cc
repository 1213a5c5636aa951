#include "manager/etcd/watches.h"

#include "manager/etcd/kv.pb.h"

namespace millpond::etcd {
namespace {

// A watch of which nobody takes so much has been left.
constexpr size_t kMostUntakenBytes = 32 * kMiB;
constexpr Duration kLongestUntaken = 3s;
// etcd brings a new watch up to date ten times a second.
constexpr Duration kWatchPatience = 1s;
constexpr Duration kNewWatchPatience = 5s;
constexpr Duration kBetweenWatchChecks = 20ms;

}  // namespace

class Watches::Watch {
 public:
  Watch(Watches& owner, Revision after)
      : owner_(owner),
        session_(++owner.sessions_),
        member_(owner.gateway_.current()),
        taken_(after),
        task_(owner.env_) {
    wire::WatchRequest request;
    request.mutable_create()->set_key(std::string(1, '\0'));
    request.mutable_create()->set_end(std::string(1, '\0'));
    request.mutable_create()->set_start(after + 1);
    task_.spawn(run(request.SerializeAsString()));
  }

  Revision taken() const { return taken_; }
  bool is_left() const { return end_ || owner_.env_.now() - kLongestUntaken > untaken_since_; }

  Task<pb::Changes> take(Duration patience) {
    Env& env = owner_.env_;
    for (const Time deadline = env.now() + patience; untaken_.changes().empty();) {
      if (end_) throw Error(*end_);
      if (co_await news_.wait_until(env.now() + kBetweenWatchChecks)) continue;
      // Its member may be paused or cut off, or have lost the last events.
      if (env.now() >= deadline || owner_.gateway_.current() != member_) {
        throw Error(Code::kUnavailable, "etcd does not tell what followed revision {}", taken_);
      }
    }
    taken_ = untaken_.changes().rbegin()->revision();
    untaken_.set_session(session_);
    untaken_bytes_ = 0;
    untaken_since_ = kNever;
    co_return std::exchange(untaken_, {});
  }

 private:
  Task<> run(std::string request) {
    const Error end = co_await owner_.gateway_.stream(member_, "Watch/Watch", std::move(request),
                                                      std::bind_front(&Watch::hear, this));
    if (!end_) end_ = end;
    news_.notify_all();
  }

  // A message has whole revisions. Returns whether more are wanted.
  bool hear(std::string_view message) {
    wire::WatchReply reply;
    if (!reply.ParseFromArray(message.data(), static_cast<int>(message.size()))) return false;
    if (reply.compacted() != 0) end_ = Error(Code::kStale, "etcd has compacted those revisions");
    if (reply.cancelled() || end_ || untaken_bytes_ > kMostUntakenBytes) return false;
    pb::Change* change = nullptr;
    for (wire::Event& event : *reply.mutable_events()) {
      wire::Pair& pair = *event.mutable_pair();
      if (change == nullptr || change->revision() != pair.last_change()) {
        change = untaken_.add_changes();
        change->set_revision(pair.last_change());
        untaken_since_ = std::min(untaken_since_, owner_.env_.now());
      }
      if (!pair.key().starts_with(owner_.prefix_)) continue;
      std::string key = pair.key().substr(owner_.prefix_.size());
      if (event.is_erasure()) {
        change->add_erases(std::move(key));
      } else {
        pb::Entry& put = *change->add_puts();
        put.set_key(std::move(key));
        put.set_value(std::move(*pair.mutable_value()));
      }
    }
    untaken_bytes_ += message.size();
    news_.notify_all();
    return true;
  }

  Watches& owner_;
  uint64_t session_;
  size_t member_;
  Revision taken_;
  pb::Changes untaken_;
  size_t untaken_bytes_ = 0;
  Time untaken_since_ = kNever;
  std::optional<Error> end_;
  Condition news_;
  TaskGroup task_;
};

Watches::Watches(Env& env, Gateway& gateway, std::string prefix)
    : env_(env), gateway_(gateway), prefix_(std::move(prefix)) {}
Watches::~Watches() = default;

Task<pb::Changes> Watches::changes(Revision after) {
  // What such a watch still holds may be of an etcd that has since been replaced.
  idle_.remove_if(std::mem_fn(&Watch::is_left));
  std::unique_ptr<Watch> watch;
  if (const auto found = std::ranges::find(idle_, after, &Watch::taken); found != idle_.end()) {
    watch = std::move(*found);
    idle_.erase(found);
  }
  Result<pb::Changes> changes;
  if (watch) changes = co_await attempt(watch->take(kWatchPatience));
  if (!watch || !changes) {
    watch = std::make_unique<Watch>(*this, after);
    changes = co_await watch->take(kNewWatchPatience);
  }
  idle_.push_back(std::move(watch));
  co_return std::move(*changes);
}

}  // namespace millpond::etcd
