#include "logstore/suspects.h"

#include <algorithm>

#include "base/probe.h"

namespace millpond::logstore {
namespace {

constexpr Duration kRound = 10s;

}  // namespace

Task<> Suspects::refresh(meta::Client meta) {
  if (!writer_.damaged()) co_return;
  meta::Reader reader(meta);
  // A blank log may have replaced a lost one, but not on a node that has never been registered.
  const auto is_this_node = [this](const auto& node) { return node.record.id() == node_; };
  if (!disks_ && std::ranges::none_of(co_await reader.list(meta::nodes()), is_this_node)) {
    disks_.emplace();
    co_await writer_.clear_damage();
    co_return;
  }
  absl::flat_hash_set<DiskId> disks;
  for (const auto& [disk, revision] : co_await reader.list(meta::disks())) {
    for (const pb::Epoch& epoch : disk.epochs()) {
      for (const pb::Member& member : epoch.members()) {
        if (member.node() == node_ && member.boot() != boot_) disks.insert(disk.id());
      }
    }
  }
  disks_ = std::move(disks);
}

Task<> Suspects::outlast(meta::Client meta) {
  // The wait comes first: a takeover commits its epoch after its appends, and one that was under
  // way at the start must have had time to do so.
  while (writer_.damaged()) {
    co_await env_.sleep(kRound);
    if (co_await attempt(refresh(meta)) && disks_->empty()) {
      probe("log.damage_cleared");
      co_await writer_.clear_damage();
    }
  }
}

}  // namespace millpond::logstore
