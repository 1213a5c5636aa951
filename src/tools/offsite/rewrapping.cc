#include "tools/offsite/rewrapping.h"

#include "protocol/meta/tenants.h"
#include "tools/offsite/chores.h"

namespace millpond::offsite {
namespace {

constexpr uint64_t kRewrappingWork = 453;

class Rewrapping {
 public:
  Rewrapping(bucket::Options options, manager::ServiceParts& parts)
      : options_(std::move(options)), parts_(parts) {}

  // A cluster replaces its key once, while `default` is its only tenant.
  Task<> look() {
    const uint32_t number = context_.roster.records().cluster.keystore().tenant();
    if (is_done_ || number == packing::kDefaultTenant) co_return;
    const OwnKeys own =
        co_await own_keys(parts_.keys, std::string(meta::kDefaultTenantName), number);
    const auto store = [own](bucket::Repository& repository, const std::stop_token&) {
      repository.store_keys(own.master, own.keys);
    };
    co_await bucket_.run(access_to(options_), store);
    is_done_ = true;
  }

 private:
  const bucket::Options options_;
  manager::ServiceParts& parts_;
  manager::Context& context_ = parts_.commands.context;
  bool is_done_ = false;
  BucketClient bucket_{context_.env()};
};

}  // namespace

Task<> keep_rewrapping(bucket::Options options, manager::ServiceParts& parts) {
  Rewrapping rewrapping(std::move(options), parts);
  co_await repeat_chore(parts, kRewrappingWork, "the new master key does not yet open the bucket",
                        std::bind_front(&Rewrapping::look, &rewrapping));
}

}  // namespace millpond::offsite
