#include "tools/cli/commands.h"

#include "tools/cli/recover_command.h"

namespace millpond::cli {

void add_metadata_commands(CLI::App& app, Context& context) {
  CLI::App& family = add_family(app, "metadata", "Recover what etcd holds");
  add_recover_command(family, context);
  for (const char* former : {"start-without", "trust"}) {
    family.add_subcommand(former)->group("")->allow_extras()->callback(
        [] { throw Error(Code::kInvalid, "this is now `millpond start-without MACHINE`"); });
  }
}

}  // namespace millpond::cli
