// The families of commands. Each adds its own to the command line, with the code that they run.
#pragma once

#include "tools/cli/arguments.h"
#include "tools/cli/context.h"

namespace millpond::cli {

void add_disk_commands(CLI::App& app, Context& context);
void add_backup_commands(CLI::App& family, Context& context);  // to `disk`
void add_snapshot_commands(CLI::App& app, Context& context);
void add_bulk_commands(CLI::App& family, Context& context);  // to `snapshot`
void add_schedule_commands(CLI::App& app, Context& context);
void add_image_commands(CLI::App& app, Context& context);
// status, check, and `node` and `host` with their subcommands.
void add_cluster_commands(CLI::App& app, Context& context);
// Comes after add_cluster_commands: `node` and `host` with no subcommand run that role.
void add_role_commands(CLI::App& app, Context& context);
void add_top_command(CLI::App& app, Context& context);
void add_slow_command(CLI::App& app, Context& context);
void add_setup_commands(CLI::App& app, Context& context);
void add_metadata_commands(CLI::App& app, Context& context);
void add_api_commands(CLI::App& app, Context& context);  // `token` and `api`
void add_audit_command(CLI::App& app, Context& context);
void add_start_without_command(CLI::App& app, Context& context);
void add_key_commands(CLI::App& app, Context& context);
void add_manual_commands(CLI::App& app, Context& context);
void add_dev_commands(CLI::App& app, Context& context);

// Names this process's user and machine for the audit log.
void introduce_user();

template <class Request>
void add_force(CLI::App& command, Request& request, const std::string& help) {
  command.add_flag_callback("--force", [&request] { request.set_force(true); }, help);
}

}  // namespace millpond::cli
