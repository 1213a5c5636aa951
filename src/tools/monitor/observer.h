// Watches a cluster from outside: a manager says who is in it, and each member gives its own
// figures. It does nothing between looks, so nobody pays for it then. Owned by one thread.
#pragma once

#include "protocol/admin/client.h"
#include "runtime/io/task_group.h"
#include "tools/monitor/activity.h"

namespace millpond::monitor {

// What stands for a status when no manager gives one.
void report_outage(pb::ClusterStatus& status, const Error& error);

class Observer {
 public:
  struct View {
    pb::ClusterStatus status;
    Activity activity;
  };

  // With a tenant it lists only that one's disks, by their local names.
  Observer(rpc::Network& network, std::vector<std::string> managers, std::string tenant = {})
      : network_(network),
        client_(network, std::move(managers), 1s),
        tenant_(std::move(tenant)),
        tasks_(network.env()) {}

  // The activity since the last look, or, if that was more than `memory` ago, in the next half
  // second. While no manager answers, it goes on with the members that it knew. One at a time.
  Task<View> look(Duration memory, std::vector<std::string> chosen_disks = {});

 private:
  Task<> refresh_status();
  Task<Sample> sample();
  Task<> ask(std::string address, Sample& sample);

  rpc::Network& network_;
  admin::Client client_;
  std::string tenant_;
  pb::ClusterStatus status_;
  Sample last_;
  Time last_looked_ = Time::min();
  TaskGroup tasks_;
};

}  // namespace millpond::monitor
