#include "manager/commands/lost_hosts.h"

#include <algorithm>

#include "manager/commands/attach_reads.h"
#include "runtime/base/outcome.h"
#include "runtime/base/probe.h"

namespace millpond::manager {

void LostHosts::add_name(std::set<std::string> hosts) {
  distinct_.insert(hosts);
  names_.push_back(std::move(hosts));
}

const std::string* LostHosts::find_lost(const std::set<std::string>& hosts) const {
  const auto lost = std::ranges::find_if(hosts, [this](const std::string& name) {
    const pb::Host* host = context_.roster.host(name);
    return host != nullptr && context_.hosts.is_silent(host->session());
  });
  return lost == hosts.end() ? nullptr : &*lost;
}

Task<bool> LostHosts::excuse(size_t name, Task<bool> step, pb::Outcome& outcome,
                             const bool& begun) {
  const Result<bool> done = co_await attempt(std::move(step));
  if (done || done.error().code() != Code::kUnavailable || distinct_.size() == 1)
    co_return unwrap(done);
  // A connection breaks sooner than its host is silent.
  if (context_.attempt.in_doubt) {
    for (const std::string& host : names_[name]) co_await await_verdict(context_, host);
  }
  const std::string* host = find_lost(names_[name]);
  const auto has_lost_one = [this](const auto& hosts) { return find_lost(hosts) != nullptr; };
  if (host == nullptr || std::ranges::all_of(distinct_, has_lost_one)) throw Error(done.error());
  probe("manager.name_lacks_its_host");
  const Error down(Code::kUnavailable, "host {} is down; start it, or wait for its disks to move",
                   *host);
  outcome.set_code(static_cast<uint32_t>(down.code()));
  outcome.set_error((begun || context_.attempt.in_doubt ? left_open(down) : down).what());
  co_return true;
}

// No name can have been in doubt for another reason, or the whole command would have failed.
Task<> LostHosts::void_orders() {
  if (!context_.attempt.in_doubt || context_.attempt.requester == nullptr) co_return;
  co_await context_.attempt.requester->end_era();
  context_.attempt.in_doubt = false;
}

}  // namespace millpond::manager
