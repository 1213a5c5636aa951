// etcd's JSON gateway, on whichever member answers. It belongs to the thread of its Env.
#pragma once

#include "manager/etcd/http.h"

namespace millpond::etcd {

class Gateway {
 public:
  Gateway(Env& env, std::vector<std::string> endpoints, Credentials credentials);

  // Posts JSON to /v3/PATH, and returns the JSON of the reply. It moves on to the next member after
  // a failure, but sends the request at most once. Throws kStale for a revision that etcd does not
  // have, kInvalid for a request that it refuses, and otherwise kUnavailable.
  Task<std::string> call(std::string path, std::string request, Duration timeout);

 private:
  Env& env_;
  std::vector<std::string> endpoints_;
  size_t current_ = 0;
  Http http_;
};

}  // namespace millpond::etcd
