#include "tools/cli/credential_commands.h"

#include "protocol/admin/credentials.h"
#include "tools/config/serials.h"
#include "tools/setup/cluster_key.h"

namespace millpond::cli {

void add_credential_commands(CLI::App& family, Context& context) {
  auto& allowing = context.make<pb::AllowRequest>();
  auto& patterns = context.make<std::vector<std::string>>();
  CLI::App& allow =
      add_command(family, "allow", "Let a host take some disks unasked, and list those that it may",
                  {"host allow host7 'acme:*' 'lab-*'", "host allow host7 --remove 'lab-*'"});
  add_operand(allow, "NAME", *allowing.mutable_name(), "The host");
  allow.add_option("PATTERN", patterns, "A disk's name, or the start of one and a star")
      ->type_name("");
  allow.add_flag_callback(
      "--remove", [&] { allowing.set_remove(true); }, "Take these patterns away");
  allow.callback([&] {
    allowing.mutable_patterns()->Assign(patterns.begin(), patterns.end());
    const pb::Allowance allowance = context.call(admin::kAllowHost, allowing);
    for (const std::string& pattern : allowance.patterns()) fmt::print("{}\n", pattern);
  });

  auto& revoking = context.make<pb::RevokeRequest>();
  CLI::App& revoke = add_command(family, "revoke",
                                 "End a host's credential and its connections; its disks fail over",
                                 {"host revoke host7"});
  add_operand(revoke, "NAME", *revoking.mutable_name(), "The host");
  revoke.add_flag_callback(
      "--force", [&] { revoking.set_force(true); }, "Even if no host is registered with it");
  revoke.callback([&] {
    revoking.set_now_us(config::clock_serial());
    context.call(admin::kRevokeHost, revoking);
    fmt::print(stderr,
               "A machine that runs a node or a manager also has the cluster's key. If this one "
               "does, change that too: see `millpond cluster-key`.\n");
  });
}

void add_cluster_key_commands(CLI::App& app, Context& context) {
  CLI::App& family = add_family(app, "cluster-key", "Change the cluster's key, in three steps");
  const auto add_step = [&](const std::string& name, const std::string& help,
                            void (*step)(const config::Config&)) {
    add_command(family, name, help, {"cluster-key " + name}).callback([&context, step] {
      step(context.config());
      fmt::print(
          "Restart this machine's roles. Then, for each other machine in turn:\n"
          "  millpond invite NAME | ssh NAME sudo millpond join --keys\n"
          "and restart its roles. Take the next step only once every machine has had this one.\n");
    });
  };
  add_step("add", "First: make a new key, and accept it beside the old one",
           setup::add_cluster_key);
  add_step("use", "Second: use the new key, and still accept the old one",
           setup::use_new_cluster_key);
  add_step("drop", "Third: accept the old key no longer", setup::drop_old_cluster_key);
}

}  // namespace millpond::cli
