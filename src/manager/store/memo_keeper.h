// A manager's memo, and its file: see protocol/cluster/memo.h.
#pragma once

#include <functional>
#include <string>

#include "protocol/cluster/memo.h"
#include "protocol/meta/records.pb.h"
#include "runtime/io/env.h"
#include "runtime/io/sync.h"

namespace millpond::manager {

class MemoKeeper {
 public:
  // `store` replaces the file durably, and may block. `stored` is what it was last given.
  MemoKeeper(Env& env, std::string_view stored, std::function<void(const std::string&)> store);

  const pb::Memo& memo() const { return memo_; }

  // These return once the file has it, or has failed: the next call then tries again. Within one
  // run, leaps only rise.
  Task<> note_seen(const pb::Cluster& cluster, uint32_t leap);
  Task<> note_counted(pb::Memo::Counted counted);

 private:
  Task<> write();

  Env& env_;
  std::function<void(const std::string&)> store_;
  pb::Memo memo_;
  std::string stored_;  // empty while that is in doubt
  bool is_failing_ = false;
  uint32_t leap_ = 0;
  Semaphore writing_{1};
};

}  // namespace millpond::manager
