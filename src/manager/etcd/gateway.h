// etcd's API, on whichever member answers. It belongs to the thread of its Env.
#pragma once

#include "manager/etcd/http.h"

namespace millpond::etcd {

class Gateway {
 public:
  // JSON is handy for a rare call. But etcd turns each into a gRPC call to itself, at a price.
  enum class Dialect : uint8_t { kJson, kGrpc };

  Gateway(Env& env, std::vector<std::string> endpoints, Credentials credentials,
          Dialect dialect = Dialect::kJson);

  // Sends JSON to a path such as "kv/range", or a protobuf message to a method such as "KV/Txn",
  // and returns the reply. It moves on to the next member after a failure, but sends the request at
  // most once. Throws kStale for a revision that etcd does not have, kInvalid for a request that it
  // refuses, and otherwise kUnavailable.
  Task<std::string> call(std::string path, std::string request, Duration timeout);

  // The place among the endpoints of the member that gets the next call.
  size_t current() const { return current_; }
  void turn_to(size_t member) { current_ = member; }

 private:
  Env& env_;
  std::vector<std::string> endpoints_;
  Dialect dialect_;
  size_t current_ = 0;
  Http http_;
};

}  // namespace millpond::etcd
