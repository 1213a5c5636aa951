#include "cli/transfer.h"

#include <absl/cleanup/cleanup.h>

#include "base/wording.h"
#include "cli/output.h"
#include "cli/progress.h"
#include "cli/staging.h"
#include "cli/vm_arguments.h"
#include "meta/catalog.h"

namespace millpond::cli {
namespace {

namespace fs = std::filesystem;

void copy(std::string_view activity, const Image& from, const Image& to, Target target) {
  Progress progress;
  convert_image(from, to, target, [&](double done) {
    throw_if_interrupted();
    progress.show(fmt::format("{}: {:.0f}%", activity, 100 * done));
  });
}

void write_image(std::string_view activity, const Image& from, const fs::path& file,
                 const std::string& format) {
  if (fs::is_block_file(file)) {
    return write_durably(file, [&] {
      copy(activity, from, {.location = file, .format = format},
           format == "raw" ? Target::kUsedDevice : Target::kNewFile);
    });
  }
  write_whole(file, [&](const fs::path& unfinished) {
    copy(activity, from, {.location = unfinished, .format = format}, Target::kNewFile);
  });
}

}  // namespace

void import_disk(Context& context, const Transfer& transfer) {
  const Progress whole;
  const Image image = inspect_image(transfer.file, transfer.format, transfer.trust);
  if (image.size == 0) throw Error(Code::kInvalid, "{} is empty", transfer.file);
  require_free_name(context, transfer.name);
  const Attachment unfinished{.name = temporary_name("importing"), .socket = local_socket(context)};

  defer_interrupts();
  pb::CreateDiskRequest create;
  create.set_name(unfinished.name);
  create.set_size(image.size);
  context.call(admin::kCreateDisk, create);
  absl::Cleanup undo = [&] { discard(context, unfinished.name); };

  copy("Importing " + transfer.name, image, {.location = nbd_uri(unfinished), .format = "raw"},
       Target::kZeroedDisk);
  pb::DetachRequest detach;
  detach.add_names(unfinished.name);
  call_once_idle([&] { return context.call(admin::kDetach, detach, "Destaging"); });
  pb::RenameRequest rename;
  rename.set_name(unfinished.name);
  rename.set_new_name(transfer.name);
  context.call(admin::kRename, rename);
  std::move(undo).Cancel();
  fmt::print(stderr, "Imported {}: 100% of {} ({}) in {:.1f} s.\n", transfer.name,
             human_size(image.size), image.format, whole.elapsed_seconds());
}

void export_disk(Context& context, const Transfer& transfer) {
  const Progress whole;
  const meta::Path path = meta::parse_path(transfer.name);
  const fs::path file = fs::weakly_canonical(fs::absolute(transfer.file));
  const std::string format = declared_format(transfer.file, transfer.format).value_or("raw");
  require_writable(file, transfer.overwrite);
  Attachment source{.name = transfer.name, .socket = local_socket(context)};

  defer_interrupts();
  // A disk is read through a snapshot, so that its guest may go on writing, on any host.
  if (path.snapshot.empty()) {
    source.name += "@" + temporary_name("exporting");
    pb::SnapshotRequest request;
    request.set_snapshot(source.name);
    context.call(admin::kCreateSnapshot, request);
  }
  const absl::Cleanup tidy = [&] {
    if (path.snapshot.empty()) discard(context, source.name);
  };
  const Image image{.location = nbd_uri(source),
                    .format = "raw",
                    .size = snapshot_info(context, meta::parse_path(source.name)).size()};
  write_image("Exporting " + transfer.name, image, file, format);
  fmt::print(stderr, "Exported {}: 100% ({}) in {:.1f} s.\n", transfer.name, format,
             whole.elapsed_seconds());
}

}  // namespace millpond::cli
