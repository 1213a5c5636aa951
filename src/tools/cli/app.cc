#include "tools/cli/app.h"

#include <spdlog/cfg/env.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include "runtime/process/spawn.h"
#include "tools/cli/bucket_commands.h"
#include "tools/cli/commands.h"
#include "tools/cli/lifecycle_commands.h"
#include "tools/cli/output.h"
#include "tools/cli/restore_commands.h"
#include "tools/cli/tenant_commands.h"

namespace millpond::cli {
namespace {

constexpr int kWrongUsage = 2;

void define(CLI::App& app, Context& context) {
  app.footer(
      examples_text({"dev up /var/tmp/pond", "--config /var/tmp/pond/millpond.toml status"}) +
      "\n\nExit status: 0 done, 1 refused or failed, 2 wrong usage, 3 may have been carried out.");
  app.set_version_flag("--version", "millpond " MILLPOND_VERSION, "Print the version and exit");
  app.add_option(
         "--config", context.config_flag,
         "The cluster's configuration; else $MILLPOND_CONFIG, else /etc/millpond/millpond.toml")
      ->type_name("FILE");
  add_json(app, context);
  app.fallthrough()->require_subcommand(1);
  add_disk_commands(app, context);
  add_snapshot_commands(app, context);
  add_schedule_commands(app, context);
  add_image_commands(app, context);
  add_bucket_commands(app, context);
  add_restore_commands(*app.get_subcommand("backup"), context);
  add_tenant_commands(app, context);
  add_lifecycle_commands(app, context);
  add_cluster_commands(app, context);
  add_top_command(app, context);
  add_slow_command(app, context);
  add_role_commands(app, context);
  add_setup_commands(app, context);
  add_metadata_commands(app, context);
  add_start_without_command(app, context);
  add_api_commands(app, context);
  add_audit_command(app, context);
  add_key_commands(app, context);
  add_manual_commands(app, context);
  add_dev_commands(app, context);
}

// Names the mistake, and shows how the command that was reached is used.
void explain_usage(const CLI::App& app, const CLI::ParseError& error) {
  const CLI::App* command = &app;
  while (!command->get_subcommands().empty()) command = command->get_subcommands().front();
  const std::vector<std::string> unknown = app.remaining(true);
  const bool lacks_command =
      command->get_require_subcommand_min() > 0 && dynamic_cast<const CLI::RequiredError*>(&error);
  if (lacks_command && unknown.empty()) {
    fmt::print(stderr, "{}", app.help());
    return;
  }
  complain(unknown.empty()
               ? error.what()
               : fmt::format("{} '{}'", lacks_command ? "unknown command" : "unexpected argument",
                             unknown.front()));
  fmt::print(stderr, "{}See `{} --help`.\n",
             CLI::Formatter().make_usage(command, full_name(*command)), full_name(*command));
}

void log_to_stderr() {
  spdlog::set_default_logger(spdlog::stderr_logger_mt("millpond"));
  spdlog::set_pattern(kLogPattern);
  spdlog::set_level(spdlog::level::warn);
  spdlog::cfg::load_env_levels();
}

void parse_and_run(CLI::App& app, std::vector<std::string> arguments) {
  std::ranges::reverse(arguments);  // as CLI11 takes them
  try {
    app.parse(std::move(arguments));
  } catch (const CLI::Success& request) {
    app.exit(request);
  }
}

}  // namespace

int run(std::vector<std::string> arguments, void (*add_more)(CLI::App&, Context&)) {
  process::reset_inheritance();
  log_to_stderr();
  introduce_user();
  Context context;
  CLI::App app("Millpond: a shared, log-structured pool of virtual disks, served over NBD.",
               "millpond");
  define(app, context);
  add_more(app, context);
  try {
    parse_and_run(app, std::move(arguments));
    flush_output();
  } catch (const CLI::ParseError& error) {
    explain_usage(app, error);
    return kWrongUsage;
  } catch (const std::exception& error) {
    complain(context.scope.text(error.what()));
    return context.conclude(exit_status_for(error.what()));
  }
  return context.conclude(context.exit_status);
}

}  // namespace millpond::cli
