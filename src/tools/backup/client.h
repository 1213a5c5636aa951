// A blocking NBD client, for moving a backup's changes. Every call throws kIo. If its connection
// breaks it makes another, and repeats the call.
#pragma once

#include <functional>
#include <memory>
#include <stop_token>
#include <string>
#include <vector>

#include "tools/backup/format.h"

struct nbd_handle;

namespace millpond::backup {

class Client {
 public:
  struct Run {
    uint64_t length = 0;
    bool flagged = false;  // a hole of zeros, or dirty, as the context has it
  };

  // The server must select one of `contexts`, for block status. `check` is called once each
  // connection is open, and may throw.
  Client(std::string uri, std::vector<std::string> contexts, std::function<void()> check = [] {});
  // Runs `server`, which serves this one connection by socket activation. No other is made.
  explicit Client(std::vector<std::string> server);

  // From then on, a read or a write that waits for the server throws, and so ends this client's
  // use.
  void give_up_at(std::stop_token stop) { stop_ = std::move(stop); }

  // Runs from `offset` on: at least one, and covering at most `length`.
  std::vector<Run> status(uint64_t offset, uint64_t length);
  // These two have the whole batch in flight together. A read fills the buffers that are there.
  void read(std::span<Change> changes);
  void write(std::span<const Change> changes);

 private:
  bool connect();
  void persist(const std::function<void()>& requests);
  void read_once(std::span<Change> changes);
  void write_once(std::span<const Change> changes);
  void await(const std::vector<int64_t>& cookies);

  std::string uri_;
  std::vector<std::string> contexts_;
  std::function<void()> check_;
  std::stop_token stop_;
  std::unique_ptr<nbd_handle, void (*)(nbd_handle*)> handle_;
};

}  // namespace millpond::backup
