// The steps of `disk import` that are special to a stream of `rbd export-diff`.
#pragma once

#include "tools/backup/copy.h"
#include "tools/cli/temporary.h"
#include "tools/image/rbd_diff.h"

namespace millpond::cli {

struct RbdPlan {
  std::string base;                       // the snapshot that the staged disk is a clone of, if any
  std::optional<uint64_t> base_identity;  // if the stream has only the changes since
  std::optional<pb::AdoptRequest> adoption;  // none if the staged disk is only renamed
  bool keeps_snapshot = true;
};

// `base` is the one that the operator named, if any. Refuses what the last step would.
RbdPlan plan_rbd_import(Context& context, const std::string& name, const std::string& base,
                        const image::RbdDiff& diff);
// To the staged disk at `uri`. Returns how many bytes it changed.
uint64_t apply_rbd_diff(Context& context, const RbdPlan& plan, const image::RbdDiff& diff,
                        const std::string& uri, const backup::OnProgress& on_progress);
void finish_rbd_import(Context& context, const RbdPlan& plan, const Temporary& staged);

}  // namespace millpond::cli
