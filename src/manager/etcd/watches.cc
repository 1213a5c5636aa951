#include "manager/etcd/watches.h"

#include <deque>

#include "manager/etcd/kv.pb.h"
#include "runtime/base/probe.h"

namespace millpond::etcd {
namespace {

// A watch of which nobody takes so much has been left.
constexpr size_t kMostUntakenBytes = 32 * kMiB;
constexpr Duration kLongestUntaken = 3s;
// etcd brings a new watch up to date ten times a second.
constexpr Duration kWatchPatience = 1s;
constexpr Duration kNewWatchPatience = 5s;
// Then a further member is watched too, for some time at least, since a connection costs more.
constexpr Duration kSlowStream = 50ms;
constexpr Duration kSpareStreamKept = 5s;

bool is_same_change(const pb::Change& a, const pb::Change& b) {
  const auto is_same_put = [](const pb::Entry& x, const pb::Entry& y) {
    return x.key() == y.key() && x.value() == y.value();
  };
  return a.revision() == b.revision() && std::ranges::equal(a.puts(), b.puts(), is_same_put) &&
         std::ranges::equal(a.erases(), b.erases());
}

}  // namespace

// What one member says.
class Watches::Stream {
 public:
  Stream(Watches& owner, size_t member, Revision after, Condition& news)
      : owner_(owner), taken_(after), news_(news), task_(owner.env_) {
    wire::WatchRequest request;
    request.mutable_create()->set_key(std::string(1, '\0'));
    request.mutable_create()->set_end(std::string(1, '\0'));
    request.mutable_create()->set_start(after + 1);
    task_.spawn(run(member, request.SerializeAsString()));
  }

  const std::optional<Error>& end() const { return end_; }
  // What one that has ended still holds may be of an etcd that has since been replaced.
  bool has_news() const { return !end_ && !untaken.empty(); }
  bool is_left() const { return end_ || owner_.env_.now() - kLongestUntaken > untaken_since_; }

  void drop_through(Revision revision) {
    taken_ = revision;
    while (!untaken.empty() && untaken.front().revision() <= revision) untaken.pop_front();
    untaken_bytes_ = 0;
    untaken_since_ = untaken.empty() ? kNever : owner_.env_.now();
  }

  std::deque<pb::Change> untaken;
  bool has_counted = false;

 private:
  Task<> run(size_t member, std::string request) {
    const Error end = co_await owner_.gateway_.stream(member, "Watch/Watch", std::move(request),
                                                      std::bind_front(&Stream::hear, this));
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
      if (pair.last_change() <= taken_) continue;
      if (change == nullptr || change->revision() != pair.last_change()) {
        change = &untaken.emplace_back();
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
  Revision taken_;
  size_t untaken_bytes_ = 0;
  Time untaken_since_ = kNever;
  std::optional<Error> end_;
  Condition& news_;
  TaskGroup task_;
};

class Watches::Watch {
 public:
  Watch(Watches& owner, Revision after)
      : owner_(owner),
        needed_(std::min<size_t>(owner.gateway_.size(), 2)),
        taken_(after),
        streams_(owner.gateway_.size()) {}

  Revision taken() const { return taken_; }
  bool is_left() const {
    return std::ranges::all_of(streams_, [](const auto& each) { return !each || each->is_left(); });
  }

  Task<pb::Changes> take(Duration patience) {
    Env& env = owner_.env_;
    const Time deadline = env.now() + patience;
    // etcd brings a new stream up to date ten times a second.
    for (Time slow_at = env.now() + (session_ == 0 ? 4 : 1) * kSlowStream;;) {
      if (std::optional<pb::Changes> changes = take_agreed()) co_return std::move(*changes);
      while (running() < needed_) {
        if (!open_another()) throw why_ended();
      }
      // A member may be paused or cut off, or have lost the last events.
      if (env.now() >= deadline) {
        throw Error(Code::kUnavailable, "etcd does not tell what followed revision {}", taken_);
      }
      if (env.now() >= slow_at) slow_at = open_another() ? env.now() + kSlowStream : kNever;
      co_await news_.wait_until(std::min(slow_at, deadline));
    }
  }

 private:
  size_t running() const {
    return std::ranges::count_if(streams_, [](const auto& each) { return each && !each->end(); });
  }

  Error why_ended() const {
    const auto is_stale = [](const auto& each) {
      return each->end() ? 1 + int{each->end()->code() == Code::kStale} : 0;
    };
    return *(*std::ranges::max_element(streams_, {}, is_stale))->end();
  }

  bool open_another() {
    for (size_t i = 0; i < streams_.size(); ++i) {
      const size_t member = (owner_.gateway_.current() + i) % streams_.size();
      if (streams_[member]) continue;
      streams_[member] = std::make_unique<Stream>(owner_, member, taken_, news_);
      opened_ = owner_.env_.now();
      return true;
    }
    return false;
  }

  std::optional<pb::Changes> take_agreed() {
    for (size_t i = 0; i < streams_.size(); ++i) {
      for (size_t j = i + needed_ - 1; j < streams_.size(); ++j) {
        Stream* a = streams_[i].get();
        Stream* b = streams_[j].get();
        if (a == nullptr || b == nullptr || !a->has_news() || !b->has_news()) continue;
        const auto differing = std::ranges::mismatch(a->untaken, b->untaken, is_same_change).in1;
        if (differing != a->untaken.begin()) return take_from(*a, *b, differing);
        probe("etcd.watches_differ");
        owner_.on_difference_();
      }
    }
    return std::nullopt;
  }

  pb::Changes take_from(Stream& a, Stream& b, const std::deque<pb::Change>::iterator& end) {
    // A stream that has counted before, and is still open, shows that etcd has not stopped since.
    if (!a.has_counted && !b.has_counted) session_ = ++owner_.sessions_;
    a.has_counted = b.has_counted = true;
    pb::Changes changes;
    changes.set_session(session_);
    for (auto change = a.untaken.begin(); change != end; ++change) {
      taken_ = change->revision();
      *changes.add_changes() = std::move(*change);
    }
    a.untaken.erase(a.untaken.begin(), end);
    const bool keeps_spares = owner_.env_.now() < opened_ + kSpareStreamKept;
    for (std::unique_ptr<Stream>& stream : streams_) {
      if (!keeps_spares && stream.get() != &a && stream.get() != &b) stream.reset();
      if (stream) stream->drop_through(taken_);
    }
    return changes;
  }

  Watches& owner_;
  size_t needed_;
  uint64_t session_ = 0;
  Revision taken_;
  Time opened_;
  Condition news_;
  std::vector<std::unique_ptr<Stream>> streams_;  // by member
};

Watches::Watches(Env& env, Gateway& gateway, std::string prefix,
                 std::function<void()> on_difference)
    : env_(env),
      gateway_(gateway),
      prefix_(std::move(prefix)),
      on_difference_(std::move(on_difference)) {}
Watches::~Watches() = default;

Task<pb::Changes> Watches::changes(Revision after) {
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
