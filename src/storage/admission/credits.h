// A host's credits for writing, and each disk's account of them. Owned by the host's thread.
//
// Every account earns the lowest share that any of the host's logs grants, or its ledger of the
// pool's room, times its weight. So disks that want more get the same, whatever their depth, their
// request size or their host, and one that wants less always has some saved and never waits.
//
// Every write also adds to a tab, which the light rate pays off while the disk is not waiting. One
// whose tab is short goes on whatever its balance, so a share that dips stops only the heavy disks.
// The tab is kept between shortages too, since it tells the two apart when one begins.
//
// A busy disk's earnings are also multiplied by its tenant's boost: see tenant_shares.h.
#pragma once

#include <functional>
#include <list>
#include <map>

#include "protocol/log/log.pb.h"
#include "runtime/base/ids.h"
#include "runtime/io/env.h"
#include "runtime/io/sync.h"
#include "storage/admission/cost.h"
#include "storage/admission/fair_queue.h"

namespace millpond::admission {

class Account;

class Credits {
 public:
  // In place of a node, for the grant of the RoomLedger.
  static constexpr NodeId kRoom = 0;

  explicit Credits(Env& env) : env_(env) {}

  // Replaces the node's last grant. One with no share withdraws it.
  void set_grant(NodeId node, Grant grant);
  // The same for its boosts, which count while its grant is the lowest.
  void set_boosts(NodeId node, const pb::RenewRequest& request, const pb::RenewReply& reply);
  // Adds nothing if neither this host nor the log has a tenant but `default`.
  void add_loads(pb::RenewRequest& request, bool log_has_tenants);
  bool are_waited_for() const { return changed_.has_waiters(); }
  bool has_grant(NodeId node) const { return grants_.contains(node); }
  bool is_lowest(NodeId node) const {
    const auto found = grants_.find(node);
    return found != grants_.end() && found->second.share == lowest_.share;
  }
  // Of all the accounts.
  uint64_t weight() const { return weight_; }

 private:
  friend class Account;

  // What a unit of weight has earned since the present shortage began.
  double earned(Time now) const;
  double boost_of(uint32_t tenant) const;

  Env& env_;
  std::map<NodeId, Grant> grants_;
  Grant lowest_;
  uint64_t shortage_ = 0;  // counts them
  double earned_ = 0;
  Time earned_at_;
  uint64_t weight_ = 0;
  Condition changed_;

  std::list<Account*> accounts_;
  std::map<uint32_t, pb::TenantLoad> loads_;
  Time measured_at_;
  std::map<uint32_t, double> boosts_;
};

class Account {
 public:
  explicit Account(Credits& credits)
      : credits_(credits), place_(credits.accounts_.insert(credits.accounts_.end(), this)) {
    credits.weight_ += weights_.disk;
  }
  Account(const Account&) = delete;
  ~Account() {
    credits_.weight_ -= weights_.disk;
    credits_.accounts_.erase(place_);
  }

  void set_weight(uint32_t weight);
  void set_tenant(uint32_t tenant, uint32_t weight) {
    weights_.tenant_id = tenant;
    weights_.tenant = weight;
  }
  const Weights& weights() const { return weights_; }
  // Lets every write through from now on.
  void close();

  // Whether spend() would neither wait nor count anything.
  bool is_free() const { return credits_.lowest_.share == 0 && queue_.held() == 0; }
  // For every write, whether or not it had to be paid for.
  void note_write(uint64_t credits);
  // Callers are served in order. One that would have to wait pays nothing once it `gives_up`.
  Task<> spend(uint64_t credits, std::function<bool()> gives_up = {});

 private:
  friend class Credits;

  void measure(double seconds, pb::TenantLoad& load);
  void collect(double waiting_for);
  double take_seconds_for_tab();
  bool spend_as_light(double price);

  Credits& credits_;
  const std::list<Account*>::iterator place_;
  Weights weights_;
  bool closed_ = false;
  uint64_t shortage_ = 0;
  double collected_ = 0;  // Credits::earned, when last added to the balance
  double balance_ = 0;
  double tab_ = 0;
  Time tab_paid_until_;
  Semaphore queue_;

  double spent_ = 0;  // since it was last measured
  double speed_ = 0;
  bool has_waited_ = false;  // likewise
  double boost_ = 1;
  double most_boost_ = 1;
};

}  // namespace millpond::admission
