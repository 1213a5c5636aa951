// The room that one log has promised to one link. Owned by the host's thread.
#pragma once

#include <algorithm>
#include <utility>

#include "protocol/log/protocol.h"

namespace millpond::appender {

class LogRoom {
 public:
  bool has(uint64_t bytes) const { return taken_ - counted_from_ + bytes <= promised_; }
  void take(uint64_t bytes) { taken_ += bytes; }
  void want(uint64_t bytes) { wanted_ = std::max(wanted_, bytes); }
  // Whether the log should be asked again before the next renewal.
  bool runs_short() const { return wanted_ > 0 || taken_ - asked_at_ > promised_ / 2; }

  // Gives what on_reply() needs.
  uint64_t ask(pb::RoomRequest& request) {
    request.set_wanted(std::exchange(wanted_, 0));
    return asked_at_ = taken_;
  }
  void on_reply(uint64_t asked_at, const pb::RenewReply& reply) {
    counted_from_ = asked_at;
    promised_ = reply.has_room() ? reply.room() : UINT64_MAX;
  }

 private:
  uint64_t taken_ = 0;         // ever
  uint64_t asked_at_ = 0;      // by the last request
  uint64_t counted_from_ = 0;  // by the last one that was answered
  uint64_t promised_ = UINT64_MAX;
  uint64_t wanted_ = 0;
};

}  // namespace millpond::appender
