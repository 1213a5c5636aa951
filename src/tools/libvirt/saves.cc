#include "tools/libvirt/saves.h"

#include <fcntl.h>
#include <sys/fsuid.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <fstream>
#include <sstream>
#include <thread>

#include "runtime/base/checksum.h"
#include "runtime/base/error.h"
#include "runtime/os/descriptor.h"
#include "runtime/os/processes.h"
#include "tools/libvirt/notes.h"

namespace millpond::libvirt {
namespace {

constexpr std::string_view kSaveMagic = "LibvirtQemudSave";
constexpr size_t kSaveHeaderBytes = 92;     // the XML follows, up to a zero
constexpr size_t kSaveRoomAt = 20;          // in the header: how many bytes are kept for the XML
constexpr size_t kSaveEndBytes = 4 * kMiB;  // which hold the registers and the clocks
constexpr Duration kFileClockLag = 10ms;    // the kernel dates files by its last tick

// The page that `offset` is in, from there on. The file may be open for direct I/O, and its
// position is libvirt's.
std::string read_page_from(int file, size_t offset) {
  alignas(4096) std::array<char, 4096> page{};
  const size_t skipped = offset % page.size();
  const ssize_t size = pread(file, page.data(), page.size(), static_cast<off_t>(offset - skipped));
  return std::cmp_greater(size, skipped) ? std::string(&page.at(skipped), size - skipped) : "";
}

// It may lose its process at any moment.
std::vector<std::filesystem::path> entries_of(const std::string& directory) {
  std::vector<std::filesystem::path> entries;
  std::error_code gone;
  for (std::filesystem::directory_iterator at(directory, gone), end; at != end;
       at.increment(gone)) {
    entries.push_back(at->path());
  }
  return entries;
}

bool runs_program(pid_t pid, std::string_view prefix) {
  const std::optional<os::ProcessStat> stat = os::stat_of(pid);
  return stat && stat->program.starts_with(prefix);
}

// Those through which it reads and writes saves.
std::vector<pid_t> helpers_of(pid_t daemon) {
  std::vector<pid_t> helpers;
  for (const auto& thread : entries_of(fmt::format("/proc/{}/task", daemon))) {
    std::ifstream children(thread / "children");
    for (pid_t child = 0; children >> child;) {
      if (runs_program(child, "libvirt_iohelp")) helpers.push_back(child);
    }
  }
  return helpers;
}

std::optional<Save> read_save(int file) {
  std::string head;
  while (head.find('\0', kSaveHeaderBytes) == std::string::npos) {
    const std::string page = read_page_from(file, head.size());
    if (page.empty() || !head.append(page).starts_with(kSaveMagic)) return std::nullopt;
  }
  struct stat status{};
  fstat(file, &status);
  const size_t size = status.st_size;
  const auto room = load<uint32_t>(Bytes::copy(head.substr(kSaveRoomAt, sizeof(uint32_t))));
  Save save{.domain = parse_domain(&head.at(kSaveHeaderBytes)),
            .written = status.st_mtim.tv_sec * 1000 + status.st_mtim.tv_nsec / 1'000'000};
  uint32_t sum = 0;
  for (size_t at = std::max(kSaveHeaderBytes + room, size - std::min(size, kSaveEndBytes));
       at < size;) {
    const std::string page = read_page_from(file, at);
    if (page.empty()) return save;
    sum = checksum(Bytes::copy(page), sum);
    at += page.size();
  }
  save.memory = sum;
  return save;
}

// Where root may not, as on NFS, its owner may.
os::Descriptor open_save(const std::string& name) {
  os::Descriptor file(open(name.c_str(), O_RDONLY | O_CLOEXEC));
  struct stat status{};
  if (file || stat(name.c_str(), &status) != 0) return file;
  const int own = setfsuid(status.st_uid);
  file = os::Descriptor(open(name.c_str(), O_RDONLY | O_CLOEXEC));
  setfsuid(own);
  return file;
}

Note files_note(const Status& vm) { return {"files", vm.domain.name}; }
std::string name_of_job(const Status& vm) {
  return fmt::format("{} {}", vm.process.pid(), vm.job_began);
}

// False if a file cannot be read.
bool add_saves(pid_t pid, std::vector<Save>& saves) {
  bool is_complete = true;
  const os::Descriptor process(static_cast<int>(syscall(SYS_pidfd_open, pid, 0)));
  for (const auto& descriptor : entries_of(fmt::format("/proc/{}/fd", pid))) {
    // Its number may pass to a pipe, which must not be opened.
    const os::Descriptor held(open(descriptor.c_str(), O_PATH | O_CLOEXEC));
    const std::string path = fmt::format("/proc/self/fd/{}", held.get());
    std::error_code failed;
    if (!std::filesystem::is_regular_file(path, failed) && failed != std::errc::permission_denied) {
      continue;
    }
    os::Descriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
    // Where root may not, as on NFS, libvirt has opened it as QEMU's user.
    if (!file) {
      file = os::Descriptor(static_cast<int>(
          syscall(SYS_pidfd_getfd, process.get(), std::stoi(descriptor.filename()), 0)));
    }
    is_complete = is_complete && file;
    if (std::optional<Save> save = read_save(file.get())) saves.push_back(*std::move(save));
  }
  return is_complete;
}

uint64_t memory_of_save(const Status& vm) {
  std::istringstream files(files_note(vm).take().value_or(""));
  std::string name;
  if (!std::getline(files, name, '\0') || name != name_of_job(vm)) return 0;
  for (std::error_code absent; std::getline(files, name, '\0');) {
    if (!std::filesystem::is_regular_file(name, absent)) continue;
    const os::Descriptor file = open_save(name);
    const std::optional<Save> save = read_save(file.get());
    if (save && save->domain.uuid == vm.domain.uuid) return save->memory;
  }
  return 0;
}

}  // namespace

std::vector<Save> read_open_saves(const std::string& uuid) {
  std::vector<Save> saves;
  bool is_complete = true;
  for (const ProcessName& ancestor : os::lineage()) {
    const auto daemon = static_cast<pid_t>(ancestor.pid);
    if (!runs_program(daemon, "libvirtd") && !runs_program(daemon, "virtqemud")) continue;
    is_complete &= add_saves(daemon, saves);
    for (const pid_t helper : helpers_of(daemon)) is_complete &= add_saves(helper, saves);
  }
  std::erase_if(saves, [&](const Save& save) { return save.domain.uuid != uuid; });
  if (saves.empty()) {
    throw Error(Code::kExists, "root cannot {} this save, to check it against its XML",
                is_complete ? "find" : "read");
  }
  return saves;
}

// A helper's first argument is its file, which may be another VM's.
void follow_save(const Status& vm, int daemon) {
  std::string files = name_of_job(vm) + '\0';
  for (Duration pause = 1ms;; pause = std::min<Duration>(pause * 9 / 8, 100ms)) {
    for (const pid_t helper : helpers_of(daemon)) {
      std::ifstream words(fmt::format("/proc/{}/cmdline", helper));
      std::string file;
      std::getline(std::getline(words, file, '\0'), file, '\0');
      if (!files.contains('\0' + file + '\0')) files_note(vm).leave(files += file + '\0');
    }
    const std::optional<Status> now = find_running(vm.domain.name);
    if (!now || now->job != Job::kSave || name_of_job(*now) != name_of_job(vm)) return;
    std::this_thread::sleep_for(pause);
  }
}

void describe_save(const Status& vm, pb::Process& stamp) {
  stamp.set_memory(memory_of_save(vm));
  if (vm.job_began == 0) return;
  stamp.set_written_from(static_cast<int64_t>(vm.job_began) - kFileClockLag / 1ms);
  stamp.set_written_until(std::chrono::system_clock::now().time_since_epoch() / 1ms);
}

}  // namespace millpond::libvirt
