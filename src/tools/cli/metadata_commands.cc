#include "tools/cli/commands.h"

#include "manager/etcd/roll_call.h"
#include "tools/cli/recover_command.h"

namespace millpond::cli {
namespace {

Task<> excuse(rpc::Network& network, const config::Config& config, std::vector<std::string> names) {
  for (const std::string& name : names) config::find_own(config, config.etcd_members, "etcd", name);
  for (const std::string& name : names) {
    if (co_await etcd::start_without(network, config.etcd_members.front().members, name) == 0) {
      throw Error(Code::kNotFound, "no member of etcd is waiting: start the others first");
    }
  }
}

void add_start_without(CLI::App& family, Context& context) {
  auto& names = context.make<std::vector<std::string>>();
  CLI::App& command = add_command(
      family, "start-without",
      "Have waiting members of etcd trust their disks. If one is an old copy, commits are lost",
      {"metadata start-without c"});
  add_operands(command, "NAME", names, "The members that cannot be started");
  command.callback([&] {
    context.run([&](rpc::Network& network) { return excuse(network, context.config(), names); });
  });
}

}  // namespace

void add_metadata_commands(CLI::App& app, Context& context) {
  CLI::App& family = add_family(app, "metadata", "Recover and restart what etcd holds");
  add_recover_command(family, context);
  add_start_without(family, context);
  add_command(
      family, "trust",
      "Serve the metadata without the nodes that must confirm it. If it is old, writes are lost",
      {"metadata trust"})
      .callback([&] { context.call(admin::kTrustMetadata, {}); });
}

}  // namespace millpond::cli
