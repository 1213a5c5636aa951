#include "cli/transfer.h"

#include <absl/cleanup/cleanup.h>

#include <csignal>
#include <cstring>
#include <random>
#include <thread>

#include "cli/output.h"
#include "cli/progress.h"
#include "cli/vm_arguments.h"
#include "config/quantities.h"
#include "meta/catalog.h"
#include "os/files.h"

namespace millpond::cli {
namespace {

namespace fs = std::filesystem;

volatile std::sig_atomic_t interrupted = 0;

// Lets the work unwind. A second signal ends the process.
void defer_interrupts() {
  struct sigaction action{};
  action.sa_handler = [](int) { interrupted = 1; };
  action.sa_flags = static_cast<int>(SA_RESETHAND);
  for (const int number : {SIGINT, SIGTERM, SIGHUP}) {
    struct sigaction before{};
    sigaction(number, nullptr, &before);
    if (before.sa_handler != SIG_IGN) sigaction(number, &action, nullptr);
  }
}

std::string temporary_name(std::string_view purpose) {
  return fmt::format("{}-{:08x}", purpose, std::random_device()());
}

Task<> find_socket(Env& env, const pb::ClusterStatus& status, std::string& socket) {
  std::vector hosts(status.hosts().begin(), status.hosts().end());
  std::ranges::sort(hosts, {}, &pb::HostStatus::disks);
  for (const pb::HostStatus& host : hosts) {
    if (host.up() && co_await attempt(env.connect(host.socket()))) {
      socket = host.socket();
      co_return;
    }
  }
  throw Error(Code::kUnavailable,
              "no host's socket is open to you on this machine. Run this where a host "
              "is up (`millpond host ls`), as a user who may use its socket");
}

std::string local_socket(Context& context) {
  const pb::ClusterStatus status = context.call(admin::kStatus, {});
  std::string socket;
  context.run([&](rpc::Network& network) { return find_socket(network.env(), status, socket); });
  return socket;
}

// A client that has just left may count as present for a moment.
void call_once_idle(const std::function<pb::Outcomes()>& call) {
  for (const auto deadline = std::chrono::steady_clock::now() + 10s;;) {
    const pb::Outcomes outcomes = call();
    if (outcomes.outcomes(0).code() != static_cast<uint32_t>(Code::kBusy) ||
        std::chrono::steady_clock::now() > deadline) {
      return admin::require_success(outcomes);
    }
    std::this_thread::sleep_for(100ms);
  }
}

// For cleaning up, so it does not throw.
void discard(Context& context, const std::string& name) {
  const bool is_snapshot = name.contains('@');
  pb::RemoveRequest request;
  request.add_names(name);
  try {
    call_once_idle([&] {
      return context.call(is_snapshot ? admin::kRemoveSnapshots : admin::kRemoveDisks, request,
                          "Cleaning up");
    });
  } catch (const Error& error) {
    if (error.code() == Code::kNotFound) return;
    complain(fmt::format("{}\nOnce that is mended, run `millpond {} rm {}`", error.what(),
                         is_snapshot ? "snapshot" : "disk", name));
  }
}

void copy(std::string_view activity, const Image& from, const Image& to, Target target) {
  Progress progress;
  convert_image(from, to, target, [&](double done) {
    if (interrupted != 0) throw Error(Code::kUnavailable, "interrupted");
    progress.show(fmt::format("{}: {:.0f}%", activity, 100 * done));
  });
}

pb::DiskInfo disk_info(Context& context, const std::string& name) {
  pb::DiskInfoRequest request;
  request.set_name(name);
  return context.call(admin::kDiskInfo, request);
}

void require_free_name(Context& context, const std::string& name) {
  meta::check_name(name);
  try {
    disk_info(context, name);
  } catch (const Error& error) {
    if (error.code() == Code::kNotFound) return;
    throw;
  }
  throw Error(Code::kExists, "a disk named {} exists: choose another name, or remove it first",
              name);
}

void require_snapshot(Context& context, const meta::Path& path) {
  pb::DiskInfoRequest request;
  request.set_name(path.disk);
  const pb::SnapshotList list = context.call(admin::kListSnapshots, request);
  if (std::ranges::count(list.snapshots(), path.snapshot, &pb::SnapshotInfo::name) == 0) {
    throw Error(Code::kNotFound,
                "{0} has no snapshot named {1}: `millpond snapshot ls {0}` lists them", path.disk,
                path.snapshot);
  }
}

void require_writable(const fs::path& file, bool overwrite) {
  if (!fs::is_directory(file.parent_path())) {
    throw Error(Code::kNotFound, "there is no directory {}", file.parent_path().string());
  }
  if (!fs::exists(file)) return;
  if (!fs::is_regular_file(file) && !fs::is_block_file(file)) {
    throw Error(Code::kInvalid, "{} is neither a file nor a block device", file.string());
  }
  if (!overwrite && (fs::is_block_file(file) || fs::file_size(file) != 0)) {
    throw Error(Code::kExists, "{} exists: give --force to write over it", file.string());
  }
}

void write_image(std::string_view activity, const Image& from, const fs::path& file,
                 const std::string& format) {
  if (fs::is_block_file(file)) {
    return copy(activity, from, {.location = file, .format = format},
                format == "raw" ? Target::kUsedDevice : Target::kNewFile);
  }
  // A VMDK records its own name, so the unfinished file has the final one, in another folder.
  const fs::path folder = file.parent_path() / temporary_name(".millpond-export");
  fs::create_directory(folder);
  const absl::Cleanup tidy = [&] {
    std::error_code ignored;
    fs::remove_all(folder, ignored);
  };
  const fs::path unfinished = folder / file.filename();
  copy(activity, from, {.location = unfinished, .format = format}, Target::kNewFile);
  if (fs::exists(file)) fs::permissions(unfinished, fs::status(file).permissions());
  fs::rename(unfinished, file);
  os::sync_parent(file);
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
             config::human_size(image.size), image.format, whole.elapsed_seconds());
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
  } else {
    require_snapshot(context, path);
  }
  const absl::Cleanup tidy = [&] {
    if (path.snapshot.empty()) discard(context, source.name);
  };
  write_image("Exporting " + transfer.name, {.location = nbd_uri(source), .format = "raw"}, file,
              format);
  fmt::print(stderr, "Exported {}: 100% ({}) in {:.1f} s.\n", transfer.name, format,
             whole.elapsed_seconds());
}

}  // namespace millpond::cli
