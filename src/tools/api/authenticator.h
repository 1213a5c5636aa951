// Finds the token that a request bears. It asks a manager for a token once a lease, however many
// calls use it, and for wrong ones from one address only so often. One thread.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "protocol/admin/client.h"
#include "protocol/admin/tokens.h"
#include "runtime/io/sync.h"
#include "tools/api/allowance.h"
#include "tools/api/https.h"

namespace millpond::api {

class Authenticator {
 public:
  Authenticator(rpc::Network& network, std::vector<std::string> managers, admin::Client& client)
      : env_(network.env()),
        network_(network),
        managers_(std::move(managers)),
        client_(client),
        tasks_(env_) {}

  // Throws a Refusal, or kUnavailable.
  Task<pb::Token> token_of(const Request& request);
  // As it was when last found valid, or else as a manager remembers it, unless it has expired. This
  // does not wait for etcd. The token may have been revoked, so it must open nothing.
  Task<std::optional<pb::Token>> last_token_of(const Request& request);

 private:
  struct LookUp {
    Time asked;
    Promise<pb::TokenList> answer;
    std::optional<pb::Token> valid;  // at the last answer
    bool is_wrong = false;           // and it never becomes right
  };

  Task<std::optional<pb::Token>> look_up(std::string text, std::string source);
  Task<pb::TokenList> recall(pb::TokenQuery query);
  void forget_old();

  Env& env_;
  rpc::Network& network_;
  std::vector<std::string> managers_;
  admin::Client& client_;
  std::map<std::string, LookUp> look_ups_;     // by the digest of the text
  std::map<std::string, Allowance> failures_;  // by address
  Time forget_at_ = Time::min();
  TaskGroup tasks_;
};

}  // namespace millpond::api
