#include <fmt/format.h>
#include "runtime/base/wording.h"

#include <set>

#include "runtime/base/address.h"
#include "tools/cli/checking.h"
#include "tools/cli/commands.h"
#include "tools/cli/credential_commands.h"
#include "tools/cli/disk_report.h"
#include "tools/cli/replace_drive_command.h"
#include "tools/cli/status_report.h"
#include "tools/monitor/observer.h"

namespace millpond::cli {
namespace {

void show_status(Context& context) {
  // That nothing answers is itself the news.
  context.patience = 1s;
  pb::ClusterStatus status;
  try {
    status = context.call(admin::kStatus, admin::health_request());
  } catch (const Error& error) {
    if (error.code() != Code::kUnavailable || !context.json) throw;
    // A monitor that reads the JSON learns of this outage as it does of any other.
    monitor::report_outage(status, error);
    print_json(status_json(status));
    throw;
  }
  context.json ? print_json(status_json(status)) : print_status(status);
}

void check(Context& context, bool resumes) {
  const pb::CheckReport report = run_check(context, resumes);
  if (!report.faults().empty()) context.exit_status = 1;
  if (context.json) {
    return print_json({{"layers", report.layers()},
                       {"read_bytes", report.bytes()},
                       {"mended", report.mended()},
                       {"faults", std::vector(report.faults().begin(), report.faults().end())}});
  }
  for (const std::string& fault : report.faults()) fmt::print("{}\n", fault);
  fmt::print("Read {} and the maps of {}: {} mended, {} left.\n", human_size(report.bytes()),
             count_text(report.layers(), "layer"), report.mended(),
             count_text(report.faults_size(), "fault"));
}

void add_listing(CLI::App& family, Context& context, const std::string& key,
                 void (*print)(const pb::ClusterStatus&)) {
  CLI::App& command =
      add_command(family, "ls", "List the " + key, {family.get_name() + " ls --json"});
  add_json(*command.alias("list"), context);
  command.callback([&context, key, print] {
    const pb::ClusterStatus status = context.call(admin::kStatus, {});
    context.json ? print_json(status_json(status)[key]) : print(status);
  });
}

bool is_of_machine(const pb::NodeStatus& node, const std::string& machine) {
  if (!node.machine().empty()) return node.machine() == machine;
  return node.name() == machine ||
         (!node.drive().empty() && node.name().starts_with(machine + "."));
}

// Every drive of the machine `name`. A name that nothing has is left for the manager to refuse.
//
// A node before 0.5.0 does not name its machine. "a.b.1" may then also be a drive of the machine
// "a.b", and its domain says so, unless it has a label.
std::vector<std::string> drive_names(const pb::ClusterStatus& status, const std::string& name) {
  std::vector<std::string> drives;
  std::set<std::pair<std::string, std::string>> places;
  for (const pb::NodeStatus& node : status.nodes()) {
    const bool of_another =
        node.domain().size() > name.size() && is_of_machine(node, node.domain());
    if (node.name() != name && (of_another || !is_of_machine(node, name))) continue;
    drives.push_back(node.name());
    places.emplace(node.domain(), host_of(node.log_address()));
  }
  if (places.size() > 1) {
    if (std::ranges::count(drives, name) != 0) return {name};
    throw Error(Code::kInvalid, "{} are on several machines: name each drive of {}",
                fmt::join(drives, ", "), name);
  }
  return drives.empty() ? std::vector{name} : drives;
}

// The node that `request` names, or else every drive of that machine.
void drain_drives(Context& context, pb::MemberRequest request) {
  std::vector drives = drive_names(context.call(admin::kStatus, {}), request.name());
  if (std::ranges::count(drives, request.name()) != 0) drives = {request.name()};
  std::optional<Error> unnoted;
  for (const std::string& drive : drives) {
    request.set_name(drive);
    try {
      context.call(admin::kDrainNode, request);
    } catch (const Error& error) {
      if (error.code() != Code::kUndecided) throw;
      unnoted = error;
    }
    context.note_effect();
  }
  if (unnoted) throw Error(*unnoted);
}

std::vector<std::string> nodes_of_domain(const pb::ClusterStatus& status, const std::string& name) {
  std::vector<std::string> nodes;
  for (const pb::NodeStatus& node : status.nodes()) {
    if (node.domain() == name) nodes.push_back(node.name());
  }
  if (nodes.empty()) {
    throw Error(Code::kNotFound, "no node is in a failure domain named {}; see `millpond node ls`",
                name);
  }
  return nodes;
}

// Each call names them all, so it is the first that is refused.
void take_out(Context& context, pb::MemberRequest request, const std::vector<std::string>& nodes) {
  request.mutable_along_with()->Assign(nodes.begin(), nodes.end());
  for (const std::string& node : nodes) {
    request.set_name(node);
    context.call(admin::kExcuseNode, request);
    context.note_effect();
  }
}

void add_away_command(CLI::App& family, Context& context) {
  struct Arguments {
    std::vector<std::string> names;
    std::optional<Duration> time;
    bool cancel = false;
    bool domains = false;
    bool force = false;
  };
  auto& arguments = context.make<Arguments>();
  CLI::App& away = add_command(
      family, "away", "Before a planned stop: rebuild nothing until the node is back",
      {"node away node3", "node away --domain rack2 --for 4h", "node away node3 --cancel"});
  add_operands(away, "NAME", arguments.names, "Nodes, or machines for all their drives");
  CLI::Option* time = add_duration(away, "--for", arguments.time,
                                   "Rebuild after this long anyway; an hour by default");
  away.add_flag("--cancel", arguments.cancel, "Rebuild after the usual delay")->excludes(time);
  away.add_flag("--domain", arguments.domains, "The names are those of failure domains");
  away.add_flag("--force", arguments.force, "Even if guests would have to wait for the nodes");
  add_json(away, context);
  away.callback([&] {
    constexpr Duration kLongest = 7 * 24h;
    if (arguments.time > kLongest) {
      throw Error(Code::kInvalid, "a node may be away for a week at most; drain it instead");
    }
    const pb::ClusterStatus status = context.call(admin::kStatus, {});
    pb::MemberRequest request;
    request.set_cancel(arguments.cancel);
    request.set_force(arguments.force);
    request.set_seconds(arguments.time.value_or(1h) / 1s);
    pb::Outcomes outcomes;
    for (const std::string& name : arguments.names) {
      pb::Outcome& outcome = *outcomes.add_outcomes();
      outcome.set_name(name);
      try {
        take_out(context, request,
                 arguments.domains ? nodes_of_domain(status, name) : drive_names(status, name));
      } catch (const Error& error) {
        if (error.code() != Code::kNotFound && error.code() != Code::kInvalid &&
            error.code() != Code::kBusy) {
          throw;
        }
        context.report_failure(name, error.what());
        outcome.set_code(static_cast<uint32_t>(error.code()));
        outcome.set_error(error.what());
      }
    }
    print_outcomes(outcomes, context.json);
    if (!arguments.cancel && status.health() != "ok") {
      fmt::print(stderr, "Health is {}: stop no node until `millpond status` says ok.\n",
                 status.health());
    }
  });
}

void add_node_commands(CLI::App& app, Context& context) {
  CLI::App& family = add_command(
      app, "node", "List, drain or remove storage nodes; alone, run one in the foreground",
      {"node ls", "node --name a"});
  family.require_subcommand(0, 1);
  add_listing(family, context, "nodes", print_nodes);
  auto& request = context.make<pb::MemberRequest>();

  CLI::App& drain =
      add_command(family, "drain", "Move a node's data to the others, in the background",
                  {"node drain node3", "node drain node3 --cancel"});
  add_operand(drain, "NAME", *request.mutable_name(), "The node, or a machine for all its drives");
  drain.add_flag_callback(
      "--cancel", [&] { request.set_cancel(true); }, "Let the node take data again");
  drain.callback([&] {
    drain_drives(context, request);
    if (!request.cancel()) {
      fmt::print(stderr, "{} is draining. Remove it once `millpond node ls` shows it as drained.\n",
                 request.name());
    }
  });

  add_away_command(family, context);
  add_replace_drive(family, context);

  CLI::App& replace = add_command(family, "replace",
                                  "Let a node format a blank log or pool in place of its own, once",
                                  {"node replace node3", "node replace node3 --cancel"});
  add_operand(*replace.alias("replace-log"), "NAME", *request.mutable_name(),
              "The node, as `node ls` names it");
  replace.add_flag_callback(
      "--cancel", [&] { request.set_cancel(true); }, "Have it wait for its own log again");
  replace.callback([&] { context.call(admin::kReplaceLog, request); });

  CLI::App& remove = add_command(
      family, "remove", "Forget a node that is drained, or down for good", {"node remove node3"});
  add_operand(*remove.alias("rm"), "NAME", *request.mutable_name(), "The node");
  remove.add_flag_callback(
      "--force", [&] { request.set_force(true); }, "Even if it holds the last copy of some data");
  remove.callback([&] { context.call(admin::kRemoveNode, request); });
}

void add_host_commands(CLI::App& app, Context& context) {
  CLI::App& family =
      add_command(app, "host", "List, drain or remove hosts; alone, run one in the foreground",
                  {"host ls", "host --name a"});
  family.require_subcommand(0, 1);
  add_listing(family, context, "hosts", print_hosts);
  auto& request = context.make<pb::MemberRequest>();
  CLI::App& drain =
      add_command(family, "drain", "Detach a host's unused disks, and choose it for no more",
                  {"host drain host7", "host drain host7 --cancel"});
  add_operand(drain, "NAME", *request.mutable_name(), "The host");
  drain.add_flag_callback("--cancel", [&] { request.set_cancel(true); }, "Put it back in service");
  add_json(drain, context);
  drain.callback([&] {
    const pb::Outcomes outcomes = context.call(admin::kDrainHost, request, "Destaging");
    context.note_effect();  // the host is marked, whatever became of its disks
    context.report_failures(outcomes);
    print_outcomes(outcomes, context.json);
  });
  CLI::App& remove = add_command(family, "remove", "Forget a host that is down and owns no disks",
                                 {"host remove host7"});
  add_operand(*remove.alias("rm"), "NAME", *request.mutable_name(), "The host");
  remove.callback([&] { context.call(admin::kRemoveHost, request); });
  add_credential_commands(family, context);
}

}  // namespace

void add_cluster_commands(CLI::App& app, Context& context) {
  CLI::App& status = add_command(
      app, "status", "Show the cluster's health, and what to do about it", {"status --json"});
  add_json(status, context);
  status.callback([&] { show_status(context); });

  CLI::App& check_command = add_command(
      app, "check", "Read every copy and every map, and mend them; exits 1 if a fault remains",
      {"check", "check --resume"});
  bool& resumes = context.make<bool>();
  check_command.add_flag("--resume", resumes,
                         "Go on from where the last check was interrupted, if it was");
  add_json(check_command, context);
  check_command.callback([&] { check(context, resumes); });

  add_command(
      app, "resume-deletion",
      "After a forced recovery of the metadata, let the cleaner delete what it does not name",
      {"resume-deletion"})
      .callback([&] { context.call(admin::kResumeDeletion, {}); });

  add_node_commands(app, context);
  add_host_commands(app, context);
}

}  // namespace millpond::cli
