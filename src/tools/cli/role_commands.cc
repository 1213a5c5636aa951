#include "tools/cli/commands.h"
#include "tools/cli/libvirt_commands.h"
#include "tools/cli/roles.h"

namespace millpond::cli {
namespace {

void add_role(CLI::App& command, Context& context, void (*run)(Context&, const std::string&)) {
  auto& name = context.make<std::string>();
  command
      .add_option("--name", name,
                  fmt::format("Which [{}.NAME] to run; by default the only one, or this machine's",
                              command.get_name()))
      ->type_name("NAME");
  command.callback([&, run] {
    if (command.get_subcommands().empty()) run(context, name);
  });
}

}  // namespace

void add_role_commands(CLI::App& app, Context& context) {
  add_role(*app.get_subcommand("node"), context, run_node);
  add_role(*app.get_subcommand("host"), context, run_host);
  add_role(add_command(app, "manager", "Run a manager in the foreground", {"manager --name a"}),
           context, run_manager);
  add_role(add_command(app, "etcd",
                       "Run a member of etcd in the foreground; it catches up before it votes",
                       {"etcd --name a"}),
           context, run_etcd);
  add_libvirt_commands(app, context);
}

}  // namespace millpond::cli
