#include "node/log/suspects.h"

#include <algorithm>

#include "runtime/base/probe.h"

namespace millpond::logstore {
namespace {

// A round lists every disk, so rounds are rarer in a large cluster.
constexpr Duration kMinRound = 500ms;
constexpr Duration kRoundPerDisk = 1ms;
// A takeover commits its epoch after its appends. One that was under way at the start gets this
// long to show; after that it finds this node merely unsure.
constexpr Duration kLeastWait = 1s;

bool needs_earlier_boot(const pb::Disk& disk, NodeId node, const BootId& boot) {
  return std::ranges::any_of(disk.epochs(), [&](const pb::Epoch& epoch) {
    return std::ranges::any_of(epoch.members(), [&](const pb::Member& member) {
      return member.node() == node && member.boot() != boot && !member.needless();
    });
  });
}

}  // namespace

Task<bool> needs_earlier_boots(meta::Client meta, NodeId node, BootId boot) {
  meta::Reader reader = meta::Reader::certain(meta);
  const auto cluster = co_await reader.get(meta::cluster_key());
  // A later state of the metadata may yet be put back.
  if (!cluster || cluster->record.deletion_stopped()) co_return true;
  bool is_needed = false;
  co_await reader.scan<pb::Disk>(meta::disks(), [&](const pb::Disk& disk) {
    is_needed |= needs_earlier_boot(disk, node, boot);
  });
  co_return is_needed;
}

Task<> Suspects::refresh(meta::Client meta) {
  if (!writer_.damaged()) co_return;
  meta::Reader reader = meta::Reader::certain(meta);
  // A blank log may have replaced a lost one, but not on a node that has never been registered.
  // One that has been removed is not listed either, and its log may have been in use.
  const auto is_this_node = [this](const auto& node) { return node.record.id() == node_; };
  if (!disks_ && writer_.began_blank() &&
      std::ranges::none_of(co_await reader.list(meta::nodes()), is_this_node)) {
    disks_.emplace();
    co_await writer_.clear_damage();
    co_return;
  }
  absl::flat_hash_set<DiskId> disks;
  const auto listed = co_await reader.list(meta::disks());
  disks_listed_ = listed.size();
  for (const auto& [disk, revision] : listed) {
    if (needs_earlier_boot(disk, node_, boot_)) disks.insert(disk.id());
  }
  disks_ = std::move(disks);
}

Task<> Suspects::outlast(meta::Client meta) {
  for (Duration wait = kLeastWait; writer_.damaged();
       wait = kMinRound + static_cast<int64_t>(disks_listed_) * kRoundPerDisk) {
    co_await env_.sleep(wait);
    if (co_await attempt(refresh(meta)) && disks_->empty()) {
      probe("log.damage_cleared");
      co_await writer_.clear_damage();
    }
  }
}

}  // namespace millpond::logstore
