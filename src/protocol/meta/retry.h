// Pacing for one call to a Store that is repeated until it is answered.
#pragma once

#include <algorithm>

#include "protocol/meta/client.h"

namespace millpond::meta {

class Retry {
 public:
  Retry(Client client, Urgency urgency)
      : env_(client.env),
        give_up_(client.patience ? env_.now() + *client.patience : kNever),
        longest_(urgency == Urgency::kUrgent ? 200ms : 1s) {}

  // Pauses before the next attempt, or throws if `error` is not worth one.
  Task<> after(Error error) {
    if (error.code() != Code::kUnavailable) throw Error(error);
    if (env_.now() >= give_up_) {
      throw Error(Code::kUnavailable, "the metadata store is unavailable ({})", error.what());
    }
    // Jitter keeps hundreds of hosts from returning to a recovered store in step.
    co_await env_.sleep(pause_ / 2 + Duration(env_.random() % (pause_ / 2).count()));
    pause_ = std::min(pause_ * 2, longest_);
  }

 private:
  Env& env_;
  Time give_up_;
  Duration longest_;
  Duration pause_ = 10ms;
};

}  // namespace millpond::meta
