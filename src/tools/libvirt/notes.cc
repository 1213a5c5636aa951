#include "tools/libvirt/notes.h"

#include "runtime/base/units.h"
#include "runtime/os/files.h"
#include "runtime/process/lock.h"

namespace millpond::libvirt {
namespace {

// Not in the host's directory, where a user other than root may write.
constexpr const char* kNotesDirectory = "/run/millpond-libvirt";
constexpr auto kNoteLife = 10min;

}  // namespace

Note::Note(const std::string& kind, const std::string& vm)
    : path_(std::filesystem::path(kNotesDirectory) / (vm + "." + kind)) {
  if (vm.contains('/')) throw Error(Code::kInvalid, "no VM can have the name {}", vm);
}

void Note::leave(const std::string& text) const {
  os::create_private_directories(kNotesDirectory);
  take();
  os::write_private_file(path_, text);
}

std::optional<std::string> Note::take() const {
  std::error_code missing;
  const auto written = std::filesystem::last_write_time(path_, missing);
  if (missing) return std::nullopt;
  std::string text = os::read_file(path_);
  std::filesystem::remove(path_, missing);
  if (std::filesystem::file_time_type::clock::now() > written + kNoteLife) return std::nullopt;
  return text;
}

os::Descriptor take_service_lock() {
  os::create_private_directories(kNotesDirectory);
  return process::lock_directory(kNotesDirectory);
}

bool is_service_running() {
  // Shared, so that one hook does not take another for the service.
  const os::Descriptor fd(open(kNotesDirectory, O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  return fd && flock(fd.get(), LOCK_SH | LOCK_NB) != 0 && errno == EWOULDBLOCK;
}

}  // namespace millpond::libvirt
