#include "tools/api/server.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/escaping.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <array>

#include "protocol/admin/keyed_attempt.h"
#include "protocol/meta/catalog.h"
#include "runtime/base/outcome.h"
#include "tools/api/authenticator.h"
#include "tools/api/call.h"

namespace millpond::api {
namespace {

constexpr Duration kUsualLookUp = 20ms;
constexpr size_t kMostPending = 128;
constexpr double kItemsPerCall = 10;  // in an answer: they count as one call more
constexpr size_t kLongestKey = 255;
constexpr double kKeyBytesPerHour = 32 * kMiB;
constexpr size_t kKeyRecordBytes = 128;  // besides its answer
constexpr Duration kStatusLife = 2s;

// What one tenant's calls may take of the managers.
struct Share {
  explicit Share(double calls_per_second) : calls(calls_per_second, calls_per_second) {}

  Allowance calls;
  Allowance key_bytes{kKeyBytesPerHour / 3600, kKeyBytesPerHour};
  std::array<Semaphore, 3> turns{Semaphore(32), Semaphore(2), Semaphore(2)};  // by Weight
  size_t pending = 0;
};

std::optional<Call::Variables> match(std::string_view pattern, const Request& request) {
  if (std::ranges::count(pattern, '/') + 1 != std::ssize(request.path)) return std::nullopt;
  Call::Variables variables;
  for (const std::string& segment : request.path) {
    const std::string_view wanted = pattern.substr(0, pattern.find('/'));
    pattern.remove_prefix(std::min(wanted.size() + 1, pattern.size()));
    if (wanted.starts_with('{')) {
      variables.emplace(wanted.substr(1, wanted.size() - 2), segment);
    } else if (wanted != segment) {
      return std::nullopt;
    }
  }
  return variables;
}

std::pair<const Route*, Call::Variables> find_route(const Request& request) {
  for (const Route& route : all_routes()) {
    if (route.method != request.method) continue;
    if (auto variables = match(route.path, request)) return {&route, std::move(*variables)};
  }
  std::vector<std::string_view> methods;
  for (const Route& route : all_routes()) {
    if (match(route.path, request)) methods.push_back(route.method);
  }
  if (methods.empty()) throw Refusal(kNoSuchRoute, "there is no such route; GET /v1 lists them");
  throw Refusal(kMethodNotAllowed, "this path takes only {}", fmt::join(methods, ", "));
}

void authorise(const pb::Token& token, const Route& route, const Call::Variables& variables) {
  if (!token.tenant().empty()) {
    if (route.all_tenants) throw Refusal(kForbidden, "this needs a token for all tenants");
    if (variables.contains("tenant") && variables.at("tenant") != token.tenant()) {
      throw Refusal(kForbidden, "the token is only for the tenant {}", token.tenant());
    }
  }
  if (token.role() < route.role) {
    throw Refusal(kForbidden, "this needs a token with the role {}", admin::role_name(route.role));
  }
}

size_t items_in(const Json& answer) {
  size_t items = 0;
  for (const Json& field : answer) items += field.is_array() ? field.size() : 0;
  return items;
}

// The call itself reports them.
Task<> despite_errors(Task<> task) { co_await attempt(std::move(task)); }

pb::KeyedCallRequest keyed_call(const Route& route, const Call& call, const Request& request,
                                const std::string& key) {
  pb::KeyedCallRequest keyed;
  keyed.set_urgent(route.announce != nullptr);
  const std::string scoped = fmt::format("{}/{}/{}/{}", call.token.tenant(),
                                         call.token.tenant_number(), call.tenant(), key);
  keyed.set_key(absl::WebSafeBase64Escape(admin::sha256(scoped).substr(0, 18)));
  if (call.token.tenant().empty()) keyed.set_tenant(call.tenant());
  keyed.mutable_call()->set_digest(admin::sha256(
      json_text(Json::array({request.method, request.path, request.query})) + request.body));
  return keyed;
}

Task<> give_up(admin::KeyedAttempt own) { co_await attempt(own.give_up()); }

// Gives the answer that the call has then, which may be that of a later attempt.
Task<Response> store_answer(admin::KeyedAttempt& own, Response response) {
  Result<pb::KeyedCall> stored = co_await attempt(own.finish(response.status, response.body));
  if (!stored && stored.error().code() == Code::kInvalid) {
    // Beside 0.9.0 a long answer cannot be stored, but the call's end must be.
    const Error why(Code::kStale, "the call has ended, and its answer was too long to keep");
    const Response ended = Refusal(left_open(why), "").response();
    stored = co_await own.finish(ended.status, ended.body);
    if (stored->body() == ended.body) co_return response;
  }
  const pb::KeyedCall answer = unwrap(std::move(stored));
  co_return json_response(answer.status(), answer.body());
}

class Server {
 public:
  Server(rpc::Network& network, const Options& options)
      : env_(network.env()),
        options_(options),
        client_(network, options.managers),
        cluster_{env_, client_, std::bind_front(&Server::recent_status, this)},
        authenticator_(network, options.managers, client_),
        tasks_(env_) {
    client_.can_wait = true;
  }

  Task<> run() {
    return serve_https(env_, options_.endpoint, std::bind_front(&Server::answer, this));
  }

 private:
  Task<Response> answer(Request request) {
    try {
      co_return co_await admit(request);
    } catch (const Refusal& refusal) {
      co_return refusal.response();
    } catch (const Error& error) {
      co_return Refusal(error, "").response();
    }
  }

  Task<> announce_if_slow(const Request& request) try {
    co_await env_.sleep(kUsualLookUp);
    auto [route, variables] = find_route(request);
    if (route->announce == nullptr) co_return;
    const std::optional<pb::Token> token = co_await authenticator_.last_token_of(request);
    if (!token) co_return;
    authorise(*token, *route, variables);
    for (const auto& [name, value] : variables) meta::check_name(value);
    Call call(cluster_, *route, request, std::move(variables), *token);
    co_await route->announce(call);
  } catch (const Refusal&) {  // NOLINT(bugprone-empty-catch): the call itself is refused
  }

  // A rack may take etcd's leader with it. The token's look-up and the failover then wait for the
  // same election, and the failover must have heard of an attach by its end.
  Task<pb::Token> authenticate(const Request& request) {
    TaskGroup tasks(env_);
    tasks.spawn(despite_errors(announce_if_slow(request)));
    co_return co_await authenticator_.token_of(request);
  }

  Task<Response> admit(const Request& request) {
    const pb::Token token = co_await authenticate(request);
    Share& share = share_of(token, request);
    if (share.calls.is_spent(env_.now()) || share.pending >= kMostPending) {
      throw Refusal(kTooFrequent, "a tenant may make {} calls a second, and {} at a time",
                    options_.calls_per_second, kMostPending);
    }
    share.calls.spend(env_.now(), 1 + (static_cast<double>(request.body.size()) / kKiB));
    ++share.pending;
    const absl::Cleanup done = [&] { --share.pending; };

    auto [route, variables] = find_route(request);
    authorise(token, *route, variables);
    for (const auto& [name, value] : variables) meta::check_name(value);
    Call call(cluster_, *route, request, std::move(variables), token);
    TaskGroup announcer(env_);
    if (route->announce != nullptr) announcer.spawn(despite_errors(route->announce(call)));
    const auto turn = co_await share.turns.at(static_cast<size_t>(call.weight())).acquire();
    // A new token's text must not be stored.
    const bool is_keyed =
        request.idempotency_key && route->method != "GET" && !route->path.ends_with("/tokens");
    co_return co_await (is_keyed ? handle_once(*route, call, share, request)
                                 : handle(*route, call, share, request));
  }

  Task<Response> handle(const Route& route, Call& call, Share& share, const Request& request) {
    // It may have waited long for its turn, and its token may have been revoked since.
    co_await authenticator_.token_of(request);
    const Result<Json> answer = co_await attempt(handle_now(route, call));
    if (!answer) {
      const Error error = call.has_changed() ? left_open(answer.error()) : answer.error();
      co_return Refusal(error, call.tenant()).response();
    }
    share.calls.spend(env_.now(), static_cast<double>(items_in(*answer)) / kItemsPerCall);
    co_return json_response(route.status, json_text(*answer));
  }

  // A handler may throw before it has made its task.
  static Task<Json> handle_now(const Route& route, Call& call) {
    co_return co_await route.handle(call);
  }

  // The key gives every attempt the same Intent, and managers carry that out once.
  Task<Response> handle_once(const Route& route, Call& call, Share& share, const Request& request) {
    const std::string key = request.idempotency_key.value_or("");
    if (key.empty() || key.size() > kLongestKey) {
      throw Error(Code::kInvalid, "an Idempotency-Key has 1 to {} characters", kLongestKey);
    }
    if (share.key_bytes.is_spent(env_.now())) {
      throw Refusal(kTooFrequent, "the tenant has used too many idempotency keys in the last hour");
    }
    admin::KeyedAttempt own(client_, keyed_call(route, call, request, key));
    const admin::KeyedAttempt::Start start = co_await own.begin();
    if (start == admin::KeyedAttempt::Start::kReused) {
      throw Refusal(kKeyReused, "this Idempotency-Key has been given to another call");
    }
    if (start == admin::KeyedAttempt::Start::kAnswered) {
      co_return json_response(own.answer().status(), own.answer().body());
    }
    call.intent.MergeFrom(own.intent());
    call.era_check = own.era_check();
    Response response = co_await handle(route, call, share, request);
    share.key_bytes.spend(env_.now(), static_cast<double>(kKeyRecordBytes + response.body.size()));
    if (response.status >= 500) {
      tasks_.spawn(give_up(own));
      co_return response;
    }
    const Result<Response> stored = co_await attempt(store_answer(own, std::move(response)));
    // With no stored answer, a late attempt could still follow the client's next call.
    if (!stored) throw left_open(Error(Code::kUnavailable, "{}", stored.error().what()));
    co_return *stored;
  }

  // A token for all tenants has a share in each, apart from the tenant's own.
  Share& share_of(const pb::Token& token, const Request& request) {
    const Time now = env_.now();
    if (now >= forget_at_) {
      forget_at_ = now + 10s;
      std::erase_if(shares_, [&](const auto& each) {
        const Share& share = each.second;
        return share.pending == 0 && share.calls.is_whole(now) && share.key_bytes.is_whole(now);
      });
    }
    constexpr size_t kTenantsPlace = 3;  // in "/v1/tenants/NAME"
    std::string owner = token.tenant();
    if (owner.empty() && request.path.size() > kTenantsPlace) {
      owner = "/" + request.path[kTenantsPlace].substr(0, meta::kMaxNameLength);
    }
    return shares_.try_emplace(owner, options_.calls_per_second).first->second;
  }

  Task<pb::ClusterStatus> recent_status() {
    if (!status_ || (status_->is_ready() && env_.now() >= status_asked_ + kStatusLife)) {
      status_asked_ = env_.now();
      tasks_.spawn(relay(client_.call(admin::kStatus, admin::health_request()), status_.emplace()));
    }
    return status_->get();
  }

  Env& env_;
  const Options& options_;
  admin::Client client_;
  Cluster cluster_;
  Authenticator authenticator_;
  std::map<std::string, Share> shares_;
  Time forget_at_ = Time::min();
  std::optional<Promise<pb::ClusterStatus>> status_;
  Time status_asked_;
  TaskGroup tasks_;
};

Task<> serve_here(Env& env, const rpc::Handshake& handshake, const Options& options) {
  rpc::Network network(env, handshake);
  Server server(network, options);
  co_await server.run();
}

}  // namespace

Task<> serve(rpc::Network& network, Options options) {
  if (!options.endpoint.address.empty()) {
    const Result<> served = co_await attempt(network.env().run_on_new_thread(
        "api", [&](Env& env) { return serve_here(env, network.handshake(), options); }));
    if (!served) spdlog::warn("going on without the HTTP API: {}", served.error().what());
  }
  Condition never;
  co_await never.wait();
}

}  // namespace millpond::api
