// Keeps a host that is lost from failing the names of a command that do not need it.
//
// A name that is unavailable usually fails its whole command, which the client then repeats: the
// fault may be one manager's, or soon over. But no manager could reach a host that its logs do not
// hear, and the other names must not wait for it.
#pragma once

#include <set>
#include <string>
#include <vector>

#include "manager/commands/context.h"

namespace millpond::manager {

class LostHosts {
 public:
  explicit LostHosts(Context& context) : context_(context) {}

  // For each name in turn, the hosts that it cannot do without.
  void add_name(std::set<std::string> hosts);
  // A step for `converge`. If it fails for a lost host, while another name has none, that becomes
  // the name's outcome.
  Task<bool> excuse(size_t name, Task<bool> step, pb::Outcome& outcome, const bool& begun);
  // Call it before the command answers. Such a host may only be paused, with an order unread.
  Task<> void_orders();

 private:
  const std::string* find_lost(const std::set<std::string>& hosts) const;

  Context& context_;
  std::vector<std::set<std::string>> names_;
  std::set<std::set<std::string>> distinct_;
};

}  // namespace millpond::manager
