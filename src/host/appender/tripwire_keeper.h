// Keeps a tripwire from one of a host's loops to one log, for as long as reads want it. Owned by
// that loop's thread.
//
// An acknowledgement stands for the log's answer, but only to what was asked before its bytes were
// sent, and only for terms that the log had tied to this tripwire by then.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <functional>
#include <memory>

#include "protocol/log/confirmation.h"
#include "runtime/io/task_group.h"
#include "runtime/io/tripwire.h"
#include "runtime/rpc/network.h"

namespace millpond::appender {

class Links;

class TripwireKeeper {
 public:
  using Answered = std::function<void(const log::Confirmation&)>;

  TripwireKeeper(Links& links, rpc::Network& network, NodeId node, Answered answered);

  // False if it cannot, and then it tries to be ready another time.
  bool ask(const log::Confirmation& asked);
  // Passes on the answers that have come, which may be during ask(). Later ones come by themselves.
  void collect();
  // It asks nothing more until all has been answered.
  void note_late() { is_late_ = true; }

 private:
  struct Question {
    uint64_t place = 0;
    log::Confirmation answer;
  };
  struct Laid {
    std::unique_ptr<Tripwire> wire;
    uint64_t anchor = 0;
    BootId boot{};
    absl::flat_hash_map<DiskId, uint32_t> tied{};
    std::deque<Question> questions{};
  };

  Task<> run();
  Task<> use_one();
  Task<> lay(Laid& laid);
  Task<> listen(Laid& laid);
  Task<> keep_tying(Laid& laid);
  Task<> tie(Laid& laid);
  rpc::Caller& log() const;

  Links& links_;
  rpc::Network& network_;
  Env& env_;
  NodeId node_;
  Answered answered_;
  Laid* laid_ = nullptr;  // once it has proved itself
  bool is_wanted_ = false;
  bool is_used_ = false;
  bool is_late_ = false;
  bool has_served_ = false;
  Condition wanted_;
  TaskGroup tasks_{env_};
};

}  // namespace millpond::appender
