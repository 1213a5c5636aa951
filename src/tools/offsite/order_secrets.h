// The secrets that go with a manager's backup orders. The master key is never among them.
#pragma once

#include "runtime/io/sync.h"
#include "tools/offsite/access.h"
#include "tools/offsite/backup_order.h"

namespace millpond::offsite {

class OrderSecrets {
 public:
  OrderSecrets(Env& env, manager::KeyService& keys, std::optional<bucket::Options> options);

  // It first sees to it that the recovery key opens what the host will write.
  Task<> add_to(pb::BackupOrder& order);
  // After a failure: the bucket may have been emptied.
  void forget() { stored_.clear(); }

 private:
  Task<> add_keys_of_last(pb::BackupOrder& order, packing::Secret master);

  manager::KeyService& keys_;
  std::optional<bucket::Options> options_;
  BucketClient bucket_;
  std::map<std::pair<uint64_t, uint32_t>, Promise<>> stored_;  // by master key and tenant
  TaskGroup storing_;
};

}  // namespace millpond::offsite
