// Becoming a disk's owner, and recovering what its last owner left in the log.
#pragma once

#include <deque>
#include <optional>

#include "host/disk/stack.h"
#include "protocol/meta/era.h"

namespace millpond::disk {

struct Claim {
  meta::Versioned<pb::Disk> disk;
  std::deque<VersionedLayer> layers;  // those of its cuts, then the writable one
  bool needs_recovery = false;        // else it has an open epoch of its own already
  std::optional<meta::Reader> reader = std::nullopt;  // which has read those records
};

// Makes this host the owner of `seen`, which `reader` has read. From here the old owner can commit
// nothing. Gives nothing if the records have changed, or `era` is over. `edit` may add to the
// change. Throws kBusy if the disk starts from a snapshot that is still in another disk's log.
// It has `strikes` if its last host may have died of it: see protocol/meta/strikes.h.
Task<std::optional<Claim>> claim(Context& context, meta::Reader& reader,
                                 meta::Versioned<pb::Disk> seen, meta::Era era,
                                 const std::function<void(pb::Disk&)>& edit,
                                 std::optional<uint32_t> strikes);

// An order to accept a loss lapses this long after it came or was last renewed, unless the logs
// have answered by then. Its operator may have gone, and the takeover goes on as any other.
inline constexpr Duration kAcceptanceLasts = 5s;

// A disk's history since its last destage.
struct Recovered {
  Seq mark = 0;
  std::vector<log::Record> records;            // pointers, and those past the mark, have their data
  std::vector<appender::MemberSet> holders{};  // this and the next: see appender::History
  bool is_doubtful = false;
  std::vector<pb::SkippedLog> skipped{};
};

// Fences the old owner and decides the disk's history, any part of which may be destaged from then
// on. Throws kDamaged if acknowledged records are lost, unless `accept_loss`. A loss is accepted
// only while `era` lasts, only if the order has not lapsed, and never for a snapshot or its clones.
Task<Recovered> recover(Context& context, Ownership& ownership, bool accept_loss, meta::Era era);

// Runs just before a takeover's last commit. It gives a change, or none, to join that.
using Pause = std::function<Task<std::function<void(pb::Disk&)>>()>;

// Gets the records past the mark into a new epoch, and commits that as the only open one. The logs
// may be too full to take them: `on_stall` must then have them destaged, which does as well.
Task<> begin_first_epoch(Context& context, Ownership& ownership, const Recovered& recovered,
                         std::function<void()> on_stall, Pause pause = {});

}  // namespace millpond::disk
