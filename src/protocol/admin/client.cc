#include "protocol/admin/client.h"

#include <fmt/format.h>

#include <algorithm>
#include <optional>
#include <set>

#include "protocol/admin/attaching.h"
#include "protocol/admin/bulk.h"
#include "protocol/admin/recovery.h"
#include "runtime/base/outcome.h"
#include "runtime/io/sync.h"
#include "runtime/io/task_group.h"

namespace millpond::admin {
namespace {

constexpr Duration kHelloTimeout = 5s;
constexpr Duration kWaitForBetter = 300ms;
// For this long, a manager that has missed that wait is asked but not waited for.
constexpr Duration kLatenessCounts = 5s;
constexpr Duration kPingInterval = 500ms;
constexpr Duration kPingTimeout = 2s;
constexpr Duration kRetryPause = 200ms;
// When a manager is gone another is tried at once, but attempts begin no closer together than this.
constexpr Duration kLeastBetweenAttempts = 20ms;
constexpr int kOutagesForgiven = 2;
// There is a limit, since it may be the command that kills the managers.
constexpr int kPatiencesExcused = 5;
constexpr Duration kNoLimit = 24h * 365;

// The answers of all managers to one hello.
struct Poll {
  size_t managers = 0;
  std::vector<std::pair<std::string, pb::HelloReply>> alive;
  std::vector<std::string> failures;
  std::set<std::string> awaited;
  size_t refusals = 0;  // of the key
  Condition changed;
};

Task<> greet(rpc::Network& network, std::string manager, pb::HelloRequest hello, Poll& poll) {
  const auto reply = co_await attempt(network.peer(manager).call(kHello, hello, kHelloTimeout));
  if (reply) {
    poll.alive.emplace_back(manager, *reply);
  } else {
    poll.failures.push_back(fmt::format("{}: {}", manager, reply.error().what()));
    if (reply.error().code() == Code::kDenied) ++poll.refusals;
  }
  poll.awaited.erase(manager);
  // One that is cut off calls all the others silent, so its word alone does not count.
  std::erase_if(poll.awaited, [&](const std::string& other) {
    const auto has_lost_it = [&](const auto& answer) {
      return std::ranges::count(answer.second.silent_managers(), other) != 0;
    };
    return std::cmp_greater(2 * std::ranges::count_if(poll.alive, has_lost_it), poll.managers);
  });
  poll.changed.notify_all();
}

Task<> watch(rpc::Network& network, std::string manager, pb::HelloRequest ping,
             Promise<Bytes> answer) {
  for (;;) {
    co_await network.env().sleep(kPingInterval);
    const auto reply = co_await attempt(network.peer(manager).call(kHello, ping, kPingTimeout));
    if (!reply) break;
    ping.set_clock_ns(reply->clock_ns());
  }
  answer.fail(Error(Code::kUnavailable, "the manager at {} stopped answering", manager));
}

Task<> keep_announcing(rpc::Network& network, std::string manager, const pb::HelloRequest& hello) {
  for (;;) {
    const Time next = network.env().now() + kAnnounceEvery;
    co_await attempt(network.peer(manager).call(kHello, hello, kPingTimeout));
    co_await network.env().sleep_until(next);
  }
}

Task<> withdraw_recovery(rpc::Caller& manager, uint64_t command) {
  pb::RecoveryWithdrawal withdrawal;
  withdrawal.set_command(command);
  co_await manager.call(kWithdrawRecovery, withdrawal, kHelloTimeout);
}

// When a command is tried again, and for how long.
class Attempts {
 public:
  Attempts(rpc::Network& network, Duration patience)
      : network_(network), patience_(patience), excusable_(kPatiencesExcused * patience) {}

  void begin() {
    began_ = network_.env().now();
    manager_.clear();
  }
  void reach(std::string manager) { manager_ = std::move(manager); }
  void renew_patience() { give_up_.reset(); }

  // After a failure. Nothing if the patience is used up.
  std::optional<Time> next() {
    const Time now = network_.env().now();
    const bool manager_is_gone =
        !manager_.empty() && network_.peer(manager_).last_answered() == Time::min();
    if (!give_up_) {
      give_up_ = now + patience_;
    } else if (manager_is_gone) {
      // It worked on the command until then.
      const Duration excused = std::min(now - began_, excusable_);
      excusable_ -= excused;
      *give_up_ += excused;
    }
    if (now >= *give_up_) return std::nullopt;
    if (manager_.empty()) return began_ + kRetryPause;
    return manager_is_gone ? began_ + kLeastBetweenAttempts : now + kRetryPause;
  }

 private:
  rpc::Network& network_;
  Duration patience_;
  Duration excusable_;
  Time began_;
  std::string manager_;
  std::optional<Time> give_up_;
};

Error error_of(const pb::Outcome& outcome) {
  return {static_cast<Code>(outcome.code()), "{}", outcome.error()};
}

Error explained(const Error& refusal) {
  if (refusal.reason() != Error::Reason::kNotServed) return refusal;
  return {refusal.code(), "a manager is too old for this command, so upgrade the managers: {}",
          refusal.what()};
}

pb::Intent& own_identity() {
  static pb::Intent identity;
  return identity;
}

}  // namespace

void set_own_identity(const std::string& actor, const std::string& source) {
  own_identity().set_actor(actor);
  own_identity().set_source(source);
}

Task<Client::Answer> Client::send(uint16_t method, bool changes,
                                  std::function<Rope(const pb::Intent&)> encode, uint64_t chosen_id,
                                  EraCheck check) {
  Env& env = network_.env();
  pb::Intent intent = own_identity();
  intent.set_id(env.random() | 1);
  intent.set_can_wait(can_wait && method != kAttach.id);
  if (changes) intent.set_requester(intent.id());
  if (chosen_id != 0) intent.set_id(chosen_id);  // which also chooses the calendar
  Attempts attempts(network_, patience_);
  bool begun = false;      // an attempt may have done some of the work
  bool abandoned = false;  // and may still be at it
  bool sent = false;
  int outages = 0;  // that have ended
  bool in_outage = false;
  Time greeted;
  std::string failure;
  for (std::optional<Time> next;; co_await env.sleep_until(*next)) {
    sent = false;
    attempts.begin();
    try {
      const bool was_in_outage = std::exchange(in_outage, true);
      auto [manager, hello] = co_await find_manager(changes, intent);
      in_outage = false;
      attempts.reach(manager);
      // An outage must not use up the patience that the recovery from it needs.
      if (changes && was_in_outage && ++outages <= kOutagesForgiven) attempts.renew_patience();
      if (abandoned) {
        hello = co_await start_era(manager, intent.era());
        abandoned = false;
      }
      if (changes && check) co_await check(hello.era());
      if (!begun) intent.set_revision(hello.revision());
      intent.set_is_repeat(begun);
      intent.set_era(hello.era());
      if (hello.has_clock_ns()) intent.set_clock_ns(hello.clock_ns());
      greeted = env.now();
      sent = changes;
      if (sent) last_era_ = intent.era();
      co_return Answer{co_await call_while_alive(manager, method, encode(intent), intent), begun};
    } catch (const Error& error) {
      const Code code = error.code();
      // Each of its pings has begun the window for cuts again.
      if (sent && method == kSnapshotEach.id) greeted = env.now();
      // The intent's revision has been compacted, so this attempt did nothing.
      if (code == Code::kStale && sent && begun) {
        throw left_open(Error(Code::kUndecided, "a manager failed during the command"));
      }
      const bool refused =
          code != Code::kUnavailable && code != Code::kFenced && code != Code::kStale;
      if (refused && !abandoned) throw begun ? left_open(explained(error)) : explained(error);
      begun = begun || (sent && code != Code::kStale);
      abandoned = abandoned || (sent && code == Code::kUnavailable);
      // An attempt that was only cut short by another client shows that the managers work.
      if (code == Code::kFenced) attempts.renew_patience();
      next = attempts.next();
      if (!refused && next) continue;
      if (!begun) throw;
      failure = error.what();
      break;
    }
  }
  if (abandoned && sent) abandoned = !co_await attempt(end_era(intent.era()));
  // The margin is for the manager's clock, and a host's.
  if (abandoned) co_await env.sleep_until(greeted + kCutWindow * 5 / 4);
  throw Error(Code::kUnavailable, "{}{}",
              left_open(Error(Code::kUnavailable, "{}", failure)).what(),
              abandoned ? ", or may yet be" : "");
}

Task<> Client::announce(pb::AttachRequest request) {
  if (only_prints(request)) co_return;
  pb::HelloRequest hello;
  request.clear_intent();
  *hello.mutable_attaching() = std::move(request);
  TaskGroup tasks(env());
  for (const std::string& manager : managers_)
    tasks.spawn(keep_announcing(network_, manager, hello));
  co_await tasks.join();
}

Task<> Client::withdraw() {
  if (last_era_) co_await end_era(*last_era_);
  // A recovery has no era, since there is no etcd to keep one.
  std::vector<Task<Result<>>> withdrawals;
  for (const auto& [manager, command] : std::exchange(recoveries_, {}))
    withdrawals.push_back(attempt(withdraw_recovery(network_.peer(manager), command)));
  for (const Result<>& each : co_await gather(env(), std::move(withdrawals))) unwrap(each);
}

// A manager that was cut off just before its hello, or since, had not yet noticed then.
Task<bool> Client::finds_fewer_gaps(uint32_t gaps) {
  if (gaps == 0 || managers_.size() == 1) co_return false;
  const Result<Contact> best = co_await attempt(find_manager(false, {}));
  co_return best && best->hello.gaps() < gaps;
}

void Client::leave_failures_open(pb::Outcomes& outcomes) {
  for (pb::Outcome& outcome : *outcomes.mutable_outcomes()) {
    if (outcome.code() != 0) outcome.set_error(left_open(error_of(outcome)).what());
  }
}

Task<pb::HelloReply> Client::start_era(std::string manager, int64_t after) {
  pb::HelloRequest request;
  request.set_era(after);
  co_return rpc::decode<pb::HelloReply>(
      co_await call_while_alive(manager, kStartEra.id, rpc::encode(request)));
}

Task<> Client::end_era(int64_t era) {
  pb::Intent intent;
  intent.set_can_wait(can_wait);
  co_await start_era((co_await find_manager(true, intent)).manager, era);
}

Task<Client::Contact> Client::find_manager(bool want_revision, const pb::Intent& intent) {
  pb::HelloRequest hello;
  hello.set_intent(intent.id());
  hello.set_want_revision(want_revision);
  hello.set_can_wait(intent.can_wait());
  Poll poll;
  poll.managers = managers_.size();
  TaskGroup greetings(network_.env());
  for (const std::string& manager : managers_) {
    const auto late = late_at_.find(manager);
    if (late == late_at_.end() || network_.env().now() > late->second + kLatenessCounts) {
      poll.awaited.insert(manager);
    }
    greetings.spawn(greet(network_, manager, hello, poll));
  }
  const auto gaps_of = [](const auto& answer) { return answer.second.gaps(); };
  Time deadline = kNever;
  while (poll.alive.size() + poll.failures.size() < managers_.size() &&
         std::ranges::count(poll.alive, 0U, gaps_of) == 0) {
    if (!poll.alive.empty() && poll.awaited.empty()) break;
    if (!poll.alive.empty()) deadline = std::min(deadline, network_.env().now() + kWaitForBetter);
    if (co_await poll.changed.wait_until(deadline)) continue;
    for (const std::string& manager : poll.awaited) late_at_[manager] = deadline;
    break;
  }
  if (poll.alive.empty()) {
    std::ranges::sort(poll.failures);
    // One orphan among managers that are down must not end the wait for those.
    const Code code = 2 * poll.refusals > managers_.size() ? Code::kDenied : Code::kUnavailable;
    throw Error(code, "no manager can serve ({}); check that a manager and etcd are running",
                fmt::join(poll.failures, "; "));
  }
  const auto& [manager, reply] = *std::ranges::min_element(poll.alive, {}, gaps_of);
  co_return Contact{manager, reply};
}

Task<Bytes> Client::call_while_alive(std::string manager, uint16_t method, Rope request,
                                     pb::Intent intent) {
  pb::HelloRequest ping;
  // A check has no intent, and its run tells the manager that it is still wanted.
  ping.set_requester(method == kCheck.id ? rpc::decode<pb::CheckRequest>(flatten(request)).run()
                                         : intent.requester());
  if (method == kRecover.id) {
    auto recovery = rpc::decode<pb::RecoverRequest>(flatten(request));
    recovery.set_is_watched(recovery.id() != 0);
    ping.set_requester(recoveries_[manager] = recovery.id());
    request = rpc::encode(recovery);
  }
  ping.set_clock_ns(intent.clock_ns());
  const Promise<Bytes> answer;
  TaskGroup tasks(network_.env());
  rpc::Caller& caller = network_.peer(manager);
  tasks.spawn(relay(caller.call_bytes({method}, std::move(request), kNoLimit), answer));
  tasks.spawn(watch(network_, manager, ping, answer));
  Bytes reply = co_await answer.get();
  rpc::check_intact(reply);
  co_return reply;
}

void require_success(const pb::Outcomes& outcomes) {
  for (const pb::Outcome& outcome : outcomes.outcomes()) {
    if (outcome.code() != 0) throw error_of(outcome);
  }
}

}  // namespace millpond::admin
