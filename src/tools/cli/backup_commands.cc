// `disk export-diff` and `disk import-diff`.
#include <fstream>
#include <iostream>

#include "protocol/meta/tenants.h"
#include "runtime/base/wording.h"
#include "tools/backup/copy.h"
#include "tools/cli/commands.h"
#include "tools/cli/progress.h"
#include "tools/cli/staging.h"
#include "tools/cli/temporary.h"

namespace millpond::cli {
namespace {

namespace fs = std::filesystem;

struct BackupArguments {
  std::string name;
  std::string file;
  std::string base;
  bool overwrite = false;
};

// The snapshots of an export, by their full names. Only these are looked up, never a label's.
struct Exported {
  meta::Path snapshot;
  std::optional<meta::Path> base;
};

Exported exported_by(const Context& context, const BackupArguments& arguments) {
  const meta::Path path = meta::parse_path(context.scope.full(arguments.name));
  if (path.snapshot.empty()) {
    throw Error(Code::kInvalid, "a backup is of a snapshot: take one, and write {}@SNAPSHOT",
                path.disk);
  }
  if (arguments.base.empty()) return {path, std::nullopt};
  return {path, meta::parse_sibling(path, arguments.base)};
}

backup::Label label_of(Context& context, const Exported& exported, const std::string& name) {
  const pb::SnapshotInfo snapshot = snapshot_info(context, exported.snapshot);
  backup::Label label{.size = snapshot.size(),
                      .identity = snapshot.identity(),
                      .snapshot = exported.snapshot.snapshot,
                      .created = static_cast<uint32_t>(snapshot.created())};
  if (!exported.base) return label;
  const meta::Path& from = *exported.base;
  const pb::SnapshotInfo base = snapshot_info(context, from);
  // A backup names no tenant, so that any can import it.
  label.base = meta::local_name(meta::tenant_of(from.disk), from.disk) + "@" + from.snapshot;
  label.base_identity = base.identity();
  if (base.size() > snapshot.size()) {
    throw Error(Code::kInvalid, "{} is larger than {}: make a full backup, without --from",
                label.base, name);
  }
  return label;
}

void export_diff(Context& context, const BackupArguments& arguments) {
  const Exported exported = exported_by(context, arguments);
  const backup::Label label = label_of(context, exported, arguments.name);
  const std::string host = local_host(context);
  const auto attach = [&](const meta::Path& path) {
    return attach_as_tool(context, path.disk + "@" + path.snapshot, host);
  };
  const std::string uri = attach(exported.snapshot).uri();
  const std::string base = exported.base ? attach(*exported.base).export_name() : "";
  const auto check = [&] {
    require_same_snapshot(context, exported.snapshot, label.identity);
    if (exported.base) require_same_snapshot(context, *exported.base, label.base_identity);
  };
  uint64_t bytes = 0;
  const auto save = [&](std::ostream& out) {
    Progress progress;
    const auto shown = shown_on(progress, "Exporting " + arguments.name);
    explain_refusal(check, [&] { bytes = backup::save(uri, base, label, out, shown, check); });
  };
  const Progress whole;
  if (arguments.file == kPipe) {
    save(binary_output());
  } else {
    const fs::path file = fs::weakly_canonical(fs::absolute(arguments.file));
    if (fs::is_block_file(file)) throw Error(Code::kInvalid, "a backup goes to a file, or to -");
    require_writable(file, arguments.overwrite);
    process::defer_interrupts();
    write_whole(file, arguments.overwrite, [&](const fs::path& unfinished) {
      std::ofstream out(unfinished, std::ios::binary);
      save(out);
    });
  }
  fmt::print(stderr, "Exported {}{}: {} of data in {:.1f} s.\n", arguments.name,
             label.base.empty() ? "" : " since " + label.base, human_size(bytes),
             whole.elapsed_seconds());
}

// The DISK@SNAPSHOT with that identity, among those of the disk in `path`. Empty if there is none.
std::string find_by_identity(Context& context, const std::string& path, uint64_t identity) {
  if (path.empty()) return "";
  try {
    const std::string disk = meta::parse_path(path).disk;
    const pb::SnapshotList list = snapshots_of(context, disk);
    const auto found = std::ranges::find(list.snapshots(), identity, &pb::SnapshotInfo::identity);
    return found == list.snapshots().end() ? "" : disk + "@" + found->name();
  } catch (const Error& error) {
    if (error.code() != Code::kNotFound) throw;
    return "";
  }
}

struct ImportPlan {
  pb::AdoptRequest adoption;
  std::string base;  // the snapshot to lay the backup over, if it is not a full one
};

// `found` is the base, if a disk that has nothing to do with `name` has it.
Error lack_of_base(const std::string& name, const backup::Label& label, bool exists,
                   const std::string& found) {
  std::string advice = "Import the backups before this one first";
  if (!found.empty()) {
    advice += fmt::format(", or give a new name, which is then made a clone of {}", found);
  } else if (!exists) {
    advice += fmt::format(
        ". If that snapshot is here under another disk's name, run `millpond clone DISK@SNAP {}` "
        "first",
        name);
  }
  return {Code::kNotFound,
          "the backup holds the changes since {} (identity {:016x}), and {} has no copy of that "
          "snapshot. {}",
          label.base,
          label.base_identity,
          name,
          advice};
}

// Refuses what the last step would, before any data is moved.
ImportPlan plan_import(Context& context, const std::string& name, const backup::Label& label) {
  pb::AdoptRequest request;
  request.set_snapshot(name + "@" + label.snapshot);
  request.set_identity(label.identity);
  request.set_created(label.created);
  request.set_base_identity(label.base_identity);
  if (label.base_identity == 0) {
    require_free_name(context, name);
    return {request, ""};
  }
  const std::optional<pb::DiskInfo> disk = find_disk(context, name);
  for (const std::string& holder : {name, disk ? disk->parent() : ""}) {
    request.set_base(find_by_identity(context, holder, label.base_identity));
    if (request.base().empty()) continue;
    context.call(admin::kAdopt, request);
    return {request, request.base()};
  }
  const std::string base = find_by_identity(
      context, meta::full_name(meta::tenant_of(context.scope.full(name)), label.base),
      label.base_identity);
  if (!disk && !base.empty()) return {request, base};
  throw lack_of_base(name, label, disk.has_value(), base);
}

void import_diff(Context& context, const BackupArguments& arguments) {
  const Progress whole;
  meta::parse_full_name(arguments.name);
  std::ifstream file;
  if (arguments.file != kPipe) {
    file.open(arguments.file, std::ios::binary);
    if (!file) {
      throw Error(Code::kNotFound, "cannot open {}: {}", arguments.file,
                  std::generic_category().message(errno));
    }
  }
  backup::Reader reader(file.is_open() ? file : std::cin);
  const backup::Label& label = reader.label();
  if (const std::string had = find_by_identity(context, arguments.name, label.identity);
      !had.empty()) {
    // The answer must not vouch for a damaged file.
    while (reader.next()) {
    }
    return fmt::print(stderr, "{} is that snapshot already: nothing was imported.\n", had);
  }
  auto [plan, base] = plan_import(context, arguments.name, label);
  const Temporary staged = Temporary::for_import(arguments.name);
  plan.set_staged(staged.name);
  plan.set_made_by(staged.intent);
  const std::string host = local_host(context);

  uint64_t bytes = 0;
  const auto apply = [&](const pb::Outcome& attached) {
    pb::ResizeRequest resize;
    resize.set_name(staged.name);
    resize.set_size(label.size);
    context.call(admin::kResize, resize);
    Progress progress;
    bytes =
        backup::apply(reader, attached.uri(), shown_on(progress, "Importing " + plan.snapshot()));
  };
  const auto create = [&] { create_staged(context, staged, base, label.size); };
  with_temporary(context, staged, create, [&] {
    // The manager compares the base only with a disk that exists.
    if (!base.empty() && plan.base().empty()) {
      require_same_snapshot(context, meta::parse_path(base), label.base_identity);
    }
    fill(context, staged, host, apply);
    context.call(admin::kAdopt, plan, "Destaging");
  });
  fmt::print(stderr, "Imported {}: {} of data in {:.1f} s.\n", plan.snapshot(), human_size(bytes),
             whole.elapsed_seconds());
}

}  // namespace

void add_backup_commands(CLI::App& family, Context& context) {
  auto& arguments = context.make<BackupArguments>();
  CLI::App& out = add_command(
      family, "export-diff", "Back up a snapshot: whole, or what has changed since another",
      {"disk export-diff alice@mon mon.diff", "disk export-diff alice@tue tue.diff --from mon"});
  add_operand(out, "NAME@SNAP", arguments.name, "The snapshot");
  add_operand(out, "FILE", arguments.file, "The backup, or - for standard output");
  out.add_option("--from", arguments.base, "The base: a snapshot of the same disk, or DISK@SNAP")
      ->type_name("SNAP");
  out.add_flag("--force", arguments.overwrite, "Replace FILE");
  out.callback([&] { export_diff(context, arguments); });

  CLI::App& in =
      add_command(family, "import-diff", "Bring a disk to the snapshot in a backup, all or nothing",
                  {"disk import-diff alice mon.diff"});
  add_operand(in, "NAME", arguments.name, "A new disk, or one that is at the backup's base");
  add_operand(in, "FILE", arguments.file, "The backup, or - for standard input");
  in.callback([&] { import_diff(context, arguments); });
}

}  // namespace millpond::cli
