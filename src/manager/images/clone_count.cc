#include "manager/images/clone_count.h"

#include <algorithm>

#include "protocol/images/images.h"

namespace millpond::manager {
namespace {

// Counting may take a tenth of the time.
constexpr int kRestPerCount = 9;

}  // namespace

Task<> CloneCount::count_unless_since(Time time) {
  if (counted_from_ >= time) co_return;
  if (meta_.env.now() < next_count_) co_await meta_.env.sleep_until(next_count_);
  const Time start = meta_.env.now();
  meta::Reader reader(meta_);
  const auto forget_all = [this] {
    origins_.clear();
    families_.clear();
    originals_.clear();
  };
  co_await reader.follow(meta::disks().text, counted_at_, forget_all,
                         std::bind_front(&CloneCount::take, this));
  counted_from_ = start;
  next_count_ = meta_.env.now() + kRestPerCount * counting_.after(meta_.env.now() - start);
}

void CloneCount::forget(const std::string& key) {
  originals_.erase(key);
  const auto origin = origins_.extract(key);
  if (origin && --families_[origin.mapped()].clones == 0) families_.erase(origin.mapped());
}

void CloneCount::take(const pb::Entry& entry) {
  forget(entry.key());
  if (entry.revision() == 0) return;
  pb::Disk disk;
  meta::decode_value(entry, disk);
  if (disk.origin().empty() && disk.origin_disk() == 0) originals_.insert(entry.key());
  if (disk.origin_layer() == 0) return;
  origins_[entry.key()] = disk.origin_layer();
  Family& family = families_[disk.origin_layer()];
  if (++family.clones == 1) family.origin = disk.origin();
  family.disk = std::max(family.disk, disk.origin_disk());
  family.size = std::max(family.size, disk.size());
}

const CloneCount::Family* CloneCount::many_of(LayerId layer) const {
  const auto found = families_.find(layer);
  if (found == families_.end()) return nullptr;
  const Family& family = found->second;
  const int needed = is_of_original(family) ? images::kManyClones : images::kManyClonesOfAClone;
  return family.clones >= needed ? &family : nullptr;
}

}  // namespace millpond::manager
