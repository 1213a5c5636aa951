// `snapshot create-each` and `snapshot rm-each`.
#include "protocol/admin/bulk.h"
#include "runtime/base/wording.h"
#include "tools/cli/commands.h"
#include "tools/cli/disk_report.h"

namespace millpond::cli {
namespace {

pb::EachDiskRequest& add_disk_choice(CLI::App& command, Context& context,
                                     std::vector<std::string>& names) {
  auto& request = context.make<pb::EachDiskRequest>();
  pb::DiskChoice& disks = *request.mutable_disks();
  add_operand(command, "SNAP", *request.mutable_snapshot(), "The snapshots' name");
  CLI::Option* by_name = command.add_option("NAME", names, "The disks");
  CLI::Option* by_prefix =
      command.add_option("--prefix", *disks.mutable_prefix(), "The disks whose names start so")
          ->type_name("TEXT")
          ->excludes(by_name);
  command.add_flag_callback(
             "--all", [&disks] { disks.set_all(true); }, "Every disk")
      ->excludes(by_name, by_prefix);
  add_json(command, context);
  return request;
}

void call_for_each_disk(Context& context, rpc::Method<pb::EachDiskRequest, pb::Outcomes> method,
                        pb::EachDiskRequest request, const std::vector<std::string>& names) {
  pb::DiskChoice& disks = *request.mutable_disks();
  if (names.empty() && disks.prefix().empty() && !disks.all()) {
    throw CLI::RequiredError("NAME, --prefix or --all");
  }
  disks.mutable_names()->Assign(names.begin(), names.end());
  const bool takes = method.id == admin::kSnapshotEach.id;
  const pb::Outcomes outcomes =
      context.call(method, request, takes ? "Taking snapshots" : "Removing snapshots");
  pb::Outcomes shown = outcomes;
  int done = 0;
  int skipped = 0;
  for (pb::Outcome& outcome : *shown.mutable_outcomes()) {
    if (outcome.code() != 0) continue;
    ++(takes && !outcome.warning().empty() ? skipped : done);
    if (takes) outcome.clear_warning();
  }
  context.report_failures(shown);
  if (context.json) return print_outcomes(outcomes, true);
  fmt::print("{} {}{}.\n", takes ? "Took" : "Removed", count_text(done, "snapshot"),
             skipped == 0 ? "" : fmt::format("; {} had one already", count_text(skipped, "disk")));
}

}  // namespace

void add_bulk_commands(CLI::App& family, Context& context) {
  auto& names = context.make<std::vector<std::string>>();
  CLI::App& create = add_command(
      family, "create-each", "Take a snapshot of each of many disks, each at its own instant",
      {"snapshot create-each monday --all", "snapshot create-each monday --prefix desk-"});
  pb::EachDiskRequest& creation = add_disk_choice(create, context, names);
  create.add_flag_callback(
      "--skip-existing", [&creation] { creation.set_skip_existing(true); },
      "A disk that has a snapshot of that name is no failure");
  create.callback([&] { call_for_each_disk(context, admin::kSnapshotEach, creation, names); });

  CLI::App& remove =
      add_command(family, "rm-each", "Remove the snapshot of one name from each disk that has it",
                  {"snapshot rm-each monday --all"});
  pb::EachDiskRequest& removal = add_disk_choice(remove, context, names);
  add_force(remove, removal, "Remove those that are in use, and cut off their readers");
  remove.callback([&] { call_for_each_disk(context, admin::kRemoveFromEach, removal, names); });
}

}  // namespace millpond::cli
