#include "storage/admission/tenant_shares.h"

#include <algorithm>

#include "protocol/log/protocol.h"

namespace millpond::admission {

void TenantShares::answer(Time now, const pb::RenewRequest& request, pb::RenewReply& reply) {
  reply.set_has_tenants(has_rivals_);
  if (request.tenants().empty()) {
    if (!request.disks().empty() && !reports_.contains(request.session()))
      plain_disks_until_ = now + log::kLease;
    return;
  }
  reports_[request.session()] = {now, {request.tenants().begin(), request.tenants().end()}};
  for (const pb::TenantLoad& load : request.tenants()) {
    const auto boost = boosts_.find({load.tenant(), load.resource()});
    reply.add_boosts(boost == boosts_.end() ? 1 : static_cast<float>(boost->second));
  }
}

double TenantShares::update(Time now) {
  struct Sum {
    double weight = 1;
    double plain = 0;
    double boosted = 0;
  };
  std::erase_if(reports_, [now](const auto& each) { return each.second.time + log::kLease < now; });
  std::map<Key, Sum> sums;
  for (const auto& [session, report] : reports_) {
    for (const pb::TenantLoad& load : report.loads) {
      Sum& sum = sums[{load.tenant(), load.resource()}];
      sum.weight = std::max<double>(sum.weight, load.weight());
      sum.plain += load.plain_shares();
      sum.boosted += load.boosted_shares();
    }
  }
  const uint32_t lowest = sums.empty() || now < plain_disks_until_ ? 0 : sums.begin()->first.first;
  has_rivals_ = !sums.empty() && sums.rbegin()->first.first != lowest;
  // The shares that go with a tenant's weight of 1.
  std::map<pb::TenantLoad::Resource, double> levels;
  for (const auto& [key, sum] : sums)
    levels[key.second] = std::max(levels[key.second], sum.plain / sum.weight);
  boosts_.clear();
  double added = 0;
  for (const auto& [key, sum] : sums) {
    const double boost =
        std::max(levels[key.second] * sum.weight / std::max(sum.boosted, 1.0), 1.0);
    boosts_[key] = boost;
    if (key.second == pb::TenantLoad::CREDITS) added += (boost - 1) * sum.boosted;
  }
  return added;
}

}  // namespace millpond::admission
