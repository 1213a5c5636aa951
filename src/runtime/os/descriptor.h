// File descriptors, and the errors of system calls.
#pragma once

#include <cerrno>
#include <string_view>
#include <utility>

#include "runtime/base/error.h"

namespace millpond::os {

// "cannot ACTION SUBJECT: reason". The code kIo is narrowed to one that fits `number`, if any does.
Error failure(int number, std::string_view action, std::string_view subject, Code code = Code::kIo);

// Passes on the result of a system call, or throws for errno if it is negative.
template <class T>
T must(T result, std::string_view action, std::string_view subject) {
  if (result < 0) throw failure(errno, action, subject);
  return result;
}

// Owns a descriptor, or nothing if that is negative.
class Descriptor {
 public:
  explicit Descriptor(int fd = -1) : fd_(fd) {}
  Descriptor(Descriptor&& other) noexcept : fd_(std::exchange(other.fd_, -1)) {}
  Descriptor& operator=(Descriptor other) noexcept {
    std::swap(fd_, other.fd_);
    return *this;
  }
  ~Descriptor();

  int get() const { return fd_; }
  explicit operator bool() const { return fd_ >= 0; }
  // Hands it to a library that will close it.
  int release() { return std::exchange(fd_, -1); }

 private:
  int fd_;
};

// Locks the file until `fd` is closed. False if another holds it; `path` is for a failure's
// message.
bool lock_if_free(const Descriptor& fd, std::string_view path);

// For options that a socket can do without.
void set_option(int socket, int level, int name, int value);

// A descriptor that is readable from ring() until clear(). Any thread or signal handler may ring.
class Doorbell {
 public:
  Doorbell();

  void ring() const;
  void clear() const;
  int fd() const { return fd_.get(); }

 private:
  Descriptor fd_;
};

// A descriptor that is readable while `fd` has one of `events`, POLLERR or POLLHUP. Waiting on it
// differs from waiting on `fd` under io_uring, which also reports POLLRDHUP unasked, and keeps what
// it polls open until some time after a cancellation or the death of the process.
Descriptor make_proxy(int fd, uint32_t events);

}  // namespace millpond::os
