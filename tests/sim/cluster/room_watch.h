// The rule that an acknowledged write has its room: no destage goes on failing for lack of it.
#pragma once

#include "sim/cluster/stage.h"

namespace millpond::sim {

// Gives a plan small pools, and guests that fill them within seconds.
void plan_full_pools(Plan& plan);

class RoomWatch {
 public:
  // It only listens to the commits, in which an owner says that its destage has failed for 5 s.
  explicit RoomWatch(Stage& stage);

  // Empty while the rule holds.
  const std::string& violation() const { return violation_; }

 private:
  void judge(const pb::Disk& disk);

  Stage& stage_;
  std::string violation_;
};

// Detaches every disk, which takes the destage of all that it has acknowledged.
Task<> destage_everything(Stage& stage);

}  // namespace millpond::sim
