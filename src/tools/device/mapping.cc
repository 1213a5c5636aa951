#include "tools/device/mapping.h"

#include <fcntl.h>
#include <linux/loop.h>
#include <sys/ioctl.h>
#include <sys/mount.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <fstream>
#include <thread>

#include "runtime/base/checksum.h"
#include "runtime/base/outcome.h"
#include "runtime/os/files.h"
#include "tools/device/server.h"

namespace millpond::device {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

// Not under /run/millpond, which belongs to the host's user.
constexpr std::string_view kRoot = "/run/millpond-map";

fs::path file_of(const Mapping& mapping) {
  // Not in the file's own name, which may be as long as a name can be.
  const std::string folder = mapping.token.empty() ? "" : mapping.token + "/";
  return fmt::format("{}{}/{}{}", kRoot, mapping.socket, folder, mapping.name);
}

std::string loop_attribute(const fs::path& device, const char* name) {
  std::string text;
  std::getline(std::ifstream("/sys/block" / device.filename() / "loop" / name), text);
  return text;
}

std::optional<Mapping> mapping_of(const fs::path& device) {
  const std::string text = loop_attribute(device, "backing_file");
  if (!text.starts_with(std::string(kRoot) + "/")) return std::nullopt;
  const fs::path path = text.substr(kRoot.size());
  Mapping mapping{path.filename(), path.parent_path(), "/dev" / device.filename(), ""};
  const fs::path folder = path.parent_path();
  if (mapping.name.contains('@') && folder.filename().native().starts_with('~')) {
    mapping.token = folder.filename();
    mapping.socket = folder.parent_path();
  }
  return mapping;
}

// Two bytes of one file stand for each mapping. A command locks the first, and its server the
// other.
class Locks {
 public:
  explicit Locks(const Mapping& mapping)
      : first_(2 * off_t{checksum(bytes_in(file_of(mapping).native()))}) {
    const std::string path = fs::path(kRoot) / ".lock";
    os::create_private_directories(kRoot);
    file_ = os::Descriptor(
        os::must(open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600), "open", path));
  }

  void take_for_command() const { control(F_SETLKW, first_); }
  // For the rest of the process's life.
  void take_for_server() && {
    control(F_SETLKW, first_ + 1);
    file_.release();
  }

  // Zero if it has ended.
  pid_t server() const {
    const struct flock lock = control(F_GETLK, first_ + 1);
    return lock.l_type == F_UNLCK ? 0 : lock.l_pid;
  }

  // udev opens a device for a moment after each change.
  bool server_ends_soon() const {
    for (int tries = 0; tries < 1000 && server() != 0; ++tries) std::this_thread::sleep_for(5ms);
    return server() == 0;
  }

 private:
  struct flock control(int operation, off_t place) const {
    struct flock lock{.l_type = F_WRLCK, .l_whence = SEEK_SET, .l_start = place, .l_len = 1};
    os::must(fcntl(file_.get(), operation, &lock), "lock", kRoot);
    return lock;
  }

  const off_t first_;
  os::Descriptor file_;
};

// Nothing if the device is no longer this mapping's. While it is open it cannot become another's.
os::Descriptor open_device(const Mapping& mapping) {
  os::Descriptor device(open(mapping.device.c_str(), O_RDONLY | O_DIRECT | O_CLOEXEC));
  const std::optional<Mapping> present = mapping_of(mapping.device);
  return present && file_of(*present) == file_of(mapping) ? std::move(device) : os::Descriptor();
}

// The loop driver of Debian's kernels takes the size that the file had when somebody last asked.
void show_size_to_kernel(const Mapping& mapping) { std::ignore = fs::file_size(file_of(mapping)); }

// A read makes it connect if it must, and so learn the disk's size.
bool refresh(const Mapping& mapping) {
  const os::Descriptor device = open_device(mapping);
  alignas(4096) std::array<char, 512> sector{};
  if (!device || loop_attribute(mapping.device, "autoclear") == "1") return false;
  if (pread(device.get(), sector.data(), sector.size(), 0) < 0) return false;
  show_size_to_kernel(mapping);
  os::must(ioctl(device.get(), LOOP_SET_CAPACITY), "resize", mapping.device);
  return true;
}

std::string add_loop_device(const Served& served) {
  const char* path = "/dev/loop-control";
  const os::Descriptor control(os::must(open(path, O_RDWR | O_CLOEXEC), "open", path));
  loop_config config{.fd = static_cast<uint32_t>(served.file.get()), .block_size = 512};
  config.info.lo_flags =
      LO_FLAGS_DIRECT_IO | LO_FLAGS_PARTSCAN | (served.is_read_only ? LO_FLAGS_READ_ONLY : 0);
  // Another program may take the free one first.
  for (int tries = 1;; ++tries, std::this_thread::sleep_for(10ms)) {
    const int number = os::must(ioctl(control.get(), LOOP_CTL_GET_FREE), "find", "a loop device");
    std::string name = fmt::format("/dev/loop{}", number);
    const os::Descriptor device(open(name.c_str(), O_RDWR | O_CLOEXEC));
    if (device && ioctl(device.get(), LOOP_CONFIGURE, &config) == 0) return name;
    if (tries == 500) throw os::failure(errno, "set up", name);
  }
}

// A server that was killed leaves its file mounted.
void remove_file(const Mapping& mapping) {
  umount2(file_of(mapping).c_str(), MNT_DETACH | UMOUNT_NOFOLLOW);
  unlink(file_of(mapping).c_str());
}

// The kernel lets go of the file when the device is last closed. Calling that off would block for
// as long as a request waits for the host.
void remove_mapping(const Mapping& mapping, const Locks& locks, bool force) {
  if (const os::Descriptor device = open_device(mapping)) {
    const os::Descriptor alone(open(mapping.device.c_str(), O_RDONLY | O_EXCL | O_CLOEXEC));
    if (!alone && !force) {
      throw Error(Code::kBusy,
                  "{0} is mounted. Unmount it, or run `millpond disk unmap {0} --force`",
                  mapping.device);
    }
    os::must(ioctl(device.get(), LOOP_CLR_FD), "remove", mapping.device);
  } else {
    return;
  }
  if (!locks.server_ends_soon()) {
    throw left_open(
        Error(Code::kBusy, "{} is still open, and goes once it is closed", mapping.device));
  }
  remove_file(mapping);
  if (!mapping.token.empty()) rmdir(file_of(mapping).parent_path().c_str());
}

}  // namespace

std::vector<Mapping> mappings() {
  std::vector<Mapping> all;
  for (const fs::directory_entry& entry : fs::directory_iterator("/sys/block")) {
    if (const std::optional<Mapping> mapping = mapping_of(entry.path())) all.push_back(*mapping);
  }
  std::ranges::sort(all, {}, &Mapping::name);
  return all;
}

std::string token_in(const std::string& export_name) {
  const size_t tilde = export_name.find('~');
  return export_name.contains('@') && tilde != std::string::npos ? export_name.substr(tilde) : "";
}

void require_root() {
  if (geteuid() != 0) throw Error(Code::kDenied, "only root can map and unmap disks: use sudo");
}

Mapping map(const std::string& name, const std::string& socket,
            const std::function<std::string()>& attach, const Arrival& arrival) {
  Mapping mapping{.name = name, .socket = fs::weakly_canonical(fs::absolute(socket))};
  std::string export_name;
  if (name.contains('@')) {
    export_name = attach();
    mapping.token = token_in(export_name);
  }
  const Locks locks(mapping);
  locks.take_for_command();
  for (const Mapping& earlier : mappings()) {
    if (file_of(earlier) != file_of(mapping)) continue;
    if (refresh(earlier)) return earlier;
    remove_mapping(earlier, locks, /*force=*/false);
  }
  if (!locks.server_ends_soon()) {
    throw Error(Code::kBusy, "process {} still serves an earlier mapping of {}", locks.server(),
                name);
  }
  remove_file(mapping);
  os::create_private_directories(file_of(mapping).parent_path());
  if (export_name.empty()) export_name = attach();
  const Served served = start_server({export_name, mapping.socket}, file_of(mapping), arrival,
                                     [&] { Locks(mapping).take_for_server(); });
  show_size_to_kernel(mapping);
  mapping.device = add_loop_device(served);
  return mapping;
}

void unmap(const Mapping& mapping, bool force) {
  const Locks locks(mapping);
  // First, since another command may be waiting for it.
  if (const pid_t server = locks.server(); force && server > 0) kill(server, SIGKILL);
  locks.take_for_command();
  remove_mapping(mapping, locks, force);
}

}  // namespace millpond::device
