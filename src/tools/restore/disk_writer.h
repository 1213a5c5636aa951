// Writes to one disk what many threads bring, in batches, over as many connections as they need.
// Calls block, and throw kIo.
#pragma once

#include <condition_variable>
#include <mutex>
#include <optional>
#include <set>
#include <stop_token>

#include "runtime/base/error.h"
#include "tools/backup/client.h"

namespace millpond::restore {

class DiskWriter {
 public:
  // Calls that wait for the disk throw once `stop` is requested.
  explicit DiskWriter(std::string uri, std::stop_token stop = {})
      : uri_(std::move(uri)), stop_(std::move(stop)) {}

  // No two changes may overlap.
  void write(uint64_t offset, const Bytes& data);
  void zero(uint64_t offset, uint64_t length);
  // Returns once the disk has acknowledged the changes of all calls that had returned.
  void flush();

 private:
  void send_if_full(std::unique_lock<std::mutex>& lock);
  void send(std::unique_lock<std::mutex>& lock);

  const std::string uri_;
  const std::stop_token stop_;
  std::mutex connecting_;
  std::mutex mutex_;
  std::condition_variable batch_ended_;
  std::vector<backup::Change> batch_;
  uint64_t batch_bytes_ = 0;
  uint64_t batches_ = 0;
  std::set<uint64_t> in_flight_;
  std::optional<Error> failure_;
  std::vector<std::unique_ptr<backup::Client>> idle_;
};

}  // namespace millpond::restore
