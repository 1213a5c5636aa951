// A blocking NBD client, for moving a backup's changes. Every call throws kIo.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "tools/backup/format.h"

struct nbd_handle;

namespace millpond::backup {

class Client {
 public:
  struct Run {
    uint64_t length = 0;
    bool flagged = false;  // a hole, or dirty, as the context has it
  };

  // The server must select one of `contexts`, for block status.
  Client(const std::string& uri, const std::vector<std::string>& contexts);

  // Runs from `offset` on: at least one, and covering at most `length`.
  std::vector<Run> status(uint64_t offset, uint64_t length);
  // These two have the whole batch in flight together. A read fills the buffers that are there.
  void read(std::span<Change> changes);
  void write(std::span<const Change> changes);

 private:
  void await(const std::vector<int64_t>& cookies);

  std::unique_ptr<nbd_handle, void (*)(nbd_handle*)> handle_;
};

}  // namespace millpond::backup
