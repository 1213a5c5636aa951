#include "tools/cli/staging.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <csignal>
#include <iostream>
#include <random>
#include <thread>

#include "protocol/meta/tenants.h"
#include "runtime/os/descriptor.h"
#include "runtime/os/files.h"

namespace millpond::cli {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kExportFolder = ".millpond-export";

// Machines that were set up alike have sockets of one path, so this machine's hosts are tried
// first.
Task<> find_host(Env& env, const config::Config& config, const pb::ClusterStatus& status,
                 std::string& name) {
  std::vector hosts(status.hosts().begin(), status.hosts().end());
  std::ranges::sort(hosts, {}, [&](const pb::HostStatus& host) {
    return std::tuple(std::ranges::count(config.hosts, host.name(), &host::Options::name) == 0,
                      host.name() != config.machine, host.disks());
  });
  for (const pb::HostStatus& host : hosts) {
    if (host.up() && co_await attempt(env.connect(host.socket()))) {
      name = host.name();
      co_return;
    }
  }
  throw Error(Code::kUnavailable,
              "no host's socket is open to you on this machine. Run this where a host "
              "is up (`millpond host ls`), as a user who may use its socket");
}

pb::DiskInfoRequest briefly(const std::string& disk) {
  pb::DiskInfoRequest request;
  request.set_name(disk);
  request.set_brief(true);
  return request;
}

// Removes what killed exports have left in `parent`. An export locks a file in its folder, and only
// then puts a byte in it.
void sweep_export_folders(const fs::path& parent) {
  std::error_code ignored;
  for (const fs::directory_entry& entry : fs::directory_iterator(parent, ignored)) {
    if (!entry.path().filename().string().starts_with(kExportFolder)) continue;
    const fs::path lock = entry.path() / entry.path().filename();
    const os::Descriptor fd(open(lock.c_str(), O_WRONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC));
    if (fd && lseek(fd.get(), 0, SEEK_END) == 1 && flock(fd.get(), LOCK_EX | LOCK_NB) == 0) {
      fs::remove_all(entry.path(), ignored);
    }
  }
}

// Keeps sweeps away while the result is open. Where files cannot be locked, it stays empty.
os::Descriptor claim_export_folder(const fs::path& folder) {
  const fs::path lock = folder / folder.filename();
  os::Descriptor fd(
      os::must(open(lock.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600), "write", lock.native()));
  if (flock(fd.get(), LOCK_EX) == 0) os::must(ftruncate(fd.get(), 1), "write", lock.native());
  return fd;
}

// A mode means something else under another group, so then only the owner's part is kept.
void copy_access(const fs::path& from, const fs::path& to) {
  struct stat old{};
  if (stat(from.c_str(), &old) != 0) return;
  const bool same_group = chown(to.c_str(), old.st_uid, old.st_gid) == 0 ||
                          chown(to.c_str(), static_cast<uid_t>(-1), old.st_gid) == 0;
  fs::permissions(to, static_cast<fs::perms>(old.st_mode & (same_group ? 0777 : 0700)));
}

}  // namespace

std::ostream& binary_output() {
  if (isatty(STDOUT_FILENO) == 1) {
    throw Error(Code::kInvalid, "standard output is a terminal: redirect it, or name a file");
  }
  return std::cout;
}

std::function<void(double)> shown_on(Progress& progress, std::string activity) {
  return [&progress, activity = std::move(activity)](double done) {
    process::throw_if_interrupted();
    progress.show(fmt::format("{}: {:.0f}%", activity, 100 * done));
  };
}

std::string temporary_name(std::string_view purpose) {
  return fmt::format("{}-{:08x}", purpose, std::random_device()());
}

std::string local_host(Context& context) {
  pb::StatusRequest request;
  request.set_hosts_only(true);
  const pb::ClusterStatus status = context.call(admin::kStatus, request);
  std::string host;
  context.run([&](rpc::Network& network) {
    return find_host(network.env(), context.config(), status, host);
  });
  return host;
}

pb::Outcome attach_as_tool(Context& context, const std::string& name, const std::string& host) {
  pb::AttachRequest request;
  request.add_names(name);
  request.set_host(host);
  request.set_needs_id(true);
  const pb::Outcomes outcomes = context.call(admin::kAttach, request);
  admin::require_success(outcomes);
  return outcomes.outcomes(0);
}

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

pb::DiskInfo disk_info(Context& context, const std::string& name) {
  return context.call(admin::kDiskInfo, briefly(name));
}

std::optional<pb::DiskInfo> find_disk(Context& context, const std::string& name) {
  try {
    return disk_info(context, name);
  } catch (const Error& error) {
    if (error.code() == Code::kNotFound) return std::nullopt;
    throw;
  }
}

void require_free_name(Context& context, const std::string& name) {
  meta::parse_full_name(name);
  if (!find_disk(context, name)) return;
  throw Error(Code::kExists, "a disk named {} exists: choose another name, or remove it first",
              name);
}

void require_writable(const fs::path& file, bool overwrite) {
  if (!fs::is_directory(file.parent_path())) {
    throw Error(Code::kNotFound, "there is no directory {}", file.parent_path().string());
  }
  config::require_no_missing_device(file);
  if (!fs::exists(file)) return;
  if (!fs::is_regular_file(file) && !fs::is_block_file(file)) {
    throw Error(Code::kInvalid, "{} is neither a file nor a block device", file.string());
  }
  if (!overwrite && (fs::is_block_file(file) || fs::file_size(file) != 0)) {
    throw Error(Code::kExists, "{} exists: give --force to write over it", file.string());
  }
  if (fs::is_block_file(file)) {
    // O_EXCL refuses a device that is mounted or claimed.
    const os::Descriptor trial(
        os::must(open(file.c_str(), O_WRONLY | O_EXCL | O_CLOEXEC), "write over", file.native()));
  }
}

pb::SnapshotList snapshots_of(Context& context, const std::string& disk) {
  return context.call(admin::kListSnapshots, briefly(disk));
}

pb::SnapshotInfo snapshot_info(Context& context, const meta::Path& path) {
  const pb::SnapshotList list = snapshots_of(context, path.disk);
  const auto found = std::ranges::find(list.snapshots(), path.snapshot, &pb::SnapshotInfo::name);
  if (found == list.snapshots().end()) {
    throw Error(Code::kNotFound,
                "{0} has no snapshot named {1}: `millpond snapshot ls {0}` lists them", path.disk,
                path.snapshot);
  }
  return *found;
}

void require_same_snapshot(Context& context, const meta::Path& path, uint64_t identity) {
  if (snapshot_info(context, path).identity() == identity) return;
  throw Error(Code::kStale, "the snapshot {}@{} was replaced during the command; run it again",
              path.disk, path.snapshot);
}

// libnbd drops the host's reason, and qemu-img passes on advice that is meant for other clients.
void explain_refusal(const std::function<void()>& check, const std::function<void()>& read) {
  try {
    read();
  } catch (const Error& error) {
    const std::string_view said = error.what();
    if (said.contains("nbd_opt_go") || said.contains("Could not open 'json:")) check();
    throw;
  }
}

// A failed write-back is reported once to each descriptor that was open at the time. qemu-img syncs
// as it ends and ignores the result, so a descriptor opened after that would hear nothing.
void write_durably(const fs::path& file, const std::function<void()>& write) {
  const os::Descriptor fd(
      os::must(open(file.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600), "write", file.native()));
  write();
  os::must(fsync(fd.get()), "sync", file.native());
}

void write_whole(const fs::path& file, bool overwrite,
                 const std::function<void(const fs::path&)>& write) {
  // A VMDK records its own name, so the unfinished file has the final one, in another folder.
  const fs::path folder = file.parent_path() / temporary_name(kExportFolder);
  sweep_export_folders(file.parent_path());
  os::must(mkdir(folder.c_str(), 0700), "write in", file.parent_path().native());
  const absl::Cleanup tidy = [&] {
    std::error_code ignored;
    fs::remove_all(folder, ignored);
  };
  const os::Descriptor claim = claim_export_folder(folder);
  const fs::path unfinished = folder / file.filename();
  write_durably(unfinished, [&] {
    write(unfinished);
    copy_access(file, unfinished);
  });
  if (renameat2(AT_FDCWD, unfinished.c_str(), AT_FDCWD, file.c_str(), RENAME_NOREPLACE) != 0) {
    // A file may have appeared meanwhile.
    require_writable(file, overwrite);
    fs::rename(unfinished, file);
  }
  os::sync_parent(file);
}

}  // namespace millpond::cli
