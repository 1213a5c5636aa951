// One admitted request, as a route's handler sees it, and the table of routes.
//
// A handler turns a Call into one of the admin methods that the command line uses, and its reply
// into JSON. It makes at most one change, since an idempotency key stands for one Intent. Each
// route is described in docs/openapi.yaml, and tests/cluster/test_api.py holds the two together.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "protocol/admin/client.h"
#include "protocol/admin/noted.h"
#include "protocol/admin/tokens.h"
#include "protocol/meta/audit.pb.h"
#include "protocol/meta/labels.h"
#include "tools/api/https.h"

namespace millpond::api {

class Call;

// A tenant's calls wait only for its own, of the same kind.
enum class Weight : uint8_t { kSmall, kBulk, kScan };

struct Route {
  std::string_view method;
  std::string path;  // a segment in braces stands for any name
  pb::Token::Role role;
  Task<Json> (*handle)(Call&);
  std::vector<std::string_view> takes = {};  // its body's fields, or else its query's parameters
  unsigned status = 200;
  Weight weight = Weight::kSmall;
  bool all_tenants = false;  // it needs a token for all
  // For a call that may stand in for a failover, and so waits for none. It runs beside the call.
  Task<> (*announce)(Call&) = nullptr;

  Route creating() && { return status = 201, std::move(*this); }
  Route in_bulk() && { return weight = Weight::kBulk, std::move(*this); }
  Route scanning() && { return weight = Weight::kScan, std::move(*this); }
  Route for_operators() && { return all_tenants = true, std::move(*this); }
};

using Routes = std::vector<Route>;
inline constexpr pb::Token::Role kReader = pb::Token::READER;
inline constexpr pb::Token::Role kUser = pb::Token::USER;
inline constexpr pb::Token::Role kAdmin = pb::Token::ADMIN;

inline std::string in_tenant(std::string_view rest) {
  return std::string("/v1/tenants/{tenant}").append(rest);
}
inline std::string in_disk(std::string_view rest) {
  return in_tenant("/disks/{disk}").append(rest);
}
inline std::string in_snapshot(std::string_view rest) {
  return in_disk("/snapshots/{snapshot}").append(rest);
}
// Adds `one`, and the like of it for many names, at "bulk/ACTION".
void add_with_bulk(Routes& routes, std::string_view action, Route one);
// Adds a POST to a disk's "/ACTION", with its bulk call.
void add_disk_action(Routes& routes, std::string_view action, Task<Json> (*handle)(Call&),
                     std::vector<std::string_view> takes);
// Adds it below a tenant's path, and below "/v1" for all tenants.
void add_in_both_scopes(Routes& routes, Route route);

const Routes& all_routes();
void add_audit_routes(Routes& routes);
void add_disk_routes(Routes& routes);
void add_lifecycle_routes(Routes& routes);
void add_schedule_routes(Routes& routes);
void add_snapshot_routes(Routes& routes);
void add_tenant_routes(Routes& routes);
void add_token_routes(Routes& routes);

Json audit_json(const pb::AuditEntry& entry, const std::string& tenant);
Json token_json(const pb::Token& token);
Json null_if_empty(const std::string& text);

// What all calls share.
struct Cluster {
  Env& env;
  admin::Client& client;
  std::function<Task<pb::ClusterStatus>()> recent_status;
};

// Whatever reads the request throws kInvalid, and names the field.
class Call {
 public:
  using Names = google::protobuf::RepeatedPtrField<std::string>;
  using Variables = std::map<std::string, std::string, std::less<>>;

  Call(Cluster& cluster, const Route& route, const Request& request, Variables variables,
       pb::Token token);

  Cluster& cluster;
  const pb::Token token;
  pb::Intent intent;
  admin::Client::EraCheck era_check;

  // From the path. Empty if that has none.
  const std::string& variable(std::string_view name) const;
  const std::string& tenant() const { return variable("tenant"); }
  // The full name of the path's disk; of its snapshot or else its disk; and either that one or
  // those in the field `names`.
  std::string disk() const;
  std::string subject() const;
  Names subjects() const;
  std::string local(const std::string& full_name) const;

  bool has(std::string_view field) const { return fields_.contains(field); }
  bool is_null(std::string_view field) const { return has(field) && at(field).is_null(); }
  // With no `fallback`, the field is required.
  std::string text(std::string_view field, std::optional<std::string> fallback = {}) const;
  uint64_t number(std::string_view field, uint64_t least = 0, uint64_t most = INT64_MAX) const;
  bool flag(std::string_view field) const;
  Names texts(std::string_view field) const;
  meta::Labels labels(std::string_view field) const;
  // The full name of one of the tenant's own disks, and of a snapshot that may be another's.
  std::string own_name(std::string_view field) const;
  std::string image_name(std::string_view field) const;
  // Of a page.
  uint32_t limit() const;

  template <class Message, class Reply>
  Task<Reply> ask(rpc::Method<Message, Reply> method, Message request) {
    if constexpr (requires { request.mutable_intent(); }) {
      request.mutable_intent()->MergeFrom(intent);
      request.mutable_intent()->set_must_be_noted(admin::must_be_noted(request));
    }
    Reply reply = co_await cluster.client.call(method, std::move(request), era_check);
    // Each outcome speaks for itself.
    if constexpr (requires { request.intent(); } && !std::same_as<Reply, pb::Outcomes>) {
      has_changed_ = true;
    }
    co_return reply;
  }
  // For a method whose reply says nothing.
  template <class Message, class Reply>
  Task<Json> run(rpc::Method<Message, Reply> method, Message request) {
    co_await ask(method, std::move(request));
    co_return Json::object();
  }
  // For the subjects. A bulk call gets an item for each, and any other its one outcome.
  template <class Message>
  Task<Json> run_for_each(rpc::Method<Message, pb::Outcomes> method, Message request) {
    *request.mutable_names() = subjects();
    co_return answer(co_await ask(method, std::move(request)));
  }
  Json answer(const pb::Outcomes& outcomes) const;
  // The page that is asked for, of a whole list. `key` gives an item's place, as text that sorts.
  Json page(Json items, const std::function<std::string(const Json&)>& key) const;

  // Once it may have changed something, no failure is a plain refusal.
  bool has_changed() const { return has_changed_ || intent.is_repeat(); }
  Weight weight() const;

 private:
  const Json& at(std::string_view field) const;

  const Route& route_;
  const Variables variables_;
  const bool in_query_;
  Json fields_;
  bool has_changed_ = false;
};

std::string by_name(const Json& item);

}  // namespace millpond::api
