#include "tools/cli/commands.h"
#include "tools/cli/disk_report.h"
#include "tools/cli/labels.h"

namespace millpond::cli {
namespace {

void add_create(CLI::App& family, Context& context) {
  auto& names = context.make<std::vector<std::string>>();
  CLI::App& command =
      add_command(family, "create", "Freeze a disk's contents, or those of several at one instant",
                  {"snapshot create golden@v1", "snapshot create db@nightly db-log@nightly"});
  add_operands(command, "NAME@SNAP", names, "Each disk, and a name for its snapshot");
  command.callback([&] {
    // One disk needs no pause.
    if (names.size() == 1) {
      pb::SnapshotRequest request;
      request.set_snapshot(names.front());
      context.call(admin::kCreateSnapshot, request);
    } else {
      pb::GroupSnapshotRequest request;
      request.mutable_names()->Assign(names.begin(), names.end());
      context.call(admin::kCreateSnapshots, request);
    }
  });
}

void add_list(CLI::App& family, Context& context) {
  auto& request = context.make<pb::DiskInfoRequest>();
  request.set_freed(true);
  CLI::App& command =
      add_command(family, "ls", "List a disk's snapshots, oldest first", {"snapshot ls golden"});
  add_operand(*command.alias("list"), "NAME", *request.mutable_name(), "The disk");
  add_json(command, context);
  command.callback([&] {
    print_snapshots(request.name(), context.call(admin::kListSnapshots, request), context.json);
  });
}

void add_remove(CLI::App& family, Context& context) {
  auto& names = context.make<std::vector<std::string>>();
  CLI::App& command = add_command(
      family, "rm", "Remove snapshots; clones keep their data, but cannot be reset to them",
      {"snapshot rm golden@v1"});
  add_operands(*command.alias("remove"), "NAME@SNAP", names, "The snapshots");
  auto& request = context.make<pb::RemoveRequest>();
  add_force(command, request, "Remove one that is in use, and cut off its readers");
  add_json(command, context);
  command.callback([&] {
    request.mutable_names()->Assign(names.begin(), names.end());
    const pb::Outcomes outcomes = context.call(admin::kRemoveSnapshots, request);
    context.report_failures(outcomes);
    print_outcomes(outcomes, context.json);
  });
}

void add_clone(CLI::App& app, Context& context) {
  auto& request = context.make<pb::CloneRequest>();
  auto& count = context.make<std::optional<int>>();
  CLI::App& command =
      add_command(app, "clone", "Make disks that start as a snapshot, copying nothing",
                  {"clone golden@v1 alice", "clone golden@v1 desk --count 2000"});
  add_operand(command, "NAME@SNAP", *request.mutable_snapshot(), "The snapshot");
  add_operand(command, "NEW", *request.mutable_name(), "The new disk's name");
  add_count(command, "--count", count, 1, INT32_MAX,
            "Make NEW-0001, NEW-0002 and so on, except those that are such clones already");
  add_labels(command, *request.mutable_labels());
  add_json(command, context);
  command.callback([&] {
    check_labels(context, request.labels());
    request.set_count(count.value_or(0));
    const pb::CloneReply reply = context.call(admin::kClone, request, "Cloning");
    context.note_effect();
    if (context.json) return print_json(std::vector(reply.names().begin(), reply.names().end()));
    for (const std::string& name : reply.names()) fmt::print("{}\n", name);
  });
}

}  // namespace

void add_snapshot_commands(CLI::App& app, Context& context) {
  CLI::App& family = *add_family(app, "snapshot", "Make, list and remove snapshots").alias("snap");
  add_create(family, context);
  add_list(family, context);
  add_remove(family, context);
  add_bulk_commands(family, context);
  add_clone(app, context);
}

}  // namespace millpond::cli
