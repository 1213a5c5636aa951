// Store::changes, from etcd's watches. A watch stays open, so that whoever has taken some changes
// finds the next ones waiting. It covers every key, since only then has its history no gaps.
// As with reads, a change counts only if two members give it.
#pragma once

#include <functional>
#include <list>
#include <memory>

#include "manager/etcd/gateway.h"
#include "protocol/meta/store.pb.h"
#include "runtime/base/ids.h"

namespace millpond::etcd {

class Watches {
 public:
  Watches(Env& env, Gateway& gateway, std::string prefix, std::function<void()> on_difference);
  ~Watches();

  Task<pb::Changes> changes(Revision after);

 private:
  class Stream;
  class Watch;

  Env& env_;
  Gateway& gateway_;
  std::string prefix_;
  std::function<void()> on_difference_;
  std::list<std::unique_ptr<Watch>> idle_;  // oldest first
  uint64_t sessions_ = 0;
};

}  // namespace millpond::etcd
