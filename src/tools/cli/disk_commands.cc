#include <absl/strings/ascii.h>

#include "protocol/admin/receiving.h"
#include "runtime/io/task_group.h"
#include "tools/cli/commands.h"
#include "tools/cli/disk_report.h"
#include "tools/cli/flatten_command.h"
#include "tools/cli/labels.h"
#include "tools/cli/map_commands.h"
#include "tools/cli/transfer.h"
#include "tools/cli/vm_arguments.h"
#include "tools/libvirt/hook.h"

namespace millpond::cli {
namespace {

using Names = std::vector<std::string>;

template <class Request>
pb::Outcomes call_for_each(Context& context, rpc::Method<Request, pb::Outcomes> method,
                           Request request, const Names& names, const std::string& activity) {
  request.mutable_names()->Assign(names.begin(), names.end());
  pb::Outcomes outcomes = context.call(method, request, activity);
  context.report_failures(outcomes);
  return outcomes;
}

// For a command whose only result is what became of each name.
template <class Request>
void change_each(Context& context, rpc::Method<Request, pb::Outcomes> method, Request request,
                 const Names& names, const std::string& activity) {
  print_outcomes(call_for_each(context, method, std::move(request), names, activity), context.json);
}

template <class Request>
void add_sized(CLI::App& command, Context& context, rpc::Method<Request, pb::AdminDone> method) {
  auto& request = context.make<Request>();
  auto& size = context.make<uint64_t>();
  add_operand(command, "NAME", *request.mutable_name(), "The disk");
  add_size(command, "-s,--size", size, "In bytes, or with K, M, G or T; rounded up to 512 bytes")
      ->required();
  constexpr bool kCreates = std::same_as<Request, pb::CreateDiskRequest>;
  if constexpr (kCreates) add_labels(command, *request.mutable_labels());
  command.callback([&, method] {
    if constexpr (kCreates) check_labels(context, request.labels());
    request.set_size(round_up(size, kSectorBytes));
    context.call(method, request);
  });
}

void add_transfers(CLI::App& family, Context& context) {
  auto& transfer = context.make<Transfer>();
  const auto add_format = [&](CLI::App& command, const std::string& help) {
    command.add_option("--format", transfer.format, help)
        ->check(CLI::IsMember(image::formats()))
        ->type_name("FORMAT");
  };

  CLI::App& in = add_command(family, "import", "Make a disk from an image file or a block device",
                             {"disk import golden debian.qcow2", "disk import old /dev/vg/vm1"});
  add_operand(in, "NAME", transfer.name, "The new disk, or the one that an rbd diff continues");
  add_operand(in, "FILE", transfer.file, "The image, or - for standard input");
  add_format(in, "By default the one that FILE's ending names, or else its contents");
  in.add_option("--sha256", transfer.sha256, "Refuse FILE unless it has this checksum")
      ->check([](const std::string& text) {
        const bool is_one = text.size() == 64 && std::ranges::all_of(text, absl::ascii_isxdigit);
        return is_one ? "" : "expected 64 hexadecimal digits, as sha256sum prints";
      })
      ->type_name("HEX");
  in.add_option("--with", transfer.consent.files, "A backing file or other part of the image")
      ->type_name("FILE")
      ->allow_extra_args(false);
  in.add_option("--base", transfer.base,
                "Make it a clone of this snapshot, and store only what differs")
      ->type_name("NAME@SNAP");
  in.add_flag("--trust", transfer.consent.any_file,
              "Follow the image to the files that it refers to, wherever they are");
  in.callback([&] { import_disk(context, transfer); });

  CLI::App& out = add_command(
      family, "export", "Write a disk, as of one instant, or a snapshot to an image file",
      {"disk export golden@v1 golden.qcow2", "disk export alice alice.img"});
  add_operand(out, "NAME[@SNAP]", transfer.name, "The disk or snapshot");
  add_operand(out, "FILE", transfer.file, "The image, or - for raw on standard output");
  add_format(out, "By default the one that FILE's ending names, or else raw");
  out.add_flag("--force", transfer.overwrite, "Replace FILE, or write over a block device");
  out.callback([&] { export_disk(context, transfer); });
}

void add_listings(CLI::App& family, Context& context) {
  auto& list = context.make<pb::ListDisksRequest>();
  CLI::App& ls = add_command(family, "ls", "List disks", {"disk ls", "disk ls desk- --json"});
  ls.alias("list")
      ->add_option("PREFIX", *list.mutable_prefix(), "Only names that start so")
      ->type_name("");
  ls.add_flag_callback(
      "--all-tenants", [&list] { list.set_tenant(std::string(kAllTenants)); },
      "Those of every tenant, as TENANT:NAME");
  add_selector(ls, *list.mutable_selector());
  add_json(ls, context);
  ls.callback([&] {
    check_labels(context, list.selector());
    print_disks(context.call(admin::kListDisks, list), context.json);
  });

  auto& one = context.make<pb::DiskInfoRequest>();
  one.set_freed(true);
  CLI::App& info = add_command(family, "info", "Describe a disk", {"disk info alice"});
  add_operand(info, "NAME", *one.mutable_name(), "The disk");
  add_json(info, context);
  info.callback([&] { print_disk(context.call(admin::kDiskInfo, one), context.json); });
}

struct AttachArguments {
  Names names;
  pb::AttachRequest request;
  bool qemu = false;
  bool libvirt = false;
  std::string vm;
  bool is_new_drive = false;
  bool is_tuned = false;
};

// By disks' full names. A disk keeps its first id through renames and resets, and at other sites.
using Serials = std::map<std::string, std::string>;

std::optional<Serials> serials_if(bool is_tuned, Context& context, const Names& names) {
  if (!is_tuned) return std::nullopt;
  pb::HeldDisksRequest request;
  for (const std::string& name : names) {
    if (!name.contains('@')) request.add_names(name);
  }
  const pb::HeldDisks held = context.call(admin::kHeldDisks, request);
  Serials serials;
  for (const pb::HeldDisk& disk : held.disks()) {
    serials[context.scope.full(disk.name())] = fmt::format("{:016x}", disk.first_id());
  }
  return serials;
}

CLI::Option* add_tuned(CLI::App& command, bool& is_tuned) {
  return command.add_flag("--tuned", is_tuned,
                          "For a new VM, and for all its life: show it 4 KiB blocks and a serial");
}

// How to reach each disk. Only tuned devices have `serials`.
void print_directions(const Context& context, const pb::Outcomes& outcomes, bool qemu, bool libvirt,
                      Start start, std::optional<Serials> serials) {
  Json json = Json::array();
  size_t index = 0;
  // QEMU would start with the others, since `$(...)` loses the status.
  if (qemu && !context.json && std::ranges::any_of(outcomes.outcomes(), &pb::Outcome::code)) return;
  for (const pb::Outcome& outcome : outcomes.outcomes()) {
    if (outcome.code() != 0 || outcome.uri().empty()) continue;
    const std::string name = context.scope.full(outcome.name());
    const Attachment disk{.name = outcome.export_name().empty() ? name : outcome.export_name(),
                          .socket = outcome.socket(),
                          .is_tuned = serials.has_value(),
                          .serial = serials ? (*serials)[name] : ""};
    Json& entry = json.emplace_back(Json{{"name", outcome.name()},
                                         {"export", disk.name},
                                         {"host", outcome.host()},
                                         {"socket", disk.socket},
                                         {"uri", outcome.uri()}});
    std::string text = outcome.uri();
    if (qemu) entry["qemu"] = text = qemu_arguments(disk, index++, start);
    if (libvirt) entry["libvirt"] = text = libvirt_xml(disk, index++);
    if (!context.json) fmt::print("{}\n", text);
  }
  if (context.json) print_json(json);
}

void attach(Context& context, AttachArguments& arguments) {
  pb::AttachRequest& request = arguments.request;
  // A unix socket is of use only on its own machine.
  const config::Config& config = context.config();
  if (request.host().empty() &&
      std::ranges::count(config.hosts, config.machine, &host::Options::name) != 0) {
    request.set_host(config.machine);
    request.set_any_host(true);
  }
  if (arguments.is_tuned && !arguments.qemu && !arguments.libvirt) {
    throw CLI::RequiresError("--tuned", "--qemu or --libvirt");
  }
  const auto serials = serials_if(arguments.is_tuned, context, arguments.names);
  if (!arguments.vm.empty()) libvirt::require_running(arguments.vm);
  if (arguments.qemu || arguments.libvirt) request.set_kind(pb::Attachment::VM);
  request.set_for_libvirt(arguments.libvirt);
  const pb::Outcomes outcomes =
      call_for_each(context, admin::kAttach, request, arguments.names, "Attaching");
  for (const pb::Outcome& outcome : outcomes.outcomes()) {
    if (arguments.vm.empty() || outcome.code() != 0) continue;
    libvirt::attach_to_running(config, arguments.vm,
                               {.name = context.scope.full(outcome.name()),
                                .socket = outcome.socket(),
                                .outlasts_restart = arguments.is_new_drive || libvirt_can_wait()});
  }
  print_directions(context, outcomes, arguments.qemu, arguments.libvirt, Start::kNew, serials);
}

void add_attach(CLI::App& family, Context& context) {
  auto& arguments = context.make<AttachArguments>();
  CLI::App& command = add_command(
      family, "attach", "Let one client use disks on a host, and print how it reaches each",
      {"disk attach alice", "disk attach alice --host host1 --force",
       "disk attach alice --libvirt"});
  add_operands(command, "NAME", arguments.names, "The disks, or NAME@SNAP to read a snapshot");
  command
      .add_option(
          "--host", *arguments.request.mutable_host(),
          "By default the one named as this machine is; else the disk's owner, or the least loaded")
      ->type_name("HOST");
  add_force(command, arguments.request, "Take a disk that is in use, and cut off its client");
  CLI::Option* token = command.add_flag_callback(
      "--token", [&arguments] { arguments.request.set_token(true); },
      "For a client that is remote, behind a proxy, or hidden from the host");
  CLI::Option* qemu = command.add_flag("--qemu", arguments.qemu,
                                       "For a VM: print QEMU's arguments, not the NBD URI");
  CLI::Option* libvirt =
      command.add_flag("--libvirt", arguments.libvirt, "Print libvirt's XML, not the NBD URI")
          ->excludes(qemu);
  command
      .add_flag_callback(
          "--multi-conn", [&arguments] { arguments.request.set_many_connections(true); },
          "For a tool that makes several connections at once, and is behind no proxy")
      ->excludes(token, qemu, libvirt);
  CLI::Option* vm =
      command
          .add_option("--vm", arguments.vm, "The running VM, on this machine, that is to plug them")
          ->type_name("VM")
          ->needs(libvirt)
          ->excludes(token);
  command.add_flag("--new-drive", arguments.is_new_drive, "It is not for `virsh blockcopy`")
      ->needs(vm);
  add_tuned(command, arguments.is_tuned);
  add_json(command, context);
  command.callback([&] { attach(context, arguments); });
}

void add_migrate(CLI::App& family, Context& context) {
  auto& names = context.make<Names>();
  auto& request = context.make<pb::MigrateRequest>();
  CLI::App& command =
      add_command(family, "migrate", "Let a running VM's disks follow it to another host",
                  {"disk migrate alice --to host1 --qemu", "disk migrate alice --cancel"});
  add_operands(command, "NAME", names, "The disks");
  CLI::Option* to =
      command.add_option("--to", *request.mutable_host(),
                         "The client that is given what this prints may read them, and takes each "
                         "by writing to it");
  auto& cancel = context.make<bool>();
  command.add_flag("--cancel", cancel, "Call the move off")->excludes(to->type_name("HOST"));
  command
      .add_flag_callback(
          "--token", [&request] { request.set_token(true); },
          "For a destination that is remote or behind a proxy; the default if the source is")
      ->needs(to);
  auto& qemu = context.make<bool>();
  CLI::Option* for_qemu =
      command.add_flag("--qemu", qemu, "Print QEMU's arguments, not the NBD URI")->needs(to);
  auto& is_tuned = context.make<bool>();
  add_tuned(command, is_tuned)->needs(for_qemu);
  add_json(command, context);
  command.callback([&] {
    if (request.host().empty() && !cancel) throw CLI::RequiredError("--to or --cancel");
    const auto serials = serials_if(is_tuned, context, names);
    const pb::Outcomes outcomes =
        call_for_each(context, admin::kMigrate, request, names, "Waiting for the cluster");
    if (cancel) return print_outcomes(outcomes, context.json);
    print_directions(context, outcomes, qemu, false, Start::kIncoming, serials);
  });
}

void add_disconnect(CLI::App& family, Context& context) {
  auto& names = context.make<Names>();
  CLI::App& command = add_command(family, "disconnect",
                                  "Close disks' connections, and let their clients make new ones",
                                  {"disk disconnect alice"});
  add_operands(command, "NAME", names, "The disks");
  add_json(command, context);
  command.callback([&] { change_each(context, admin::kDisconnect, {}, names, "Disconnecting"); });
}

void add_detach_and_remove(CLI::App& family, Context& context) {
  auto& names = context.make<Names>();
  auto& request = context.make<pb::DetachRequest>();
  CLI::App& detach = add_command(
      family, "detach", "Move disks' logged writes to the pool, and release them from their hosts",
      {"disk detach alice bob"});
  add_operands(detach, "NAME", names, "The disks");
  add_force(detach, request, "Cut off their clients");
  add_json(detach, context);
  detach.callback([&] { change_each(context, admin::kDetach, request, names, "Destaging"); });

  CLI::App& remove = add_command(family, "rm", "Remove disks that have no client and no snapshot",
                                 {"disk rm alice bob"});
  add_operands(*remove.alias("remove"), "NAME", names, "The disks");
  add_json(remove, context);
  auto& removal = context.make<pb::RemoveRequest>();
  remove.add_flag_callback(
      "--purge", [&removal] { removal.set_skip_trash(true); }, "Keep nothing in the trash");
  remove.callback([&] { change_each(context, admin::kRemoveDisks, removal, names, "Removing"); });
}

void add_rename(CLI::App& family, Context& context) {
  auto& request = context.make<pb::RenameRequest>();
  CLI::App& command =
      add_command(family, "rename", "Give a disk another name", {"disk rename desk-0001 alice"});
  add_operand(*command.alias("mv"), "OLD", *request.mutable_name(), "The disk");
  add_operand(command, "NEW", *request.mutable_new_name(), "Its new name");
  command.callback([&] { context.call(admin::kRename, request); });
}

void add_restores(CLI::App& family, Context& context) {
  auto& to = context.make<pb::SnapshotRequest>();
  CLI::App& rollback =
      add_command(family, "rollback", "Return a disk that has no client to one of its snapshots",
                  {"disk rollback alice@monday"});
  add_operand(rollback, "NAME@SNAP", *to.mutable_snapshot(), "The snapshot");
  rollback.callback([&] { context.call(admin::kRollback, to, "Rolling back"); });

  auto& names = context.make<Names>();
  auto& request = context.make<pb::ResetRequest>();
  CLI::App& reset = add_command(
      family, "reset",
      "Return clones to their image, or give them another, discarding their writes",
      {"disk reset desk-0001 desk-0002", "disk reset desk-{0001..2000} --to golden@v2"});
  add_operands(reset, "NAME", names, "The disks");
  reset
      .add_option("--to", *request.mutable_snapshot(),
                  "By default the snapshot that each was cloned from")
      ->check([](const std::string& to) { return to.empty() ? "it names no snapshot" : ""; })
      ->type_name("NAME@SNAP");
  add_force(reset, request,
            "Even if that cuts off a client, wipes a disk that is no clone, or shrinks one");
  add_json(reset, context);
  reset.callback([&] { change_each(context, admin::kReset, request, names, "Resetting"); });
}

// Thousands of names must not each wait out the same outage.
Task<> limit_one(admin::Client& client, pb::LimitsRequest request, NamedLimits& disk,
                 std::optional<Error>& outage) {
  disk.limits =
      outage ? std::unexpected(*outage) : co_await attempt(client.call(admin::kSetLimits, request));
  if (!disk.limits && disk.limits.error().code() == Code::kUnavailable)
    outage = disk.limits.error();
}

Task<> limit_all(rpc::Network& network, Context& context, pb::LimitsRequest request,
                 std::vector<NamedLimits>& disks) {
  constexpr size_t kAtOnce = 128;
  admin::Client client(network, context.config().manager_addresses, context.patience);
  std::optional<Error> outage;
  std::vector<Task<>> calls;
  calls.reserve(disks.size());
  for (NamedLimits& disk : disks) {
    request.set_name(context.scope.full(disk.name));
    calls.push_back(limit_one(client, request, disk, outage));
  }
  co_await run_all(network.env(), std::move(calls), kAtOnce);
}

void add_limit(CLI::App& family, Context& context) {
  auto& request = context.make<pb::LimitsRequest>();
  auto& weight = context.make<std::optional<int>>();
  auto& iops = context.make<std::optional<int>>();
  auto& bandwidth = context.make<std::optional<uint64_t>>();
  CLI::App& command =
      add_command(family, "limit", "Show or change disks' weights and limits, even while they run",
                  {"disk limit alice --iops 500 --bandwidth 50M", "disk limit alice bob --iops 0"});
  auto& names = context.make<Names>();
  add_operands(*command.alias("limits"), "NAME", names, "The disks");
  add_count(command, "--weight", weight, 1, 1000,
            "Its share under overload, where other disks have 1");
  add_count(command, "--iops", iops, 0, INT32_MAX, "The most requests a second; 0 for no limit");
  add_size(command, "--bandwidth", bandwidth, "The most bytes a second; 0 for no limit")
      ->type_name("RATE");
  add_json(command, context);
  command.callback([&] {
    if (weight) request.set_weight(*weight);
    if (iops) request.set_operations_per_second(*iops);
    if (bandwidth) request.set_bytes_per_second(*bandwidth);
    std::vector<NamedLimits> disks;
    disks.reserve(names.size());
    for (const std::string& name : names) disks.push_back({.name = name});
    context.run([&](rpc::Network& network) { return limit_all(network, context, request, disks); });
    for (const NamedLimits& disk : disks) {
      if (disk.limits && (weight || iops || bandwidth)) context.note_effect();
      if (!disk.limits) context.report_failure(disk.name, disk.limits.error().what());
    }
    print_limits(disks, context.json);
  });
}

void add_accept_loss(CLI::App& family, Context& context) {
  auto& request = context.make<pb::AcceptLossRequest>();
  CLI::App& command =
      add_command(family, "accept-loss",
                  "Let a disk serve again without the writes that were lost with its nodes",
                  {"disk accept-loss alice"});
  add_operand(
      command, "NAME", *request.mutable_name(),
      "A disk that `status` reports as down, as lacking a write or as waiting for removed nodes");
  command.callback([&] {
    const pb::AcceptLossReply reply = context.call(admin::kAcceptLoss, request);
    if (reply.loss().empty()) return;
    fmt::print(stderr, "Disk {} goes on, although {}.\n", request.name(), reply.loss());
  });
}

}  // namespace

void add_disk_commands(CLI::App& app, Context& context) {
  CLI::App& family = add_family(app, "disk", "Make, attach, change and remove disks");
  add_sized(
      add_command(family, "create", "Make a thin disk of zeros", {"disk create alice --size 40G"}),
      context, admin::kCreateDisk);
  add_transfers(family, context);
  add_backup_commands(family, context);
  add_listings(family, context);
  add_attach(family, context);
  add_map_commands(family, context);
  add_migrate(family, context);
  add_disconnect(family, context);
  add_detach_and_remove(family, context);
  add_sized(add_command(family, "resize", "Grow a disk; a client sees it when it next connects",
                        {"disk resize alice --size 80G"}),
            context, admin::kResize);
  add_rename(family, context);
  add_restores(family, context);
  add_flatten_command(family, context);
  add_limit(family, context);
  add_label_command(family, context);
  add_accept_loss(family, context);
}

}  // namespace millpond::cli
