// A host's loops, as the first one sees them. Owned by that one.
//
// The first loop is the host to everyone outside: it has the heartbeat, both sockets and the cache
// of images, and passes each order and client on to the loop of its disk. It serves disks too, and
// in a quiet host all of them. A further loop starts when it is first needed, and rests while it
// has none.
#pragma once

#include "host/role/balancer.h"
#include "host/role/loop.h"

namespace millpond::host {

class Loops {
  template <class Work>
  using ResultOf = detail::Awaited<std::invoke_result_t<Work&, Loop&>>::Type;

 public:
  Loops(rpc::Network& network, std::shared_ptr<Common> common, Loop& first);

  Loop& first() { return first_; }
  size_t in_use() const;

  // These run `work(Loop&)`, which must be fit for Remote::call. The first begins on the loop of
  // `disk`, or on the first if that is zero, and follows Elsewhere.
  template <class Work>
  Task<ResultOf<Work>> on_loop_of(DiskId disk, Work work);
  // On every loop that has started. One that takes too long gives kUnavailable.
  template <class Work>
  Task<std::vector<Result<ResultOf<Work>>>> on_each(const Work& work, Duration patience);
  // While it is held, no disk is between two loops.
  Task<Semaphore::Permit> stop_moves() { return moving_.acquire(); }

  // These two are up to a fifth of a second old. The first gives zero unless the disk is on a
  // further loop.
  DiskId guess_disk(const std::string& name) const;
  void add_further_counts(pb::HostReport& report) const;

  // Waits while the managers may be moving this host's disks away, for a loop that is stuck.
  Task<> until_sound();

 private:
  static constexpr uint64_t kAllMoves = UINT32_MAX;
  static constexpr Duration kMoveLasts = 200us;

  struct Member {
    enum class State : uint8_t { kUnborn, kStarting, kResting, kInUse, kFailed };

    State state = State::kUnborn;
    cluster::Directory::Editions told;
    Time asked_at = kNever;  // for the report that it still owes
    Time needed_at;
    Loop::Report report;
    Balancer::Load load;
  };

  template <class Work>
  static Task<ResultOf<Work>> run_here(Loop& loop, Work work) {
    if constexpr (std::is_same_v<std::invoke_result_t<Work&, Loop&>, ResultOf<Work>>) {
      co_return work(loop);
    } else {
      co_return co_await work(loop);
    }
  }
  template <class Work>
  Task<ResultOf<Work>> on(size_t loop, Work work) {
    return loop == 0 ? run_here(first_, std::move(work))
                     : common_->loops[loop].call(env_, std::move(work));
  }

  Task<size_t> reach(const Places::Ref& ref);
  Task<bool> wake(size_t loop);
  Task<> run_thread(size_t loop);
  Task<> await_start(size_t loop);
  void enter(size_t loop, Member::State state);
  void tell_news(size_t loop);
  Task<> keep_telling_news();
  Task<> keep_watching();
  Task<> ask_for_report(size_t loop);
  void vouch();
  Task<> look_closer(size_t loop);
  std::vector<Balancer::Load> loads() const;
  Task<> balance();
  Task<> move_all(std::vector<Balancer::Move> planned);
  Task<> move(Balancer::Move move);

  rpc::Network& network_;
  Env& env_;
  const std::shared_ptr<Common> common_;
  Loop& first_;
  const SessionId alias_;
  std::vector<Member> members_;
  Condition changed_;  // the state of a member, or `is_stuck_`
  bool is_stuck_ = false;
  Balancer balancer_;
  Semaphore moving_{kAllMoves};
  TaskGroup threads_;
  TaskGroup balancing_;
  TaskGroup tasks_;
};

template <class Work>
Task<Loops::ResultOf<Work>> Loops::on_loop_of(DiskId disk, Work work) {
  std::shared_ptr<Places::Ref> ref;
  if (disk != 0) ref = std::make_shared<Places::Ref>(common_->places->ref(disk));
  for (;;) {
    size_t loop = 0;
    if (ref) loop = co_await reach(*ref);
    // The work keeps the Ref, since it may outlive this call.
    const auto held = [work, ref](Loop& there) { return or_elsewhere(run_here(there, work)); };
    auto done = co_await on(loop, held);
    if (done) co_return *std::move(done);
    ref = done.error().ref;
  }
}

template <class Work>
Task<std::vector<Result<Loops::ResultOf<Work>>>> Loops::on_each(const Work& work,
                                                                Duration patience) {
  using enum Member::State;
  std::vector<Task<Result<ResultOf<Work>>>> calls;
  for (size_t loop = 0; loop < members_.size(); ++loop) {
    if (members_[loop].state != kResting && members_[loop].state != kInUse) continue;
    calls.push_back(attempt(with_timeout(env_, patience, on(loop, work))));
  }
  return gather(env_, std::move(calls));
}

}  // namespace millpond::host
