// What a role shows over HTTP. It runs on a thread of its own and asks the role by RPC, as any
// client would, so the role's loop never waits for a browser or formats a page.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "runtime/rpc/network.h"

namespace millpond::monitor {

// A host, or one drive of a node.
struct Member {
  std::string name;
  std::vector<std::string> addresses;  // that answer cluster::kFigures
};

struct Options {
  std::string role;
  std::string name;
  std::string metrics_address{};  // these two are empty for none
  std::string page_address{};
  std::function<Task<std::vector<Member>>(Env&)> members{};  // called on the monitor's thread
  std::string manager{};                                     // a manager's address
};

// Runs until cancelled. An address that is taken earns a warning, and never stops the role.
Task<> serve(rpc::Network& network, Options options);

}  // namespace millpond::monitor
