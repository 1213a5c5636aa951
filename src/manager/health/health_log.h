// Logs the troubles that no one step causes, once when each begins and once when it ends.
#pragma once

#include <map>
#include <string>

#include "manager/commands/context.h"
#include "manager/membership/peers.h"

namespace millpond::manager {

class HealthLog {
 public:
  HealthLog(const Context& context, const Peers& peers)
      : context_(context), peers_(peers), tasks_(context.env()) {
    tasks_.spawn(run());
  }

 private:
  struct Trouble {
    std::string ending;
    Time ends;  // unless it is seen again
    int probe_results = 0;
  };

  Task<> run();
  void look();
  // `beginning` also names the trouble. One that comes and goes within `linger` is told once.
  void see(const std::string& beginning, std::string ending, Duration linger = 0s);

  const Context& context_;
  const Peers& peers_;
  std::map<std::string, Trouble> troubles_;
  TaskGroup tasks_;
};

}  // namespace millpond::manager
