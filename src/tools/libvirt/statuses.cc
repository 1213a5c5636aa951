#include "tools/libvirt/statuses.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/fanotify.h>
#include <sys/inotify.h>
#include <unistd.h>

#include <array>
#include <cstring>

namespace millpond::libvirt {

Statuses::Statuses(const std::filesystem::path& also)
    : changes_(os::must(inotify_init1(IN_NONBLOCK | IN_CLOEXEC), "watch", kRunDirectory)),
      history_(os::must(fanotify_init(FAN_NONBLOCK | FAN_CLOEXEC, O_RDONLY | O_CLOEXEC),
                        "use fanotify, which needs CAP_SYS_ADMIN, on", kRunDirectory)) {
  os::must(inotify_add_watch(changes_.get(), also.c_str(), IN_CREATE), "watch", also.native());
}

std::set<std::string> Statuses::await_changes() {
  // libvirt may start later, and a VM at once.
  std::error_code failed;
  std::filesystem::create_directories(kRunDirectory, failed);
  const int watch = inotify_add_watch(changes_.get(), kRunDirectory, IN_MOVED_TO | IN_DELETE);
  if (std::exchange(watch_, watch) != watch && watch >= 0) {
    os::must(fanotify_mark(history_.get(), FAN_MARK_ADD, FAN_CLOSE_WRITE | FAN_EVENT_ON_CHILD,
                           AT_FDCWD, kRunDirectory),
             "watch", kRunDirectory);
    has_gap_ = true;
    return {};
  }
  pollfd readable{.fd = changes_.get(), .events = POLLIN};
  poll(&readable, 1, 1000);
  std::set<std::string> names;
  std::array<char, 16384> buffer{};
  const ssize_t size = read(changes_.get(), buffer.data(), buffer.size());
  inotify_event event{};
  for (ssize_t at = 0; at < size; at += static_cast<ssize_t>(sizeof event + event.len)) {
    std::memcpy(&event, &buffer.at(at), sizeof event);
    const std::filesystem::path file = event.len > 0 ? &buffer.at(at + sizeof event) : "";
    if (file.extension() == ".xml") names.insert(file.stem());
  }
  return names;
}

void Statuses::read_history(const Reader& reader, const std::function<void()>& forget) {
  for (fanotify_event_metadata event{}; read(history_.get(), &event, sizeof event) > 0;) {
    const os::Descriptor file(event.fd);
    has_gap_ = has_gap_ || !file;
    if (auto status = read_status(fmt::format("/proc/self/fd/{}", event.fd))) {
      status->written_by = event.pid;
      reader(*status, false);
    }
  }
  has_gap_ = has_gap_ || errno != EAGAIN;
  if (!std::exchange(has_gap_, false)) return;
  forget();
  std::error_code absent;
  for (const auto& file : std::filesystem::directory_iterator(kRunDirectory, absent)) {
    if (file.path().extension() != ".xml") continue;
    if (const auto status = read_status(file.path())) reader(*status, true);
  }
}

}  // namespace millpond::libvirt
