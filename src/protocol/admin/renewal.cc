#include "protocol/admin/renewal.h"

#include "protocol/admin/methods.h"

namespace millpond::admin {
namespace {

constexpr Duration kRenewalInterval = 2s;
constexpr Duration kRenewalTimeout = 3s;
constexpr Duration kNextManagerPause = 200ms;

}  // namespace

// A Client would choose the manager that answers first, which may be the one cut off from etcd.
Task<> keep_renewing(rpc::Network& network, std::vector<std::string> managers, uint64_t made_by) {
  pb::RenewalRequest request;
  request.set_made_by(made_by);
  for (size_t turn = 0;;) {
    rpc::Caller& manager = network.peer(managers.at(turn % managers.size()));
    const auto reply = co_await attempt(manager.call(kRenew, request, kRenewalTimeout));
    const bool served = reply || reply.error().code() == Code::kNotFound;
    if (!served) ++turn;
    co_await network.env().sleep(served ? kRenewalInterval : kNextManagerPause);
  }
}

}  // namespace millpond::admin
