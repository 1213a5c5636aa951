// Tokens: a tenant's, and those for all tenants, whose paths name none.
#include "tools/api/call.h"

namespace millpond::api {
namespace {

pb::TokenRequest token_named(const Call& call, std::string name) {
  pb::TokenRequest request;
  request.mutable_token()->set_tenant(call.tenant());
  request.mutable_token()->set_name(std::move(name));
  return request;
}

Task<Json> list_tokens(Call& call) {
  pb::TokenQuery query;
  query.set_tenant(call.tenant());
  const pb::TokenList list = co_await call.ask(admin::kListTokens, query);
  Json items = Json::array();
  for (const pb::Token& token : list.tokens()) items.push_back(token_json(token));
  co_return call.page(std::move(items), by_name);
}

Task<Json> create_token(Call& call) {
  pb::TokenRequest request = token_named(call, call.text("name"));
  pb::Token& token = *request.mutable_token();
  token.set_role(admin::parse_role(call.text("role", "user")));
  // A token cannot make one that outlasts it.
  const int64_t latest = call.token.expires();
  token.set_expires(latest);
  if (call.has("expires")) {
    token.set_expires(static_cast<int64_t>(call.number(
        "expires", call.cluster.env.unix_seconds() + 1, latest == 0 ? INT64_MAX : latest)));
  }
  const std::string text = admin::issue_token(token);
  Json made = token_json(co_await call.ask(admin::kCreateToken, request));
  made["secret"] = text;
  co_return made;
}

Task<Json> remove_token(Call& call) {
  return call.run(admin::kRemoveToken, token_named(call, call.variable("token")));
}

}  // namespace

Json token_json(const pb::Token& token) {
  return {{"name", token.name()},
          {"tenant", null_if_empty(token.tenant())},
          {"role", admin::role_name(token.role())},
          {"created", token.created()},
          {"expires", token.expires() == 0 ? Json() : Json(token.expires())}};
}

void add_token_routes(Routes& routes) {
  for (const Route& route :
       {Route{"GET", "/tokens", kAdmin, list_tokens, {"after", "limit"}}.scanning(),
        Route{"POST", "/tokens", kAdmin, create_token, {"name", "role", "expires"}}
            .creating()
            .scanning(),
        Route{"DELETE", "/tokens/{token}", kAdmin, remove_token}}) {
    add_in_both_scopes(routes, route);
  }
}

}  // namespace millpond::api
