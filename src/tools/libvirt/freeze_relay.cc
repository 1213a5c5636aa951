#include "tools/libvirt/freeze_relay.h"

#include <absl/cleanup/cleanup.h>

#include "protocol/control/freezes.h"
#include "runtime/io/sync.h"

namespace millpond::libvirt {
namespace {

constexpr Duration kLongestPoll = 5s;
// It ends before the service's own limit, so that a guest which counts as frozen is so.
constexpr Duration kLongestHold = control::kLongestFreeze - 2s;

class FreezeRelay {
 public:
  explicit FreezeRelay(Env& env) : env_(env) {}

  Task<pb::Freeze> freeze(pb::Freeze order) {
    const Promise<> frozen = awaited_[order.id()];
    const absl::Cleanup forget = [&] {
      awaited_.erase(order.id());
      unsent_.erase(order.id());
    };
    unsent_[order.id()] = order;
    ordered_.notify_all();
    co_await attempt(frozen.get(service_due_));
    if (unsent_.contains(order.id())) {
      throw Error(Code::kNotFound, "millpond-libvirt does not run on its host's machine");
    }
    co_await frozen.get(env_.now() + control::kPatienceWithAgent);
    co_return order;
  }

  Task<pb::Freeze> thaw(pb::Freeze order) {
    const auto hold = holds_.find(order.id());
    if (hold == holds_.end() || env_.now() >= hold->second.until) {
      throw Error(Code::kStale, "its guest was thawed before the snapshot was taken");
    }
    // A service that has died meanwhile may have thawed it.
    const Promise<> confirmed = awaited_[order.id()];
    const absl::Cleanup forget = [&] { awaited_.erase(order.id()); };
    hold->second.released.set();
    co_await confirmed.get(env_.now() + 2s);
    co_return order;
  }

  Task<pb::FreezeList> await_orders(pb::FreezeList list) {
    service_due_ = env_.now() + kLongestPoll + 2s;
    for (const pb::Freeze& taken : list.freezes()) unsent_.erase(taken.id());
    list.Clear();
    if (unsent_.empty()) co_await ordered_.wait_until(env_.now() + kLongestPoll);
    for (const auto& [id, order] : unsent_) *list.add_freezes() = order;
    co_return list;
  }

  Task<pb::Freeze> confirm(pb::Freeze report) {
    if (const auto found = awaited_.find(report.id()); found != awaited_.end()) found->second.set();
    co_return report;
  }

  Task<pb::Freeze> hold(pb::Freeze report) {
    unsent_.erase(report.id());
    const auto awaited = awaited_.find(report.id());
    if (awaited == awaited_.end() || awaited->second.is_ready()) co_return report;
    if (!report.failure().empty()) {
      awaited->second.fail(Error(Code::kIo, "{}", report.failure()));
      co_return report;
    }
    const Hold hold = holds_[report.id()] = {env_.now() + kLongestHold};
    const absl::Cleanup forget = [&] { holds_.erase(report.id()); };
    awaited->second.set();
    co_await hold.released.get(hold.until);
    co_return report;
  }

 private:
  struct Hold {
    Time until;
    Promise<> released{};
  };

  Env& env_;
  Time service_due_ = env_.now() + 2s;  // when it will have asked again, if it runs
  Condition ordered_;
  std::map<uint64_t, pb::Freeze> unsent_;
  std::map<uint64_t, Promise<>> awaited_;
  std::map<uint64_t, Hold> holds_;
};

}  // namespace

Task<> relay_freezes(cluster::Workplace place, rpc::Router& router) {
  const auto relay = std::make_shared<FreezeRelay>(place.network.env());
  router.on(control::kFreezeGuest, std::bind_front(&FreezeRelay::freeze, relay));
  router.on(control::kThawGuest, std::bind_front(&FreezeRelay::thaw, relay));
  router.on(control::kAwaitFreezes, std::bind_front(&FreezeRelay::await_orders, relay));
  router.on(control::kGuestFrozen, std::bind_front(&FreezeRelay::hold, relay));
  router.on(control::kStillFrozen, std::bind_front(&FreezeRelay::confirm, relay));
  co_await place.network.env().sleep_until(kNever);
}

}  // namespace millpond::libvirt
