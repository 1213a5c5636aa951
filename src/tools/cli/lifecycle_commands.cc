#include "tools/cli/lifecycle_commands.h"

#include <absl/time/time.h>
#include <fmt/format.h>

#include <charconv>

#include "protocol/admin/lifecycle_methods.h"
#include "runtime/base/outcome.h"
#include "tools/cli/disk_report.h"

namespace millpond::cli {
namespace {

// Makes `command` one that sends `request` for its operands.
template <class Request>
void act_on_names(CLI::App& command, Context& context, rpc::Method<Request, pb::Outcomes> method,
                  Request& request, bool are_snapshots = false) {
  auto& names = context.make<std::vector<std::string>>();
  add_operands(command, are_snapshots ? "NAME@SNAP" : "NAME", names,
               are_snapshots ? "The snapshots" : "The disks");
  add_json(command, context);
  command.callback([&, method, are_snapshots] {
    for (const std::string& name : names) {
      if (name.contains('@') != are_snapshots) {
        throw Error(Code::kInvalid, "{} is not the name of a {}", name,
                    are_snapshots ? "snapshot, such as golden@v1" : "disk");
      }
      request.add_names(name);
    }
    const pb::Outcomes outcomes = context.call(method, request);
    context.report_failures(outcomes);
    print_outcomes(outcomes, context.json);
  });
}

void add_protection(CLI::App& family, Context& context, const std::string& example,
                    const std::string& summary) {
  for (const std::string verb : {"protect", "unprotect"}) {
    auto& request = context.make<pb::ProtectRequest>();
    request.set_is_protected(verb == "protect");
    CLI::App& command =
        add_command(family, verb, request.is_protected() ? summary : "Undo `protect`",
                    {fmt::format("{} {} {}", family.get_name(), verb, example)});
    act_on_names(command, context, admin::kProtect, request, example.contains('@'));
  }
}

void add_on_stop(CLI::App& family, Context& context) {
  auto& request = context.make<pb::OnStopRequest>();
  CLI::App& command = add_command(
      family, "on-stop", "Have clones reset, or given a new image, when their VMs stop",
      {"disk on-stop desk-{0001..2000} --reset", "disk on-stop desk-{0001..2000} --to golden@v2"});
  CLI::Option* reset = command.add_flag_callback(
      "--reset", [&request] { request.set_reset(true); }, "Discard their writes at every stop");
  CLI::Option* to = command.add_option_function<std::string>(
      "--to", [&request](const std::string& image) { request.set_next_image(image); },
      "Reset them to this snapshot at their next stop");
  to->check([](const std::string& image) { return image.empty() ? "it is empty" : ""; });
  const auto keep = [&request] {
    request.set_reset(false);
    request.set_next_image("");
  };
  command.add_flag_callback("--keep", keep, "Do neither")
      ->excludes(reset, to->type_name("NAME@SNAP"));
  command.parse_complete_callback([&request] {
    if (request.ByteSizeLong() == 0) throw CLI::RequiredError("--reset, --to or --keep");
  });
  act_on_names(command, context, admin::kSetOnStop, request);

  act_on_names(
      add_command(family, "stopped",
                  "Say that disks' VM has stopped, and was not saved; libvirt needs no telling",
                  {"disk stopped desk-0001"}),
      context, admin::kVmStopped, context.make<pb::VmStoppedRequest>());
}

void show_trash(Context& context) {
  const pb::TrashList list = context.call(admin::kListTrash, pb::ListTrashRequest());
  Json json = Json::array();
  Table table({"NAME", ">SIZE", "REMOVED", "KEPT UNTIL", "ID"});
  for (const pb::TrashedDisk& disk : list.disks()) {
    const std::string id = fmt::format("{:016x}", disk.id());
    json.push_back({{"name", disk.name()},
                    {"id", id},
                    {"size", disk.size()},
                    {"removed", disk.removed()},
                    {"expires", disk.expires()}});
    table.add({disk.name(), human_size(disk.size()), date_text(disk.removed()),
               date_text(disk.expires()), id});
  }
  context.json ? print_json(json) : table.print();
}

pb::TrashRequest& add_trash_change(CLI::App& command, Context& context,
                                   rpc::Method<pb::TrashRequest, pb::AdminDone> method,
                                   const std::string& otherwise) {
  auto& request = context.make<pb::TrashRequest>();
  add_operand(command, "NAME", *request.mutable_name(), "The name that the disk had");
  const auto take_id = [&request](const std::string& text) {
    uint64_t id = 0;
    std::from_chars(text.data(), text.data() + text.size(), id, 16);
    if (id == 0 || text != fmt::format("{:016x}", id)) {
      throw CLI::ValidationError("--id", "expected an id as `trash ls` prints it");
    }
    request.set_id(id);
  };
  command
      .add_option_function<std::string>("--id", take_id,
                                        "Which of those of that name; by default " + otherwise)
      ->type_name("ID");
  command.callback([&, method] { context.call(method, request); });
  return request;
}

void add_trash_time(CLI::App& family, Context& context) {
  auto& time = context.make<std::optional<Duration>>();
  CLI::App& command = add_command(family, "keep", "Show or set for how long removed disks are kept",
                                  {"trash keep 7d", "trash keep 0"});
  add_duration(command, "TIME", time, "For disks that are removed from now on; 0 keeps none");
  add_json(command, context);
  command.callback([&] {
    pb::TrashTimeRequest request;
    if (time) {
      request.set_keep_seconds(std::chrono::ceil<std::chrono::seconds>(*time).count());
      context.call(admin::kSetTrashTime, request);
      context.note_effect();
    } else {
      request.set_keep_seconds(
          context.call(admin::kListTrash, pb::ListTrashRequest()).keep_seconds());
    }
    if (context.json) return print_json({{"keep_seconds", request.keep_seconds()}});
    if (!time) fmt::print("{}\n", absl::FormatDuration(absl::Seconds(request.keep_seconds())));
  });
}

void add_trash_commands(CLI::App& app, Context& context) {
  CLI::App& family = add_family(app, "trash", "Keep removed disks for a time, and bring them back");
  add_trash_time(family, context);
  CLI::App& list = add_command(family, "ls", "List the disks in the trash", {"trash ls"});
  add_json(*list.alias("list"), context);
  list.callback([&] { show_trash(context); });

  CLI::App& restore = add_command(family, "restore", "Bring a removed disk back",
                                  {"trash restore alice", "trash restore alice --as alice-old"});
  pb::TrashRequest& request =
      add_trash_change(restore, context, admin::kRestoreFromTrash, "the last to be removed");
  restore.add_option("--as", *request.mutable_new_name(), "Under another name")->type_name("NEW");
  add_trash_change(add_command(family, "purge", "Remove a disk for good", {"trash purge alice"}),
                   context, admin::kPurgeFromTrash, "all");
}

}  // namespace

void add_lifecycle_commands(CLI::App& app, Context& context) {
  CLI::App& disk = *app.get_subcommand("disk");
  add_protection(disk, context, "alice", "Keep disks from being removed, reset or rolled back");
  add_protection(*app.get_subcommand("snapshot"), context, "golden@v1",
                 "Keep snapshots from being removed");
  add_on_stop(disk, context);
  add_trash_commands(app, context);
}

void erase_tenant(Context& context, const std::string& name) {
  pb::EraseTenantRequest request;
  request.set_name(name);
  const pb::ErasureReport report = context.call(admin::kEraseTenant, request, "Erasing");
  context.note_effect();
  const std::vector outstanding(report.outstanding().begin(), report.outstanding().end());
  if (context.json) {
    print_json({{"name", name},
                {"erased", or_null(static_cast<uint64_t>(report.completed()))},
                {"outstanding", outstanding}});
  }
  if (!outstanding.empty()) {
    throw left_open(Error(Code::kUnavailable,
                          "tenant {} is removed, but these may still have its key: {}. Each loses "
                          "it when it is back, and `millpond status` warns until then",
                          name, fmt::join(outstanding, ", ")));
  }
  fmt::print(stderr,
             "Nothing in the cluster has the key of {} any more. Copies of nodes' drives, and "
             "drives that have left,\ngive it to whoever has the master key: destroy those.\n",
             name);
}

}  // namespace millpond::cli
