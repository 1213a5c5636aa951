#include "tools/libvirt/saves.h"

#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <fstream>

#include "runtime/base/error.h"
#include "runtime/os/descriptor.h"
#include "runtime/os/processes.h"

namespace millpond::libvirt {
namespace {

constexpr std::string_view kSaveMagic = "LibvirtQemudSave";
constexpr size_t kSaveHeaderBytes = 92;  // the XML follows, up to a zero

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

// Empty unless it is a save. It may be open for direct I/O, and its position is libvirt's.
std::string read_xml_of_save(int file) {
  alignas(4096) std::array<char, 4096> page{};
  std::string text;
  while (text.find('\0', kSaveHeaderBytes) == std::string::npos) {
    const ssize_t size = pread(file, page.data(), page.size(), static_cast<off_t>(text.size()));
    if (size <= 0 || !text.append(page.data(), size).starts_with(kSaveMagic)) return "";
  }
  return &text.at(kSaveHeaderBytes);
}

// False if a file cannot be read.
bool add_saves(pid_t pid, std::vector<Domain>& saves) {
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
    const std::string xml = read_xml_of_save(file.get());
    if (!xml.empty()) saves.push_back(parse_domain(xml));
  }
  return is_complete;
}

}  // namespace

std::vector<Domain> read_open_saves(const std::string& uuid) {
  std::vector<Domain> saves;
  bool is_complete = true;
  for (const ProcessName& ancestor : os::lineage()) {
    const auto daemon = static_cast<pid_t>(ancestor.pid);
    if (!runs_program(daemon, "libvirtd") && !runs_program(daemon, "virtqemud")) continue;
    is_complete &= add_saves(daemon, saves);
    for (const auto& thread : entries_of(fmt::format("/proc/{}/task", daemon))) {
      std::ifstream children(thread / "children");
      for (pid_t child = 0; children >> child;) {
        if (runs_program(child, "libvirt_iohelp")) is_complete &= add_saves(child, saves);
      }
    }
  }
  std::erase_if(saves, [&](const Domain& save) { return save.uuid != uuid; });
  if (saves.empty() && !is_complete) {
    throw Error(Code::kExists, "root cannot read this save, to check it against its XML");
  }
  return saves;
}

}  // namespace millpond::libvirt
