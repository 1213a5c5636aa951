// What each tenant stores, and the I/O that it has done. Finding out reads every layer's record, so
// an answer is kept for long enough that this takes a fiftieth of the time at most.
#pragma once

#include <map>

#include "manager/commands/context.h"
#include "protocol/admin/tenants.pb.h"
#include "runtime/io/sync.h"
#include "runtime/io/usual_time.h"

namespace millpond::manager {

class Billing {
 public:
  explicit Billing(Context& context) : context_(context) {}

  // Adds those figures to the answer of list_tenants.
  Task<pb::TenantList> list(pb::ListTenantsRequest request);

 private:
  Task<> count();

  Context& context_;
  Semaphore counting_;
  UsualTime count_time_;
  Time good_until_ = Time::min();
  std::map<uint32_t, pb::TenantInfo> usages_;
  bool knows_stored_bytes_ = false;
};

}  // namespace millpond::manager
