// Holds back a member's answers until its copy has been checked since it started. For one thread.
//
// A record whose key is damaged vanishes, or goes back to an earlier value, when etcd starts. If
// two members share the damage they agree on that, and only a look at every record shows it.
#pragma once

#include "manager/etcd/comparison.h"

namespace millpond::etcd {

class FirstCheck {
 public:
  // Who gave an answer.
  struct Voice {
    size_t place = 0;
    uint64_t member = 0;
    uint64_t term = 0;

    bool operator==(const Voice&) const = default;
  };

  FirstCheck(Env& env, const Options& options, Comparison& comparison);

  // For members that gave the same answer. Throws kUnavailable unless one of them is sound.
  Task<> require_any(std::vector<Voice> voices);
  // When that member's process started. Empty if it does not say, and nothing if it is silent.
  Task<std::optional<std::string>> start_of(size_t place);

 private:
  struct Checked {
    Voice voice;
    std::string started;  // as its metrics say
  };

  Task<> check(Voice voice, std::string started);

  const Options& options_;
  Comparison& comparison_;
  Http http_;
  std::vector<Checked> checked_;
  Semaphore checking_{1};
};

}  // namespace millpond::etcd
