// The name of a listening unix socket. A lock on a file beside it holds the name, so that two
// starting processes cannot each take the other's socket for a stale one.
#pragma once

#include <string>

#include "runtime/os/endpoint.h"

namespace millpond::os {

class SocketFile {
 public:
  // Removes a stale socket. Throws kBusy if somebody listens, and kExists for another kind of file.
  SocketFile(std::string path, const Endpoint& endpoint);
  SocketFile(const SocketFile&) = delete;
  SocketFile& operator=(const SocketFile&) = delete;
  ~SocketFile();

  // To its owner, and to `group` if one is named. Call it between bind() and listen(), when nobody
  // can connect yet.
  void restrict_to(const std::string& group) const;

 private:
  std::string path_;
  Descriptor lock_;
};

}  // namespace millpond::os
