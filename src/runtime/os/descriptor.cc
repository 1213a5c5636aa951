#include "runtime/os/descriptor.h"

#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/file.h>
#include <sys/socket.h>
#include <unistd.h>

#include <system_error>

namespace millpond::os {

namespace {

Code code_of(int number) {
  switch (number) {
    case ENOSPC:
    case EDQUOT:
      return Code::kNoSpace;
    case ENOENT:
      return Code::kNotFound;
    case EEXIST:
      return Code::kExists;
    case EBUSY:
    case EADDRINUSE:
      return Code::kBusy;
    case EACCES:
      return Code::kDenied;
    default:
      return Code::kIo;
  }
}

}  // namespace

Error failure(int number, std::string_view action, std::string_view subject, Code code) {
  return {code == Code::kIo ? code_of(number) : code, "cannot {} {}: {}", action, subject,
          std::system_category().message(number)};
}

Descriptor::~Descriptor() {
  if (fd_ >= 0) ::close(fd_);
}

bool lock_if_free(const Descriptor& fd, std::string_view path) {
  if (flock(fd.get(), LOCK_EX | LOCK_NB) == 0) return true;
  if (errno != EWOULDBLOCK) throw failure(errno, "lock", path);
  return false;
}

void set_option(int socket, int level, int name, int value) {
  setsockopt(socket, level, name, &value, sizeof value);
}

Doorbell::Doorbell() : fd_(must(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "create", "an eventfd")) {}

void Doorbell::ring() const { eventfd_write(fd(), 1); }

void Doorbell::clear() const {
  eventfd_t rings = 0;
  eventfd_read(fd(), &rings);
}

Descriptor make_proxy(int fd, uint32_t events) {
  Descriptor proxy(must(epoll_create1(EPOLL_CLOEXEC), "set up", "epoll"));
  epoll_event event{.events = events};
  must(epoll_ctl(proxy.get(), EPOLL_CTL_ADD, fd, &event), "watch", "a descriptor");
  return proxy;
}

}  // namespace millpond::os
