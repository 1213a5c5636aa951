// One connection for appends to a node's log, which is made again when it breaks or falls silent.
// Owned by the host's thread.
#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <span>
#include <string>

#include "host/appender/stalls.h"
#include "protocol/log/protocol.h"
#include "runtime/base/timing.h"
#include "runtime/io/task_group.h"
#include "runtime/rpc/network.h"

namespace millpond::appender {

inline constexpr Duration kRenewEvery = 200ms;
inline constexpr Duration kReconnectPause = 100ms;

class Line {
 public:
  struct Events {
    std::function<std::string()> address;
    std::function<void(const log::Ack&, Time)> answered;
    std::function<void(DiskId)> destage_wanted;
    // It has lost its connection or made a new one: nothing sent before will be answered.
    std::function<void()> reconnected;
  };

  Line(rpc::Network& network, const SessionId& session, Ticks ticks, Events events);
  ~Line();

  bool connected() const { return connection_ && connection_->is_open(); }
  uint64_t unanswered() const { return unanswered_.size(); }
  // It has answered no append for `patience`, and so is not just working through a queue.
  bool is_silent(Time now, Duration patience) const {
    return !unanswered_.empty() && now > progress_ + patience;
  }
  // How long its oldest unanswered record has waited.
  Duration behind_by(Time now) const { return unanswered_.empty() ? 0ns : now - unanswered_[0]; }
  const Stalls& stalls() const { return stalls_; }

  // It must be connected. `rest` begins with the data of the first of the `records`.
  void append(ByteSpan preamble, const Bytes& rest, size_t records);
  // Likewise. `heard` is when a manager last answered.
  void tell_of_manager(Time heard);
  void release(const pb::Release& release);

 private:
  Env& env() const { return network_.env(); }

  void say_still_here(bool heard_manager);
  Task<> keep_connected();
  Task<> watch_connection();
  void set_connection(std::shared_ptr<rpc::Connection> connection);
  void on_acks(const Bytes& message);

  rpc::Network& network_;
  const SessionId& session_;
  const Ticks ticks_;
  const Events events_;
  rpc::Router router_;
  std::shared_ptr<rpc::Connection> connection_;
  std::deque<Time> unanswered_;  // when each was sent
  Time progress_;  // the last answer, or the first append after a time with none unanswered
  Stalls stalls_;
  std::optional<Time> told_of_manager_;
  TaskGroup tasks_;
};

}  // namespace millpond::appender
