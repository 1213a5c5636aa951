// One attempt at a call that came with an idempotency key.
//
// Of all attempts with one key, only the one that has the turn may commit, and none once the call
// has an answer. The commit that takes the turn also ends the era of the call's intent, and an
// attempt uses no later era without seeing that the turn is still its own. Only the attempt with
// the turn can store the answer, and every attempt gives the stored one.
#pragma once

#include <string>

#include "protocol/admin/client.h"
#include "protocol/admin/tokens.h"

namespace millpond::admin {

class KeyedAttempt {
 public:
  // `request` has the key, and the digest of what is asked.
  KeyedAttempt(Client& client, pb::KeyedCallRequest request);

  enum class Start : uint8_t {
    kHasTurn,
    kAnswered,
    kReused,  // the key belongs to another request, or to a former tenant of that name
  };
  Task<Start> begin();
  // Once it is answered.
  const pb::KeyedCall& answer() const { return seen_.call(); }

  // The rest is for an attempt that has had the turn. Its command must have both of these.
  pb::Intent intent() const;
  Client::EraCheck era_check();

  // Stores that answer, or waits for the one of the attempt that has taken the turn. Throws
  // kUnavailable if there is none yet, and kInvalid if the cluster cannot keep one so long.
  Task<pb::KeyedCall> finish(uint32_t status, std::string body);
  // For an attempt that ends with no answer: the next need not wait for it.
  Task<> give_up();

 private:
  bool has_turn() const;
  bool is_overtaken() const;
  Task<> look();
  Task<> pass_turn(pb::KeyedTurn next);
  Task<> require_turn_in(int64_t era);

  Client* client_;
  pb::KeyedCallRequest request_;  // its intent names this attempt
  pb::KeyedCallReply seen_;
  pb::KeyedCallReply began_;  // as it got the turn
};

}  // namespace millpond::admin
