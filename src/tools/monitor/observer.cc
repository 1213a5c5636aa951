#include "tools/monitor/observer.h"

#include "protocol/admin/problems.h"
#include "protocol/cluster/figures.h"
#include "protocol/meta/tenants.h"

namespace millpond::monitor {
namespace {

constexpr Duration kFirstInterval = 500ms;
constexpr Duration kMemberPatience = 500ms;

void keep_disks_of(const std::string& tenant, pb::Figures& figures) {
  for (pb::DiskFigures& disk : std::exchange(*figures.mutable_disks(), {})) {
    if (meta::tenant_of(disk.name()) != tenant) continue;
    disk.set_name(meta::local_name(tenant, disk.name()));
    *figures.add_disks() = std::move(disk);
  }
}

}  // namespace

void report_outage(pb::ClusterStatus& status, const Error& error) {
  status.set_health("unavailable");
  status.clear_problems();
  status.clear_maintenance();
  admin::add(status, "no-manager", pb::Problem::UNAVAILABLE, "no manager answers", error.what(),
             "start a manager; attached disks carry on until the log is full");
}

Task<Observer::View> Observer::look(Duration memory, std::vector<std::string> chosen_disks) {
  Env& env = network_.env();
  // A status takes seconds just after a failure, which is when rates matter most. So it is waited
  // for only at first, and otherwise trails them by one look.
  if (tasks_.empty()) tasks_.spawn(refresh_status());
  if (last_looked_ < env.now() - memory) {
    co_await tasks_.join();
    last_ = co_await sample();
    co_await env.sleep(kFirstInterval);
  }
  Sample next = co_await sample();
  View view{status_, compare(status_, last_, next, chosen_disks)};
  last_ = std::move(next);
  last_looked_ = env.now();
  co_return view;
}

Task<> Observer::refresh_status() {
  Result<pb::ClusterStatus> status =
      co_await attempt(client_.call(admin::kStatus, admin::health_request()));
  if (status) {
    status_ = std::move(*status);
  } else {
    report_outage(status_, status.error());
  }
}

Task<Sample> Observer::sample() {
  Sample sample;
  std::vector<Task<>> asks;
  for (const pb::NodeStatus& node : status_.nodes()) {
    if (!node.up()) continue;
    asks.push_back(ask(node.log_address(), sample));
    asks.push_back(ask(node.pool_address(), sample));
  }
  for (const pb::HostStatus& host : status_.hosts()) {
    if (host.up()) asks.push_back(ask(host.address(), sample));
  }
  co_await run_all(network_.env(), std::move(asks));
  co_return sample;
}

Task<> Observer::ask(std::string address, Sample& sample) {
  pb::FiguresRequest request;
  request.set_disks(true);
  Result<pb::Figures> figures =
      co_await attempt(network_.peer(address).call(cluster::kFigures, request, kMemberPatience));
  if (!figures) co_return;
  if (!tenant_.empty()) keep_disks_of(tenant_, *figures);
  sample[address] = std::move(*figures);
}

}  // namespace millpond::monitor
