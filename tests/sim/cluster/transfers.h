// Imports and exports, as far as managers see them: temporary disks and snapshots, whose commands
// finish, die, or wake from a pause just as the cluster reaps them.
#pragma once

#include "sim/cluster/operator.h"

namespace millpond::sim {

class Transfers {
 public:
  Transfers(Stage& stage, const Operator& people) : stage_(stage), people_(people) {}

  // Until the stage is calm, and all that was started has ended.
  Task<> run();
  // Throws while anything temporary is left.
  Task<> require_tidy() const;
  // Throws if a finished import is gone.
  void require_finished_kept() const;

 private:
  // Whether the command is known to have succeeded.
  template <class Request, class Reply>
  Task<bool> succeeds(rpc::Method<Request, Reply> method, Request request);
  Task<> import_disk(uint64_t intent);
  Task<> export_disk(uint64_t intent);

  Stage& stage_;
  const Operator& people_;
  std::vector<std::string> finished_;
};

}  // namespace millpond::sim
