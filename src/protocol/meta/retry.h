// Pacing for one call to a Store that is repeated until it is answered.
#pragma once

#include "protocol/meta/client.h"
#include "runtime/io/backoff.h"

namespace millpond::meta {

class Retry {
 public:
  Retry(Client client, Urgency urgency)
      : env_(client.env),
        give_up_(client.patience ? env_.now() + *client.patience : kNever),
        backoff_(10ms, urgency == Urgency::kUrgent ? 200ms : 1s) {}

  // Pauses before the next attempt, or throws if `error` is not worth one.
  Task<> after(Error error) {
    if (error.code() != Code::kUnavailable) throw Error(error);
    if (env_.now() >= give_up_) {
      throw Error(Code::kUnavailable, "the metadata store is unavailable ({})", error.what());
    }
    co_await backoff_.wait(env_);
  }

 private:
  Env& env_;
  Time give_up_;
  Backoff backoff_;
};

}  // namespace millpond::meta
