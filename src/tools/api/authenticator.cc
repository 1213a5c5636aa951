#include "tools/api/authenticator.h"

#include <absl/strings/match.h>

namespace millpond::api {
namespace {

constexpr double kFailuresPerSecond = 10;
constexpr double kFailuresInBurst = 100;
// For this long a valid token is let in even from an address that keeps sending wrong ones.
constexpr Duration kRemembered = 24h;
// A wrong one counts against its address once in this time, however often it is sent.
constexpr Duration kWrongRemembered = 1min;
constexpr absl::string_view kScheme = "Bearer ";
constexpr Duration kRecallTimeout = 1s;

Task<> recall_from(rpc::Caller& manager, pb::TokenQuery query, Promise<pb::TokenList> first) {
  const auto found = co_await attempt(manager.call(admin::kListTokens, query, kRecallTimeout));
  if (found) first.set(*found);
}

}  // namespace

// Any manager will do. The client would first wait for one that has just been lost.
Task<pb::TokenList> Authenticator::recall(pb::TokenQuery query) {
  query.set_from_memory(true);
  const Promise<pb::TokenList> first;
  TaskGroup questions(env_);
  for (const std::string& manager : managers_)
    questions.spawn(recall_from(network_.peer(manager), query, first));
  co_return co_await first.get(env_.now() + kRecallTimeout);
}

Task<std::optional<pb::Token>> Authenticator::last_token_of(const Request& request) {
  if (!absl::StartsWithIgnoreCase(request.authorization, kScheme)) co_return std::nullopt;
  const std::string text = request.authorization.substr(kScheme.size());
  const auto known = look_ups_.find(admin::sha256(text));
  if (known == look_ups_.end() || known->second.is_wrong) co_return std::nullopt;
  std::optional<pb::Token> token = known->second.valid;
  if (const std::optional<pb::TokenQuery> query = admin::query_for_token(text); query && !token) {
    const pb::TokenList found = co_await recall(*query);
    if (!found.tokens().empty() && admin::is_text_of(found.tokens(0), text))
      token = found.tokens(0);
  }
  if (token && token->expires() != 0 && token->expires() <= env_.unix_seconds()) token.reset();
  co_return token;
}

Task<pb::Token> Authenticator::token_of(const Request& request) {
  if (!absl::StartsWithIgnoreCase(request.authorization, kScheme)) {
    throw Refusal(kUnauthenticated,
                  "send `Authorization: Bearer TOKEN`, with one from `millpond token create`");
  }
  forget_old();
  const auto token = co_await look_up(request.authorization.substr(kScheme.size()), request.source);
  if (!token) throw Refusal(kUnauthenticated, "the token is wrong, or has been revoked");
  if (token->expires() != 0 && token->expires() <= env_.unix_seconds()) {
    throw Refusal(kUnauthenticated, "the token has expired");
  }
  co_return *token;
}

Task<std::optional<pb::Token>> Authenticator::look_up(std::string text, std::string source) {
  const std::optional<pb::TokenQuery> query = admin::query_for_token(text);
  if (!query) co_return std::nullopt;
  const std::string digest = admin::sha256(text);
  auto known = look_ups_.find(digest);
  if (known != look_ups_.end() && known->second.is_wrong) co_return std::nullopt;
  const std::optional<pb::Token> valid =
      known == look_ups_.end() ? std::nullopt : known->second.valid;
  if (!valid && failures_.contains(source) && failures_.at(source).is_spent(env_.now())) {
    throw Refusal(kTooFrequent, "too many wrong tokens have come from {}", source);
  }
  if (known == look_ups_.end() || known->second.asked + admin::kTokenLease <= env_.now()) {
    known = look_ups_.insert_or_assign(digest, LookUp{env_.now(), {}, valid}).first;
    tasks_.spawn(relay(client_.call(admin::kListTokens, *query), known->second.answer));
  }
  const pb::TokenList found = co_await known->second.answer.get();
  const bool is_valid = !found.tokens().empty() && admin::is_text_of(found.tokens(0), text);
  known = look_ups_.find(digest);
  if (known != look_ups_.end()) {
    if (known->second.is_wrong) co_return std::nullopt;
    known->second.valid = is_valid ? std::optional(found.tokens(0)) : std::nullopt;
    known->second.is_wrong = !is_valid;
  }
  if (is_valid) co_return found.tokens(0);
  failures_.try_emplace(source, kFailuresPerSecond, kFailuresInBurst)
      .first->second.spend(env_.now(), 1);
  co_return std::nullopt;
}

void Authenticator::forget_old() {
  const Time now = env_.now();
  if (now < forget_at_) return;
  forget_at_ = now + 10s;
  std::erase_if(failures_, [&](const auto& each) { return each.second.is_whole(now); });
  std::erase_if(look_ups_, [&](const auto& each) {
    return each.second.asked + (each.second.valid ? kRemembered : kWrongRemembered) < now;
  });
}

}  // namespace millpond::api
