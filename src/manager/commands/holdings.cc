#include "manager/commands/holdings.h"

#include "protocol/meta/keys.h"
#include "protocol/packing/key.h"

namespace millpond::manager {

Task<Amount> Holdings::of(uint32_t tenant, meta::Bookmark seen) {
  const Semaphore::Permit turn = co_await count(seen);
  const auto found = totals_.find(tenant);
  co_return found == totals_.end() ? Amount() : found->second;
}

Task<absl::flat_hash_map<uint32_t, Amount>> Holdings::of_all(meta::Bookmark seen) {
  const Semaphore::Permit turn = co_await count(seen);
  co_return totals_;
}

Task<Semaphore::Permit> Holdings::count(meta::Bookmark seen) {
  Semaphore::Permit turn = co_await counting_.acquire();
  if (seen.history == 0 || seen.history != counted_at_.history ||
      seen.revision > counted_at_.revision) {
    meta::Reader reader(meta_);
    co_await count_changes(reader);
    if (counted_at_.revision < seen.revision) {
      throw Error(Code::kStale, "the metadata answered from an earlier revision");
    }
  }
  co_return turn;
}

// If it fails, the next count begins from nothing.
Task<> Holdings::count_changes(meta::Reader& reader) {
  meta::Bookmark disks_at = std::exchange(counted_at_, {});
  meta::Bookmark snapshots_at = disks_at;
  const auto forget_all = [&] {
    disks_.clear();
    totals_.clear();
    inexact_.clear();
    snapshots_at = {};
  };
  co_await reader.follow(meta::disks().text, disks_at, forget_all,
                         std::bind_front(&Holdings::take_disk, this));
  const auto forget_snapshots = [this] {
    for (auto& [id, disk] : disks_) set_snapshot_size(disk, 0);
    inexact_.clear();
  };
  co_await reader.follow(meta::all_snapshots().text, snapshots_at, forget_snapshots,
                         std::bind_front(&Holdings::take_snapshot, this));
  for (const std::string& id : std::exchange(inexact_, {})) {
    const auto all = co_await reader.list_entries(meta::all_snapshots().text + id + "/");
    set_snapshot_size(disks_.at(id), 0);
    for (const pb::Entry& entry : all) take_snapshot(entry);
  }
  inexact_.clear();
  counted_at_ = disks_at;
}

void Holdings::take_disk(const pb::Entry& entry) {
  const std::string id = entry.key().substr(meta::disks().text.size());
  Disk before;
  if (const auto known = disks_.extract(id)) {
    before = known.mapped();
    Amount& total = totals_[before.tenant];
    total.bytes -= before.counted();
    if (--total.disks == 0) totals_.erase(before.tenant);
  }
  if (entry.revision() == 0) return;
  pb::Disk record;
  meta::decode_value(entry, record);
  if (record.removed()) return;
  const Disk disk{packing::customer_of(record.tenant()), record.size(), before.snapshot_size};
  disks_[id] = disk;
  if (disk.size < before.size) inexact_.insert(id);
  Amount& total = totals_[disk.tenant];
  total.bytes += disk.counted();
  ++total.disks;
}

void Holdings::take_snapshot(const pb::Entry& entry) {
  const std::string_view path =
      std::string_view(entry.key()).substr(meta::all_snapshots().text.size());
  const auto found = disks_.find(std::string(path.substr(0, path.find('/'))));
  if (found == disks_.end()) return;
  auto& [id, disk] = *found;
  // It may have replaced or removed the largest.
  const bool has_shrunk = disk.snapshot_size > disk.size;
  pb::Snapshot snapshot;
  if (entry.revision() != 0) meta::decode_value(entry, snapshot);
  if (has_shrunk && snapshot.size() < disk.snapshot_size) inexact_.insert(id);
  set_snapshot_size(disk, std::max(disk.snapshot_size, snapshot.size()));
}

void Holdings::set_snapshot_size(Disk& disk, uint64_t size) {
  uint64_t& total = totals_[disk.tenant].bytes;
  total -= disk.counted();
  disk.snapshot_size = size;
  total += disk.counted();
}

}  // namespace millpond::manager
