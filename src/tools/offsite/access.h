// How managers and hosts reach the bucket. Only managers' configuration names it.
#pragma once

#include <map>

#include "manager/role/service.h"
#include "runtime/os/blocking_calls.h"
#include "tools/bucket/options.h"
#include "tools/bucket/repository.h"
#include "tools/offsite/access.pb.h"

namespace millpond::offsite {

// One loop's use of the bucket.
class BucketClient {
 public:
  explicit BucketClient(Env& env) : blocking_(env) {}
  ~BucketClient() { stop_.request_stop(); }

  // Runs `work(repository, stop_token)` as BlockingCalls::run does.
  template <class Work>
  auto run(const pb::BucketAccess& access, Work work) {
    return blocking_.run(
        [repository = open(access), work = std::move(work)](const std::stop_token& stop) mutable {
          return work(*repository, stop);
        });
  }

  std::shared_ptr<bucket::Repository> open(const pb::BucketAccess& access);

 private:
  std::stop_source stop_;
  std::string opened_;
  std::shared_ptr<bucket::Repository> repository_;
  BlockingCalls blocking_;
};

using SiteKeys = google::protobuf::RepeatedPtrField<pb::SiteKey>;
SiteKeys to_messages(const std::vector<bucket::TenantKey>& keys);
// Throws kInvalid.
std::vector<bucket::TenantKey> from_messages(const SiteKeys& messages);

// A master key, and those of one tenant: `default` has two once the master key has been replaced.
struct OwnKeys {
  packing::Secret master{};
  std::vector<bucket::TenantKey> keys;
};
// `number` is that of the tenant's key for what is written now.
Task<OwnKeys> own_keys(manager::KeyService& service, std::string tenant, uint32_t number);

// Reads the secret's file. Throws kInvalid if there are no options.
pb::BucketAccess access_to(const std::optional<bucket::Options>& options);

// The names of the serving hosts that may be given that: those with the cluster's key, and of them
// the ones that are not draining, if there are any. Throws kUnavailable if there is none.
std::vector<std::string> hosts_for_bucket(const manager::Context& context);

}  // namespace millpond::offsite
