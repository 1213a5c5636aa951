#include "manager/commands/converge.h"

#include <algorithm>

#include "runtime/base/outcome.h"
#include "runtime/io/backoff.h"

namespace millpond::manager {
namespace {

constexpr Duration kRacePatience = 30s;
constexpr Duration kLongestPause = 200ms;

Task<> record_outcome(Task<> work, pb::Outcome& outcome, std::optional<Error>& outage) {
  // Thousands of names must not each wait out the same outage.
  const Result<> result = outage ? std::unexpected(*outage) : co_await attempt(std::move(work));
  if (result) co_return;
  outcome.set_code(static_cast<uint32_t>(result.error().code()));
  outcome.set_error(result.error().what());
  const Code code = result.error().code();
  if (code == Code::kUnavailable || code == Code::kFenced) outage = result.error();
}

Task<> begin(const std::function<Task<>(size_t, pb::Outcome&)>& work, size_t index,
             pb::Outcome& outcome) {
  co_await work(index, outcome);
}

}  // namespace

Task<> converge(Context& context, std::function<Task<bool>()> step) {
  return converge(context, [step = std::move(step)](bool& /*begun*/) { return step(); });
}

Task<> converge(Context& context, std::function<Task<bool>(bool& begun)> step) {
  Env& env = context.env();
  bool begun = false;
  const Time began = env.now();
  Time first_loss = kNever;
  for (Backoff backoff(1ms, kLongestPause);;) {
    const Result<bool> done = co_await attempt(step(begun));
    if (done && *done) co_return;
    const Code code = done ? Code::kStale : done.error().code();
    const bool lost_race = code == Code::kStale || code == Code::kUndecided;
    const bool patient = !context.attempt.in_doubt && env.now() - began < kOperatorPatience;
    if (code == Code::kFenced || (code == Code::kUnavailable && !patient))
      throw Error(done.error());
    if (!lost_race && code != Code::kUnavailable) {
      throw begun ? left_open(done.error()) : done.error();
    }
    begun = begun || code != Code::kStale;
    first_loss = std::min(first_loss, env.now());
    if (env.now() - first_loss >= kRacePatience) {
      throw Error(Code::kUnavailable, "its records keep changing; try again");
    }
    co_await backoff.wait(env);
  }
}

Task<pb::Outcomes> for_each_name(Context& context, std::vector<std::string> names,
                                 std::function<Task<>(size_t, pb::Outcome&)> work, size_t at_once) {
  pb::Outcomes outcomes;
  std::optional<Error> outage;
  std::vector<Task<>> tasks;
  for (size_t i = 0; i < names.size(); ++i) {
    pb::Outcome& outcome = *outcomes.add_outcomes();
    outcome.set_name(names[i]);
    tasks.push_back(record_outcome(begin(work, i, outcome), outcome, outage));
  }
  co_await run_all(context.env(), std::move(tasks), at_once);
  // The fault may be this manager's alone: the client repeats the command, perhaps at another.
  if (outage) throw Error(*outage);
  co_return outcomes;
}

}  // namespace millpond::manager
