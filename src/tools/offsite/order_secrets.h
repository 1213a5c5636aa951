// The secrets that go with a manager's backup orders. The master key is never among them.
#pragma once

#include "tools/offsite/access.h"
#include "tools/offsite/backup_order.h"
#include "tools/offsite/shared_look.h"

namespace millpond::offsite {

class OrderSecrets {
 public:
  OrderSecrets(Env& env, manager::KeyService& keys, std::optional<bucket::Options> options);

  // It first sees to it that the recovery key opens what the host will write. It has looked at the
  // bucket's keys since `asked`. The host looks again for those that it uses.
  Task<> add_to(pb::BackupOrder& order, Time asked);

 private:
  Task<> store_keys(const pb::BucketAccess& access, const OwnKeys& own);

  manager::KeyService& keys_;
  std::optional<bucket::Options> options_;
  BucketClient bucket_;
  SharedLook look_;
  std::vector<bucket::TenantKey> opened_;
};

}  // namespace millpond::offsite
