#include "protocol/admin/keyed_attempt.h"

#include <algorithm>

#include "protocol/meta/era.h"
#include "runtime/base/outcome.h"

namespace millpond::admin {
namespace {

constexpr Duration kLookEvery = 100ms;
constexpr Duration kWaitForAnswer = 10s;

// The first repeat starts at once, since its client has mostly lost a manager. Each later one
// leaves twice as much time to the one before, or an impatient client would let no long call end.
Duration time_allowed_to(const pb::KeyedTurn& turn) {
  constexpr uint32_t kMostDoublings = 10;
  if (turn.takeovers() == 0) return 0s;
  return 1s * (int64_t{1} << std::min(turn.takeovers() - 1, kMostDoublings));
}

Error left_to_repeat(Code code) {
  return left_open(Error(code, "a repeat of the call is carrying it out"));
}

}  // namespace

KeyedAttempt::KeyedAttempt(Client& client, pb::KeyedCallRequest request)
    : client_(&client), request_(std::move(request)) {
  request_.mutable_call()->set_intent(client.env().random() | 1);
}

Task<KeyedAttempt::Start> KeyedAttempt::begin() {
  Env& env = client_->env();
  co_await look();
  Revision awaited = -1;
  for (Time until;;) {
    if (seen_.call().digest() != request_.call().digest()) co_return Start::kReused;
    if (seen_.call().status() != 0) co_return Start::kAnswered;
    if (has_turn()) break;
    if (std::exchange(awaited, seen_.turn_revision()) != seen_.turn_revision()) {
      until = env.now() + time_allowed_to(seen_.turn());
    }
    if (env.now() < until) {
      co_await env.sleep(kLookEvery);
      co_await look();
      continue;
    }
    pb::KeyedTurn next;
    next.set_attempt(request_.call().intent());
    next.set_takeovers(seen_.turn().takeovers() + 1);
    co_await pass_turn(next);
  }
  began_ = seen_;
  co_return Start::kHasTurn;
}

pb::Intent KeyedAttempt::intent() const {
  pb::Intent intent;
  intent.set_id(began_.call().intent());
  intent.set_revision(began_.revision());
  intent.set_is_repeat(intent.id() != request_.call().intent() || began_.turn_revision() != 0);
  return intent;
}

Client::EraCheck KeyedAttempt::era_check() {
  return std::bind_front(&KeyedAttempt::require_turn_in, this);
}

Task<pb::KeyedCall> KeyedAttempt::finish(uint32_t status, std::string body) {
  Env& env = client_->env();
  pb::KeyedCallRequest ending = request_;
  *ending.mutable_call() = began_.call();
  ending.mutable_call()->set_status(status);
  ending.mutable_call()->set_body(std::move(body));
  if (began_.has_turn()) *ending.mutable_turn() = began_.turn();
  // A manager of 0.9.0 would store it all the same.
  if (!is_overtaken()) seen_ = co_await client_->call(kEndKeyedCall, std::move(ending));
  for (const Time deadline = env.now() + kWaitForAnswer; seen_.call().status() == 0;) {
    if (env.now() >= deadline) throw left_to_repeat(Code::kUnavailable);
    co_await env.sleep(kLookEvery);
    co_await look();
    if (seen_.call().digest() != request_.call().digest()) throw left_to_repeat(Code::kUnavailable);
  }
  co_return seen_.call();
}

Task<> KeyedAttempt::give_up() {
  if (has_turn() && seen_.turn().takeovers() != 0) co_await pass_turn({});
}

// A manager of 0.9.0 knows no turns, and lets every attempt run.
bool KeyedAttempt::has_turn() const {
  return seen_.call().status() == 0 &&
         (!seen_.has_turn() || seen_.turn().attempt() == request_.call().intent());
}

// A repeat that began at such a manager was given no turn, so only an answer stops it.
bool KeyedAttempt::is_overtaken() const {
  return began_.has_turn() || !intent().is_repeat() ? !has_turn() : seen_.call().status() != 0;
}

Task<> KeyedAttempt::look() { seen_ = co_await client_->call(kBeginKeyedCall, request_); }

Task<> KeyedAttempt::pass_turn(pb::KeyedTurn next) {
  pb::KeyedCallRequest request = request_;
  *request.mutable_turn() = std::move(next);
  request.set_turn_revision(seen_.turn_revision());
  seen_ = co_await client_->call(kBeginKeyedCall, std::move(request));
}

// Whoever takes the turn after this look ends that era.
Task<> KeyedAttempt::require_turn_in(int64_t era) {
  if (meta::revision_of(era) <= std::max(began_.revision(), began_.turn_revision())) co_return;
  co_await look();
  if (is_overtaken()) throw left_to_repeat(Code::kBusy);
}

}  // namespace millpond::admin
