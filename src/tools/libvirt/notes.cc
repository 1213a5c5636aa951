#include "tools/libvirt/notes.h"

#include <unistd.h>

#include <fstream>
#include <sstream>

#include "runtime/os/files.h"
#include "runtime/process/lock.h"

namespace millpond::libvirt {
namespace {

// Not in the host's directory, where a user other than root may write.
constexpr const char* kNotesDirectory = "/run/millpond-libvirt";

Note snapshots_note(const std::string& vm) { return {"snapshots", vm}; }

}  // namespace

Note::Note(const std::string& kind, const std::string& vm, Duration life)
    : path_(std::filesystem::path(kNotesDirectory) / (vm + "." + kind)), life_(life) {
  if (vm.contains('/')) throw Error(Code::kInvalid, "no VM can have the name {}", vm);
}

void Note::leave(const std::string& text) const {
  os::create_private_directories(kNotesDirectory);
  const std::filesystem::path draft = path_.native() + ".new";
  if (!(std::ofstream(draft) << text << std::flush) || rename(draft.c_str(), path_.c_str()) != 0) {
    throw os::failure(errno, "write", path_.native());
  }
}

std::optional<std::string> Note::read() const {
  std::ifstream file(path_);
  std::error_code missing;
  const auto written = std::filesystem::last_write_time(path_, missing);
  if (!file || missing || std::chrono::file_clock::now() - written > life_) return std::nullopt;
  return std::string(std::istreambuf_iterator<char>(file), {});
}

std::optional<std::string> Note::take() const {
  std::optional<std::string> text = read();
  unlink(path_.c_str());
  return text;
}

bool Note::predates(const std::filesystem::path& file) const {
  std::error_code no_note;
  std::error_code no_file;
  const auto left = std::filesystem::last_write_time(path_, no_note);
  return left <= std::filesystem::last_write_time(file, no_file) && !no_note && !no_file;
}

void note_snapshots(const std::string& vm, const Snapshots& snapshots) {
  std::string text;
  for (const auto& [name, layer] : snapshots) text += fmt::format("{} {}\n", name, layer);
  snapshots_note(vm).leave(text);
}

Snapshots noted_snapshots(const std::string& vm) {
  std::istringstream lines(snapshots_note(vm).read().value_or(""));
  Snapshots snapshots;
  for (std::pair<std::string, uint64_t> each; lines >> each.first >> each.second;) {
    snapshots.insert(each);
  }
  return snapshots;
}

void forget_snapshots(const std::string& vm) { snapshots_note(vm).take(); }

void show_number(const std::string& file, uint32_t number) {
  std::ofstream(file) << number;
  std::error_code ignored;
  std::filesystem::permissions(file, static_cast<std::filesystem::perms>(0644), ignored);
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
