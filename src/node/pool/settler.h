// Copies scattered segments out of the log and into the pool, oldest first, on the pool's thread.
// It needs no host, network or metadata. A SettlingPolicy says when, and how fast.
#pragma once

#include <functional>
#include <set>

#include "node/pool/settling_policy.h"
#include "node/pool/store.h"
#include "runtime/io/remote.h"

namespace millpond::poolstore {

class Settler {
 public:
  // `suspect` hears of a segment that has a bad block. Mending it settles it.
  Settler(Env& env, Store& store, Remote<logstore::Lender> lender,
          std::function<void(const Name&)> suspect)
      : env_(env),
        store_(store),
        lender_(std::move(lender)),
        suspect_(std::move(suspect)),
        policy_(env.now()) {}

  // Until cancelled.
  Task<> run();
  // For a node that is to stop: has `run` settle everything now. Returns once it has, or settling
  // has stalled.
  Task<> finish();

 private:
  using Mode = SettlingPolicy::Mode;

  // Tells the log whether settling keeps up, and the policy what the log needs.
  Task<> look();
  Duration least_age() const;
  bool cannot_wait(const Name& name, const Store::Unsettled& segment) const;
  std::vector<Name> due();
  Task<> settle(Name name, Semaphore::Permit reading);

  Env& env_;
  Store& store_;
  Remote<logstore::Lender> lender_;
  std::function<void(const Name&)> suspect_;
  SettlingPolicy policy_;
  Time looked_at_;
  Duration thread_wait_{};        // how long a look takes
  std::map<Name, Time> put_off_;  // until then, after a failure
  std::set<Name> found_bad_;      // since `finish` began
  uint64_t settled_ = 0;          // bytes
  std::multiset<Time> storing_;   // when each copy that the store is writing was given to it
  bool finishing_ = false;
};

}  // namespace millpond::poolstore
