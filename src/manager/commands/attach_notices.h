// Tells every manager's failover which lost disks an attach command is taking.
// See manager/placement/announcements.h.
#pragma once

#include <map>
#include <string>

#include "manager/commands/context.h"

namespace millpond::manager {

class AttachNotices {
 public:
  explicit AttachNotices(Context& context) : context_(context), tasks_(context.env()) {}

  // `name` is its place in the command, and `to` is empty if no host has been chosen.
  void add(size_t name, const pb::Disk& disk, std::string to);
  // One notice, which covers the command's next step.
  void give();
  // From now on, until the command ends.
  void keep_giving();
  void finish(size_t name);

 private:
  struct Taking {
    std::string disk;
    SessionId from = 0;
    std::string to;
  };

  Task<> repeat();
  Task<> send(std::string manager, pb::HelloRequest notice);

  Context& context_;
  std::map<size_t, Taking> unfinished_;
  TaskGroup tasks_;
};

}  // namespace millpond::manager
