// Batches of reads or of commits, as one etcd transaction. Any thread may work on a batch.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "manager/etcd/gateway.h"
#include "protocol/meta/store.pb.h"
#include "runtime/base/ids.h"

namespace millpond::etcd {

template <class Reply>
struct Answer {
  uint64_t cluster = 0;
  uint64_t member = 0;
  size_t place = 0;  // of that member among the gateway's endpoints
  uint64_t term = 0;
  Revision revision = 0;
  std::vector<Reply> replies;  // one for each request
};

// Reads lie side by side in a read-only transaction, which etcd answers without writing.
class ReadBatch {
 public:
  using Request = pb::ReadRequest;
  using Reply = pb::ReadReply;
  static constexpr Sending kSending = Sending::kRepeatable;

  // Throws kInvalid.
  static void check(const Request& request);

  // Takes the request's contents if it fits, as the first always does.
  bool try_add(Request& request);
  std::vector<Request>& requests() { return requests_; }
  const std::vector<Request>& requests() const { return requests_; }
  size_t bytes() const { return bytes_; }

  // Whether any request is for the latest revision.
  bool reads_latest() const;
  // The same, with those made at `revision`.
  ReadBatch at(Revision revision) const;
  // The same, but etcd leaves out no entry for its revision. drop_unchanged() then does that.
  ReadBatch with_unchanged() const;
  void drop_unchanged(Answer<Reply>& answer) const;

  std::string encode(const std::string& prefix) const;
  // Throws kUnavailable if `bytes` is not the answer to this batch.
  Answer<Reply> decode(const std::string& prefix, const std::string& bytes) const;

 private:
  std::vector<Request> requests_;
  int ranges_ = 0;
  size_t bytes_ = 0;
};

// Each commit is a nested transaction, which etcd puts through its log even if it is empty. etcd
// evaluates every compare against the state before the batch, so no commit shares a batch with one
// that writes a key which it compares or writes.
class CommitBatch {
 public:
  using Request = pb::CommitRequest;
  using Reply = pb::CommitReply;
  static constexpr Sending kSending = Sending::kOnce;

  static void check(const Request& request);

  bool try_add(Request& request);
  std::vector<Request>& requests() { return requests_; }
  const std::vector<Request>& requests() const { return requests_; }
  size_t bytes() const { return bytes_; }

  // For each commit, a read of a key that differs between members if only one applied it.
  ReadBatch effects() const;

  std::string encode(const std::string& prefix) const;
  Answer<Reply> decode(const std::string& prefix, const std::string& bytes) const;

 private:
  std::vector<Request> requests_;
  absl::flat_hash_set<std::string> compared_;
  absl::flat_hash_set<std::string> written_;
  int widest_ = 0;
  size_t bytes_ = 0;
};

// A read of the keys that a commit compares, in their order.
pb::ReadRequest compared_by(const pb::CommitRequest& commit, Revision revision);

// Through a Gateway that speaks gRPC. Throws as that does.
template <class Batch>
Task<Answer<typename Batch::Reply>> send(Env& env, Gateway& gateway, std::string prefix,
                                         std::shared_ptr<const Batch> batch, Duration timeout);

// An empty commit by itself, which gives the latest revision.
Task<Answer<pb::CommitReply>> send_nothing(Gateway& gateway, Duration timeout);
Task<Revision> commit_nothing(Gateway& gateway, Duration timeout);

}  // namespace millpond::etcd
