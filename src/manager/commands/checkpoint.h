// The progress of `check`, kept in etcd so that any manager can show it, or go on from there.
#pragma once

#include "manager/commands/context.h"
#include "manager/repair/check.h"
#include "protocol/admin/check.h"

namespace millpond::manager {

// There is one record. Of two checks at once, the later one takes it over.
class Checkpoint {
 public:
  Checkpoint(meta::Client meta, pb::CheckRequest request)
      : meta_(meta), request_(std::move(request)) {}

  // Goes on from the record if it is of this run, or the request says so.
  Task<> load();
  // Never returns, and throws nothing.
  Task<> keep_saving();
  Task<> erase() { return replace(false); }

  repair::CheckReport copies;
  cleaner::MapReport maps;

 private:
  Task<> replace(bool keeps);

  meta::Client meta_;
  const pb::CheckRequest request_;
  uint64_t earlier_run_ = 0;  // whose record this one takes over
};

// Stops a check that has a `run` once its client has gone, and so leaves its checkpoint.
Task<pb::CheckReport> check_while_asked(Context& context, Requesters& requesters,
                                        pb::CheckRequest request);
Task<pb::CheckReport> check_progress(Context& context, pb::CheckRequest request);

}  // namespace millpond::manager
