#include "tools/libvirt/saves.h"

#include <fcntl.h>

#include <fstream>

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

void add_saves(pid_t pid, std::vector<Domain>& saves) {
  for (const auto& descriptor : entries_of(fmt::format("/proc/{}/fd", pid))) {
    // Its number may pass to a pipe, which must be neither opened nor read.
    const os::Descriptor held(open(descriptor.c_str(), O_PATH | O_CLOEXEC));
    const std::string path = fmt::format("/proc/self/fd/{}", held.get());
    std::error_code closed;
    if (!std::filesystem::is_regular_file(path, closed)) continue;
    std::ifstream file(path);
    std::string text(kSaveHeaderBytes, '\0');
    if (file.read(text.data(), kSaveHeaderBytes) && text.starts_with(kSaveMagic) &&
        std::getline(file, text, '\0')) {
      saves.push_back(parse_domain(text));
    }
  }
}

}  // namespace

std::vector<Domain> read_open_saves() {
  std::vector<Domain> saves;
  for (const ProcessName& ancestor : os::lineage()) {
    const auto daemon = static_cast<pid_t>(ancestor.pid);
    if (!runs_program(daemon, "libvirtd") && !runs_program(daemon, "virtqemud")) continue;
    add_saves(daemon, saves);
    for (const auto& thread : entries_of(fmt::format("/proc/{}/task", daemon))) {
      std::ifstream children(thread / "children");
      for (pid_t child = 0; children >> child;) {
        if (runs_program(child, "libvirt_iohelp")) add_saves(child, saves);
      }
    }
  }
  return saves;
}

}  // namespace millpond::libvirt
