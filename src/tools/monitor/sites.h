// What a role shows over HTTP. It runs on a thread of its own and asks the role by RPC, as any
// client would, so the role's loop never waits for a browser or formats a page.
#pragma once

#include <string>
#include <vector>

#include "runtime/rpc/network.h"

namespace millpond::monitor {

struct Options {
  std::string role;
  std::string name;
  std::string metrics_address{};  // these two are empty for none
  std::string page_address{};
  std::vector<std::string> members{};  // a host's address, or a node's two
  std::string manager{};               // a manager's address
};

// Runs until cancelled. An address that is taken earns a warning, and never stops the role.
Task<> serve(rpc::Network& network, Options options);

}  // namespace millpond::monitor
