// The manager's web page, and the data that it fetches. Owned by one thread.
#pragma once

#include "runtime/io/sync.h"
#include "tools/monitor/http.h"
#include "tools/monitor/observer.h"

namespace millpond::monitor {

class Page {
 public:
  Page(rpc::Network& network, const std::string& manager)
      : env_(network.env()), client_(network, {manager}, 1s), observer_(network, {manager}) {}

  // This outlives the site.
  Site site(std::string address);

 private:
  // An answer that all viewers share, so that many cost what one does.
  struct Shared {
    Duration life;
    Task<std::string> (Page::*make)();
    Semaphore turn{};
    std::string text{};
    Time good_until = Time::min();
  };

  Task<std::string> fetch(Shared& shared);
  Task<std::string> activity();
  Task<std::string> disks();
  Task<std::string> tenants();
  Task<std::string> history(std::string disk);

  Env& env_;
  admin::Client client_;
  Observer observer_;
  Shared activity_{800ms, &Page::activity};
  Shared disks_{5s, &Page::disks};
  Shared tenants_{5s, &Page::tenants};
};

}  // namespace millpond::monitor
