// Where a loop's requests wait while something beyond it is full. Owned by that loop's thread.
//
// A link or a drive serves in the order of arrival, so there every disk waits for every other, and
// whoever has most in flight gets most. This keeps no more in flight than fills it. The rest waits
// here, and goes by start-time fair queueing: disks that want more get the same for their weight,
// and one that wants less has savings and does not wait.
//
// Weights are multiplied by tenants' boosts, which logs work out from all their hosts' queues: see
// tenant_shares.h. Windows that fill the same thing settle in proportion to their disks' weights.
//
// It is open until it is engaged, and requests then need not come here at all.
#pragma once

#include <list>
#include <map>
#include <memory>

#include "protocol/log/log.pb.h"
#include "runtime/io/env.h"
#include "runtime/io/task_group.h"
#include "storage/admission/patience.h"

namespace millpond::admission {

// What a disk is due, beside others.
struct Weights {
  uint32_t disk = 1;
  uint32_t tenant = 0;
  uint32_t tenant_id = 0;
};

class FairQueue {
 public:
  class Flow;
  // A request in flight. It counts until it is destroyed, but not for long: one that is stuck holds
  // up no other.
  using Place = std::shared_ptr<void>;

  // With a `target`, it steers by the mean time for which places are held.
  FairQueue(Env& env, pb::TenantLoad::Resource resource, Duration target = {})
      : env_(env), resource_(resource), target_(target), patience_(env), task_(env) {}

  // It opens again once nothing has waited for some seconds.
  void engage();
  bool is_engaged() const { return is_engaged_; }
  // Once for each round trip: what requests have taken, and what they may with the widest window.
  // A narrower one may take longer, and so may any until holding back has proved to help.
  // With no delay, it holds nothing back.
  void steer(Duration delay, Duration target);
  // How long requests have lately waited here.
  Duration waited() const { return waited_; }

  void add_loads(pb::RenewRequest& request) const;
  void set_boosts(const pb::RenewRequest& request, const pb::RenewReply& reply);

 private:
  struct Request;
  struct Flight {
    Time began;
    uint64_t bytes;  // zero once it has stopped counting
  };

  double chance();
  double boost_of(uint32_t tenant) const;
  bool has_room(uint64_t bytes);
  Place admit(Request& request);
  void release(std::list<Flight>::iterator flight);
  void stop_counting(Flight& flight);
  void admit_waiting();
  Task<> run();
  void measure(double seconds);

  Env& env_;
  const pb::TenantLoad::Resource resource_;
  const Duration target_;
  bool is_engaged_ = false;

  // Virtual time is in bytes for a weight of 1.
  double virtual_now_ = 0;
  double virtual_at_engaging_ = 0;
  double virtual_at_measuring_ = 0;
  std::multimap<double, Request*> waiting_;  // by their virtual starts
  Time waited_at_;
  Duration waited_{};

  std::list<Flight> flights_;  // oldest first
  uint64_t in_flight_ = 0;
  size_t counted_ = 0;
  double window_ = 0;
  uint64_t most_in_flight_ = 0;  // these three in the present round
  Duration held_{};
  int64_t released_ = 0;
  Time steered_at_;
  Duration delay_{};  // as of then

  double passed_ = 0;  // bytes, since the last measuring
  double last_speed_ = 0;
  double speed_ = 0;       // of about a second
  double best_speed_ = 0;  // of late
  Patience patience_;

  Link busy_;          // the flows that have come since the last measuring, or wait
  double weight_ = 1;  // of those, by the parts of their shares that they used
  std::map<uint32_t, pb::TenantLoad> loads_;
  std::map<uint32_t, double> boosts_;
  TaskGroup task_;
};

// One disk's requests.
class FairQueue::Flow : Link {
 public:
  // Both outlive it, and it outlives its calls.
  Flow(FairQueue& queue, const Weights& weights) : queue_(queue), weights_(weights) {}

  bool is_free() const { return !queue_.is_engaged(); }
  Task<Place> enter(uint64_t bytes);

 private:
  friend class FairQueue;

  double weight() const { return weights_.disk * queue_.boost_of(weights_.tenant_id); }

  FairQueue& queue_;
  const Weights& weights_;
  double finish_ = 0;  // in virtual time, of its last request
  double served_ = 0;  // likewise, since the last measuring
  std::weak_ptr<void> last_place_;
  int waiting_ = 0;
  bool has_waited_ = false;  // since then
};

}  // namespace millpond::admission
