#include "tools/cli/transfer.h"

#include "protocol/admin/uri.h"
#include "protocol/meta/catalog.h"
#include "protocol/meta/tenants.h"
#include "runtime/base/wording.h"
#include "tools/backup/client.h"
#include "tools/backup/copy.h"
#include "tools/cli/output.h"
#include "tools/cli/progress.h"
#include "tools/cli/rbd_import.h"
#include "tools/cli/staging.h"
#include "tools/cli/temporary.h"

namespace millpond::cli {
namespace {

namespace fs = std::filesystem;

using image::Image;
using image::Target;

Image image_of(const pb::Outcome& attached) {
  const std::string& name =
      attached.export_name().empty() ? attached.name() : attached.export_name();
  return image::nbd_export(attached.socket(), name, admin::kToolsReconnectFor);
}

// `check` is called once `from` is surely open, and as early as that is known.
void write_image(const std::string& activity, const Image& from, const fs::path& file,
                 const std::string& format, bool overwrite, const std::function<void()>& check) {
  const auto write = [&](const fs::path& to, Target target) {
    Progress progress;
    const auto show = shown_on(progress, activity);
    bool checked = false;
    image::convert(from, {.location = to, .format = format}, target, [&](double done) {
      if (done > 0 && !std::exchange(checked, true)) check();
      show(done);
    });
    if (!checked) check();
  };
  if (fs::is_block_file(file)) {
    const Target target = format == "raw" ? Target::kUsedDevice : Target::kNewFile;
    return write_durably(file, [&] { write(file, target); });
  }
  write_whole(file, overwrite, [&](const fs::path& to) { write(to, Target::kNewFile); });
}

void grow_to_source(Context& context, const Temporary& clone, const std::string& file,
                    const std::string& base, uint64_t size) {
  pb::ResizeRequest request;
  request.set_name(clone.name);
  request.set_size(size);
  const std::optional<pb::DiskInfo> made = find_disk(context, clone.name);
  if (made && made->size() > size) {
    throw Error(Code::kInvalid, "{} is smaller than {}, so it cannot be a clone of that", file,
                base);
  }
  context.call(admin::kResize, request);
}

void give_name(Context& context, const Temporary& staged, const std::string& name) {
  pb::DetachRequest detach;
  detach.add_names(staged.name);
  call_once_idle([&] { return context.call(admin::kDetach, detach, "Destaging"); });
  pb::RenameRequest rename;
  rename.set_name(staged.name);
  rename.set_new_name(name);
  rename.set_made_by(staged.intent);
  context.call(admin::kRename, rename);
}

}  // namespace

void import_disk(Context& context, const Transfer& transfer) {
  const Progress whole;
  meta::parse_full_name(transfer.name);
  // Only a stream of changes can go to a disk that exists, and to its snapshot.
  const bool may_be_changes = transfer.format.empty() && transfer.base.empty() &&
                              find_disk(context, transfer.name) &&
                              !snapshots_of(context, transfer.name).snapshots().empty();
  if (!may_be_changes) require_free_name(context, transfer.name);
  const Temporary staged = Temporary::for_import(transfer.name);
  const std::string host = local_host(context);
  const image::Source source = [&] {
    Progress progress;
    return image::Source(transfer.file, transfer.format, transfer.sha256, transfer.consent,
                         shown_on(progress, "Reading " + transfer.file));
  }();
  const std::optional<image::RbdDiff>& diff = source.rbd_diff();
  const RbdPlan plan = diff ? plan_rbd_import(context, transfer.name, transfer.base, *diff)
                            : RbdPlan{.base = transfer.base};
  if (!diff && may_be_changes) require_free_name(context, transfer.name);
  const auto create = [&] {
    create_staged(context, staged, plan.base, source.size());
    if (!plan.base.empty())
      grow_to_source(context, staged, transfer.file, plan.base, source.size());
  };
  uint64_t differing = 0;
  with_temporary(context, staged, create, [&] {
    fill(context, staged, host, [&](const pb::Outcome& attached) {
      Progress progress;
      const auto show = shown_on(progress, "Importing " + transfer.name);
      if (diff) {
        differing = apply_rbd_diff(context, plan, *diff, attached.uri(), show);
      } else if (plan.base.empty()) {
        source.copy_to(image_of(attached), show);
      } else {
        differing = backup::write_differences(source.server(), attached.uri(), source.size(), show);
      }
    });
    if (plan.adoption) return finish_rbd_import(context, plan, staged);
    give_name(context, staged, transfer.name);
  });
  if (!plan.base.empty())
    fmt::print(stderr, "{} differ from {}.\n", human_size(differing), plan.base);
  fmt::print(stderr, "Imported {}: 100% of {} ({}) in {:.1f} s.\n", transfer.name,
             human_size(source.size()), source.describe(), whole.elapsed_seconds());
}

void export_disk(Context& context, const Transfer& transfer) {
  const Progress whole;
  const meta::Path path = meta::parse_path(transfer.name);
  std::ostream* const pipe = transfer.file == kPipe ? &binary_output() : nullptr;
  const fs::path file = fs::weakly_canonical(fs::absolute(transfer.file));
  const std::string format = image::export_format(transfer.file, transfer.format);
  if (pipe == nullptr) {
    require_writable(file, transfer.overwrite);
  } else if (format != "raw") {
    throw Error(Code::kInvalid, "{} cannot be written in one pass: name a file, or export raw",
                format);
  }
  const std::string host = local_host(context);
  const auto write_from = [&](const std::string& snapshot) {
    const meta::Path read = meta::parse_path(snapshot);
    const pb::SnapshotInfo info = snapshot_info(context, read);
    const pb::Outcome attached = attach_as_tool(context, snapshot, host);
    Image image = image_of(attached);
    image.size = info.size();
    const std::string activity = "Exporting " + transfer.name;
    const auto check = [&] { require_same_snapshot(context, read, info.identity()); };
    const auto copy = [&] {
      if (pipe == nullptr) {
        // qemu-img would wait out a refusal as it does a restart.
        const backup::Client trial(attached.uri(), {});
        return write_image(activity, image, file, format, transfer.overwrite, check);
      }
      Progress progress;
      backup::stream(attached.uri(), image.size, *pipe, shown_on(progress, activity), check);
    };
    try {
      explain_refusal(check, copy);
    } catch (const Error& error) {
      // qemu-img drops the reason that the host gives with an error.
      if (!std::string_view(error.what()).contains("error while reading")) throw;
      throw Error(error.code(),
                  "{}. Unless this machine's host has stopped, no good copy of that data is left: "
                  "run `millpond check`",
                  error.what());
    }
  };
  if (path.snapshot.empty()) {
    // A disk is read through a snapshot, so that its guest may go on writing, on any host.
    const Temporary source(path.disk + "@exporting");
    pb::SnapshotRequest request;
    request.set_snapshot(source.name);
    with_temporary(
        context, source, [&] { context.call(admin::kCreateSnapshot, source.creating(request)); },
        [&] { write_from(source.name); });
  } else {
    process::defer_interrupts();
    write_from(transfer.name);
  }
  fmt::print(stderr, "Exported {}: 100% ({}) in {:.1f} s.\n", transfer.name, format,
             whole.elapsed_seconds());
}

}  // namespace millpond::cli
