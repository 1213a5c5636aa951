// Answers owners that ask for their records back, in bounded memory. Belongs to the log's thread.
#pragma once

#include "node/log/device.h"
#include "node/log/index.h"
#include "runtime/io/sync.h"

namespace millpond::logstore {

class Fetcher {
 public:
  Fetcher(Env& env, Device& device, Index& index) : env_(env), device_(device), index_(index) {}

  // As log::kFetch says.
  Task<Rope> fetch(pb::FetchRequest request);

 private:
  Env& env_;
  Device& device_;
  Index& index_;
  Semaphore memory_{128 * kMiB};
};

}  // namespace millpond::logstore
