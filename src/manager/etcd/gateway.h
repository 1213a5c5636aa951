// etcd's API, on whichever member answers. It belongs to the thread of its Env.
#pragma once

#include "manager/etcd/http.h"
#include "runtime/io/sync.h"
#include "runtime/io/task_group.h"

namespace millpond::etcd {

class Gateway {
 public:
  // JSON is handy for a rare call. But etcd turns each into a gRPC call to itself, at a price.
  enum class Dialect : uint8_t { kJson, kGrpc };

  Gateway(Env& env, std::vector<std::string> endpoints, Credentials credentials,
          Dialect dialect = Dialect::kJson);

  // Sends JSON to a path such as "kv/range", or a protobuf message to a method such as "KV/Txn",
  // and returns the reply. It moves on to the next member after a failure, but sends the request to
  // one at most. Throws kStale for a revision that etcd does not have, kInvalid for a request that
  // it refuses, and otherwise kUnavailable. With gRPC it does not wait out `timeout` for a member
  // that has fallen silent while the next one answers. Sets `answerer` to the place of the one that
  // did.
  Task<std::string> call(std::string path, std::string request, Duration timeout,
                         Sending sending = Sending::kOnce, size_t* answerer = nullptr);

  // Calls a gRPC method that answers with a stream, and passes each message to `hear` until that
  // returns false. Returns why it has ended.
  Task<Error> stream(size_t member, std::string path, std::string request,
                     std::function<bool(std::string_view)> hear);

  // The place among the endpoints of the member that gets the next call.
  size_t current() const { return current_; }
  size_t size() const { return endpoints_.size(); }
  void turn_to(size_t member) { current_ = member; }

 private:
  std::string url_of(size_t member, const std::string& path) const;
  Task<Http::Response> post(size_t member, std::string url, std::string request, Duration timeout,
                            Sending sending);
  Task<Http::Response> ping(size_t member);
  Task<> leave_if_silent(size_t member);

  Env& env_;
  std::vector<std::string> endpoints_;
  Dialect dialect_;
  size_t current_ = 0;
  Http http_;
  std::vector<uint64_t> desertions_;  // how often each member has been left for its silence
  Condition news_;                    // an answer, or a desertion
  TaskGroup inquiry_;
};

}  // namespace millpond::etcd
