// `token` and `api`: what a client of the HTTP API needs.
#include "protocol/admin/tokens.h"
#include "protocol/meta/tenants.h"
#include "runtime/os/files.h"
#include "tools/api/call.h"
#include "tools/cli/commands.h"
#include "tools/cli/output.h"

namespace millpond::cli {
namespace {

struct TokenArguments {
  std::string name;
  std::string role = "user";
  bool all_tenants = false;
  std::optional<Duration> life;

  pb::TokenRequest request(const Context& context) const {
    if (all_tenants && !context.scope.tenant.empty()) {
      throw CLI::ExcludesError("--all-tenants", "--tenant");
    }
    pb::TokenRequest request;
    request.mutable_token()->set_name(name);
    if (!all_tenants) {
      request.mutable_token()->set_tenant(std::string(meta::tenant_of(context.scope.full(""))));
    }
    return request;
  }
};

void create_token(Context& context, const TokenArguments& arguments) {
  pb::TokenRequest request = arguments.request(context);
  pb::Token& token = *request.mutable_token();
  token.set_role(admin::parse_role(arguments.role));
  if (arguments.life) token.set_expires(std::time(nullptr) + (*arguments.life / 1s));
  const std::string text = admin::issue_token(token);
  Json made = api::token_json(context.call(admin::kCreateToken, request));
  context.note_effect();
  made["secret"] = text;
  if (context.json) return print_json(made);
  fmt::print("{}\n", text);
}

void list_tokens(Context& context) {
  pb::TokenQuery query;
  if (!context.scope.tenant.empty()) query.set_tenant(context.scope.tenant);
  const pb::TokenList list = context.call(admin::kListTokens, query);
  Json json = Json::array();
  Table table({"NAME", "TENANT", "ROLE", "CREATED", "EXPIRES"});
  for (const pb::Token& token : list.tokens()) {
    json.emplace_back(api::token_json(token));
    table.add({token.name(), token.tenant().empty() ? "(all)" : token.tenant(),
               admin::role_name(token.role()), date_text(token.created()),
               token.expires() == 0 ? "never" : date_text(token.expires())});
  }
  if (context.json) return print_json(json);
  table.print();
}

void add_token_commands(CLI::App& app, Context& context) {
  auto& arguments = context.make<TokenArguments>();
  const auto add_name = [&](CLI::App& command) {
    add_operand(command, "NAME", arguments.name, "The token, as the audit log names it");
    command.add_flag("--all-tenants", arguments.all_tenants,
                     "One for all tenants, and the cluster");
  };
  CLI::App& family = add_family(app, "token", "Make, list and revoke tokens for the HTTP API");
  CLI::App& create = add_command(
      family, "create", "Make a token for one tenant, and print it. It is not shown again",
      {"token create portal", "token create billing --all-tenants --role reader"});
  add_name(create);
  create
      .add_option(
          "--role", arguments.role,
          "A reader only looks, a user (the default) changes disks, and an admin also tokens")
      ->check(CLI::IsMember({"reader", "user", "admin"}))
      ->type_name("ROLE");
  add_duration(create, "--expires", arguments.life, "After this long; by default never");
  add_json(create, context);
  create.callback([&] { create_token(context, arguments); });

  CLI::App& list = add_command(family, "ls", "List tokens", {"token ls"});
  add_json(*list.alias("list"), context);
  list.callback([&] { list_tokens(context); });

  CLI::App& remove = add_command(family, "rm", "Revoke a token", {"token rm portal"});
  add_name(*remove.alias("remove"));
  remove.callback([&] { context.call(admin::kRemoveToken, arguments.request(context)); });
}

void print_api_urls(Context& context) {
  std::vector<std::string> urls;
  for (const config::Manager& manager : context.config().managers) {
    if (!manager.api.url.empty()) urls.push_back(manager.api.url);
  }
  if (context.json) return print_json(urls);
  for (const std::string& url : urls) fmt::print("{}\n", url);
}

void print_api_authority(const config::Config& config) {
  const auto uses_it = [](const config::Manager& each) { return each.api.key_file.empty(); };
  if (std::ranges::none_of(config.managers, uses_it)) {
    throw Error(Code::kInvalid,
                "every manager has an api_cert_file, so clients must trust whoever issued those");
  }
  if (!std::filesystem::exists(config.etcd.credentials.key)) {
    throw Error(Code::kNotFound, "there is no {}: run this on a manager's machine",
                std::string(config.etcd.credentials.key));
  }
  fmt::print("{}", config::api_certificate({}, config.etcd).authority);
}

}  // namespace

void add_api_commands(CLI::App& app, Context& context) {
  add_token_commands(app, context);
  CLI::App& family = add_family(app, "api", "Tell how to reach the HTTP API");
  CLI::App& urls = add_command(family, "urls", "Print each manager's URL", {"api urls"});
  add_json(urls, context);
  urls.callback([&] { print_api_urls(context); });
  add_command(family, "certificate",
              "Print the authority that clients must trust, on a manager's machine",
              {"api certificate > ca.pem"})
      .callback([&] { print_api_authority(context.config()); });
}

}  // namespace millpond::cli
