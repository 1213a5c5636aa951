// What hosts have lately offered a manager, and when each batch is to be stored.
#pragma once

#include <map>
#include <memory>
#include <vector>

#include "protocol/control/load.h"

namespace millpond::histories {

// Rows that other threads may read.
using Texts = std::vector<std::shared_ptr<const std::string>>;

class Batches {
 public:
  // Whether taken or not, so that a drive that hangs does not fill the memory.
  void forget_old(Time now);
  void add(pb::LoadBatches offered, Time now);

  Texts all() const;
  // Those that will not grow, and that were not taken before. At kNever, none will.
  Texts take_final(Time now);

 private:
  struct Batch {
    std::shared_ptr<const std::string> rows;
    Time offered;
    bool closed = false;
    bool taken = false;
  };

  std::map<uint64_t, Batch> batches_;  // by source
};

}  // namespace millpond::histories
