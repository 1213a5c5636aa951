#include "manager/commands/holdings.h"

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
    const auto forget_all = [this] {
      disks_.clear();
      totals_.clear();
    };
    co_await reader.follow(meta::disks().text, counted_at_, forget_all,
                           std::bind_front(&Holdings::take, this));
    if (counted_at_.revision < seen.revision) {
      throw Error(Code::kStale, "the metadata answered from an earlier revision");
    }
  }
  co_return turn;
}

void Holdings::take(const pb::Entry& entry) {
  if (const auto before = disks_.extract(entry.key())) {
    Amount& total = totals_[before.mapped().tenant];
    total.bytes -= before.mapped().size;
    if (--total.disks == 0) totals_.erase(before.mapped().tenant);
  }
  if (entry.revision() == 0) return;
  pb::Disk disk;
  meta::decode_value(entry, disk);
  if (disk.removed()) return;
  const uint32_t tenant = packing::customer_of(disk.tenant());
  disks_[entry.key()] = {tenant, disk.size()};
  Amount& total = totals_[tenant];
  total.bytes += disk.size();
  ++total.disks;
}

}  // namespace millpond::manager
