// A disk as a FUSE file system of one file, for a loop device to stand on. The kernel caches
// nothing of it, so a write returns only once the host has acknowledged it. One thread.
#pragma once

#include <filesystem>
#include <memory>

#include "tools/device/held_writes.h"

struct fuse_session;

namespace millpond::device {

class FuseFile {
 public:
  // Mounts it over the file `path`, until this is destroyed. Throws kIo.
  FuseFile(const Link& link, HeldWrites& way_in, const std::filesystem::path& path);

  // It can be opened once, and is of no use after it has been closed.
  bool was_opened() const { return state_ != State::kNew; }
  bool is_closed() const { return state_ == State::kClosed; }

  int fd() const;
  // For when fd() is readable.
  void take_request();

 private:
  enum class State : uint8_t { kNew, kOpen, kClosed };
  struct Operations;

  const Link& link_;
  HeldWrites& way_in_;
  State state_ = State::kNew;
  std::unique_ptr<void, void (*)(void*)> buffer_;
  std::unique_ptr<fuse_session, void (*)(fuse_session*)> session_;
};

}  // namespace millpond::device
