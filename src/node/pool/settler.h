// Copies scattered segments out of the log and into the pool, oldest first, on the pool's thread.
// It needs no host, network or metadata.
//
// A storm is not the time for it. It works while the log is quiet, and otherwise only on segments
// that have outlasted any storm. A log that fills meanwhile stops lending, and hosts send values.
// journal/destage-by-reference.md has the alternatives.
#pragma once

#include <functional>
#include <set>

#include "node/pool/store.h"
#include "runtime/io/remote.h"
#include "storage/admission/flow.h"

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
        intake_(env.now()) {}
  uint64_t last_stored_ = 0;  // by the log
  Time last_stored_at_{};

  // Until cancelled.
  Task<> run();
  // For a node that is to stop: has `run` settle everything now. Returns once it has, or settling
  // has stalled.
  Task<> finish();

 private:
  Task<bool> log_is_quiet();
  std::vector<Name> due(bool quiet);
  Task<> settle(Name name);

  Env& env_;
  Store& store_;
  Remote<logstore::Lender> lender_;
  std::function<void(const Name&)> suspect_;
  admission::Flow intake_;
  std::map<Name, Time> put_off_;  // until then, after a failure
  std::set<Name> found_bad_;      // since `finish` began
  uint64_t settled_ = 0;
  int storing_ = 0;
  bool finishing_ = false;
};

}  // namespace millpond::poolstore
