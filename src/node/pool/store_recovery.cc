// Opening a store: its catalog and its free space are both rebuilt from the index alone.
#include "node/pool/store.h"
#include "node/pool/superblock.h"
#include "runtime/base/probe.h"

namespace millpond::poolstore {

Store::Store(Env& env, std::string path, std::unique_ptr<File> file, const Superblock& superblock,
             Pace pace)
    : env_(env),
      path_(std::move(path)),
      file_(std::move(file)),
      superblock_(superblock),
      device_(env, *file_, std::move(pace)),
      index_(env, device_, superblock),
      tasks_(env) {}

Task<std::unique_ptr<Store>> Store::open(Env& env, std::string path, uint64_t size_if_new,
                                         Pace pace, IdSource id_if_new) {
  std::unique_ptr<File> file = co_await env.open(path, round_down(size_if_new, kBlockBytes));
  const Superblock superblock = co_await open_or_format(env, *file, path, std::move(id_if_new));
  std::unique_ptr<Store> store(
      new Store(env, std::move(path), std::move(file), superblock, std::move(pace)));
  co_await store->recover();
  co_return store;
}

Task<> Store::join_cluster(uint64_t cluster) {
  if (superblock_.cluster == cluster) co_return;
  if (superblock_.cluster != 0) {
    throw Error(Code::kInvalid, "{} holds a pool of another cluster: name another, or erase it",
                path_);
  }
  superblock_.cluster = cluster;
  co_await write_superblock(*file_, superblock_);
}

Task<> Store::recover() {
  // What a killed process wrote but did not sync is about to be relied on.
  co_await file_->sync();
  co_await index_.load();
  FreeSpace& free = index_.size() == 0 ? space_.cold : space_.warm;
  free.add({superblock_.blocks - data_blocks(), data_blocks()});

  std::vector<Slot> in_use;
  for (Slot slot = 0; slot < index_.size(); ++slot) {
    if (index_[slot].blocks == 0) {
      index_.release(slot);
    } else {
      in_use.push_back(slot);
    }
  }
  // Newest first: if damage has brought back an entry that was deleted, its successor wins.
  std::ranges::sort(
      in_use, {}, [this](Slot slot) { return std::pair(~index_[slot].serial, index_[slot].part); });
  Slots abandoned;
  for (size_t next = 0; next < in_use.size();) {
    Slots slots{in_use[next++]};
    while (next < in_use.size() && index_[in_use[next]].serial == index_[slots[0]].serial) {
      slots.push_back(in_use[next++]);
    }
    if (!adopt(slots)) abandoned.insert(abandoned.end(), slots.begin(), slots.end());
  }
  for (const Slot slot : abandoned) {
    probe("poolstore.entry_abandoned");
    index_.clear(slot);
    index_.release(slot);
  }
  co_await index_.write_changes();
  co_await file_->sync();
  tasks_.spawn(sync_when_wanted());
  tasks_.spawn(return_idle_space());
}

// False if the entries are not a whole segment, or a newer one has its name or its space.
bool Store::adopt(const Slots& slots) {
  const Layout layout = layout_of(slots);
  uint64_t stored = 0;
  for (const Run& run : layout.runs) stored += run.count;
  if (layout.blocks > pool::kMaxSegmentBlocks || stored != stored_blocks(layout.blocks) ||
      catalog_.contains(index_[slots.front()].name())) {
    return false;
  }
  for (size_t i = 0; i < layout.runs.size(); ++i) {
    if (!space_.warm.contains(layout.runs[i])) {
      while (i > 0) space_.warm.add(layout.runs[--i]);
      return false;
    }
    space_.warm.remove(layout.runs[i]);
  }
  add_to_catalog(slots);
  return true;
}

}  // namespace millpond::poolstore
