// How a Client reads the many short extents of one guest's request. Each goes through the cache as
// if it were alone, but those that must be loaded share a request to each node. Whatever those do
// not bring is left to ordinary reads, which know what to do about damage and missing segments.
#include "runtime/base/probe.h"
#include "storage/pool/client_state.h"

namespace millpond::pool {
namespace {

// A longer read goes in turns, which bounds its requests and their buffers.
constexpr size_t kStepsInATurn = 256;
constexpr size_t kTurnsAtOnce = 2;
constexpr uint64_t kLoneLoadsAtOnce = 32;

}  // namespace

class Client::Turn {
 public:
  static Task<> run(State& state, std::span<const Step> steps, std::span<SealedRuns> found,
                    Favour favour) {
    Turn turn(state);
    std::vector<Task<>> tasks;
    tasks.reserve(steps.size() + 1);
    for (size_t i = 0; i < steps.size(); ++i) {
      if (found[i].empty()) tasks.push_back(turn.read(steps[i], favour, found[i]));
    }
    // Tasks start in order, so every load has joined by then.
    tasks.push_back(turn.send());
    co_await run_all(state.peers.env(), std::move(tasks));
  }

 private:
  explicit Turn(State& state) : state_(state) {}

  Task<> read(Step step, Favour favour, SealedRuns& found) {
    const auto loader = std::bind_front(&Turn::load, this);
    found = co_await state_.cached.read_with(loader, step.address, step.count, favour);
  }

  Task<SealedRun> load(Address address, uint32_t count) {
    const Step step{address, count};
    if (!is_sent_ && step.is_valid() && !state_.is_local(address)) {
      const size_t index = steps_.size();
      steps_.push_back(step);
      co_await answered_.wait();
      if (index < runs_.size() && runs_[index].count() > 0) {
        state_.counts.from_nodes += count;
        co_return std::move(runs_[index]);
      }
    }
    const Semaphore::Permit turn = co_await lone_loads_.acquire();
    co_return co_await state_.load(address, count);
  }

  Task<> send() {
    is_sent_ = true;
    if (steps_.size() > 1) {
      probe("pool.batched_read");
      std::vector<SealedRun> stored =
          co_await state_.copies.try_read_all(steps_, state_.counts.requests);
      auto plain = co_await attempt(state_.unpack_all(steps_, std::move(stored)));
      if (plain) runs_ = std::move(*plain);
    }
    answered_.notify_all();
  }

  State& state_;
  bool is_sent_ = false;
  std::vector<Step> steps_;
  std::vector<SealedRun> runs_;
  Condition answered_;
  Semaphore lone_loads_{kLoneLoadsAtOnce};
};

Task<std::vector<SealedRuns>> Client::read_all(std::vector<Step> steps, Favour favour) {
  for (const Step& step : steps) {
    check_range(step.address, step.count);
    state_->counts.all += step.count;
  }
  return read_all_cached(std::move(steps), favour);
}

Task<std::vector<SealedRuns>> Client::read_all_cached(std::vector<Step> steps, Favour favour) {
  std::vector<SealedRuns> found(steps.size());
  bool lacks_any = false;
  for (size_t i = 0; i < steps.size(); ++i) {
    if (cache().find(steps[i].address, steps[i].count, found[i]) == steps[i].count) continue;
    if (shared_ != nullptr && shared_->is_shared(steps[i].address.segment)) {
      found.clear();
      co_return co_await shared_->read_all(std::move(steps), favour);
    }
    found[i].clear();
    lacks_any = true;
  }
  std::vector<Task<>> turns;
  for (size_t first = 0; lacks_any && first < steps.size(); first += kStepsInATurn) {
    const size_t count = std::min(kStepsInATurn, steps.size() - first);
    turns.push_back(Turn::run(*state_, std::span(steps).subspan(first, count),
                              std::span(found).subspan(first, count), favour));
  }
  co_await run_all(state_->peers.env(), std::move(turns), kTurnsAtOnce);
  co_return found;
}

}  // namespace millpond::pool
