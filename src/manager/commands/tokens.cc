#include "manager/commands/tokens.h"

#include <map>

#include "manager/commands/converge.h"
#include "manager/commands/level.h"
#include "protocol/meta/tenants.h"
#include "protocol/meta/token_keys.h"

namespace millpond::manager {
namespace {

constexpr size_t kMostTokens = 1000;  // of a tenant

meta::Prefix<pb::Token> tokens_of(const std::string& tenant) {
  return {fmt::format("{}{}/", meta::kTokenKeys, tenant)};
}

Task<bool> is_void(meta::Reader& reader, const pb::Token& token) {
  if (token.tenant_number() == 0) co_return false;
  const auto tenant = co_await reader.get(meta::tenants() / token.tenant());
  co_return !tenant || tenant->record.number() != token.tenant_number();
}

Task<bool> try_create_token(Context& context, pb::Token& token) {
  meta::Reader reader(context.meta);
  token.clear_tenant_number();
  if (!token.tenant().empty()) {
    token.set_tenant_number((co_await meta::find_tenant(reader, token.tenant())).record.number());
  }
  Revision revision = 0;
  size_t others = 0;
  for (const auto& each : co_await reader.list(tokens_of(token.tenant()))) {
    if (each.record.digest() == token.digest()) co_return true;
    const bool is_live = each.record.tenant_number() == token.tenant_number();
    others += is_live ? 1 : 0;
    if (each.record.name() != token.name()) continue;
    if (is_live) {
      throw Error(Code::kExists, "the token {} exists; remove it, or choose another name",
                  token.name());
    }
    revision = each.revision;
  }
  if (others >= kMostTokens) {
    throw Error(Code::kOverQuota, "a tenant has at most {} tokens: remove some", kMostTokens);
  }
  meta::Transaction transaction(context.meta);
  transaction.expect(tokens_of(token.tenant()) / token.name(), revision);
  transaction.put(tokens_of(token.tenant()) / token.name(), token);
  co_return (co_await transaction.commit()).has_value();
}

Task<bool> try_remove_token(Context& context, meta::Key<pb::Token> key, std::string digest) {
  meta::Reader reader(context.meta);
  const auto present = co_await reader.get(key);
  if (!present || present->record.digest() != digest) co_return true;
  meta::Transaction transaction(context.meta);
  transaction.expect(key, present->revision);
  transaction.erase(key);
  co_return (co_await transaction.commit()).has_value();
}

}  // namespace

Task<pb::Token> create_token(Context& context, pb::TokenRequest request) {
  pb::Token token = request.token();
  meta::check_name(token.name());
  require_tenants_level(context, "tokens");
  token.set_created(context.env().unix_seconds());
  co_await converge(context, [&] { return try_create_token(context, token); });
  co_return token;
}

Task<pb::AdminDone> remove_token(Context& context, pb::TokenRequest request) {
  const meta::Key<pb::Token> key = tokens_of(request.token().tenant()) / request.token().name();
  meta::Reader reader(context.meta, meta::Urgency::kNormal, request.intent().revision());
  const auto seen = co_await reader.get(key);
  if (!seen || co_await is_void(reader, seen->record)) {
    throw Error(Code::kNotFound, "there is no token named {} for {}", request.token().name(),
                request.token().tenant().empty() ? "all tenants"
                                                 : "the tenant " + request.token().tenant());
  }
  co_await converge(context, [&] { return try_remove_token(context, key, seen->record.digest()); });
  co_await outwait_token_leases(context);
  co_return {};
}

Task<pb::TokenList> list_tokens(Context& context, pb::TokenQuery query) {
  // A plain read could give a token that has been revoked. The call that waits for one may be
  // the attach of a lost rack's disks, just when the survivors' commits queue.
  const auto urgency = query.name().empty() ? meta::Urgency::kNormal : meta::Urgency::kUrgent;
  meta::Reader reader = query.from_memory()
                            ? meta::Reader(context.meta, urgency, context.roster.records().revision)
                            : meta::Reader::certain(context.meta, urgency);
  std::vector<meta::Versioned<pb::Token>> found;
  if (query.name().empty()) {
    found = co_await reader.list(query.has_tenant()
                                     ? tokens_of(query.tenant())
                                     : meta::Prefix<pb::Token>{std::string(meta::kTokenKeys)});
  } else if (auto one = co_await reader.get(tokens_of(query.tenant()) / query.name())) {
    found.push_back(std::move(*one));
  }
  pb::TokenList list;
  std::map<uint32_t, bool> removed;
  for (const auto& [token, revision] : found) {
    if (!removed.contains(token.tenant_number())) {
      removed.emplace(token.tenant_number(), co_await is_void(reader, token));
    }
    if (!removed.at(token.tenant_number())) *list.add_tokens() = token;
  }
  co_return list;
}

Task<> outwait_token_leases(Context& context) {
  co_await context.env().sleep(admin::kTokenLease * 21 / 20);  // clocks differ in speed
}

}  // namespace millpond::manager
