// Opening a store: its catalog and its free space are both rebuilt from the index, and its pins
// from the tables of its scattered segments.
#include "node/pool/store.h"
#include "node/pool/superblock.h"
#include "runtime/base/probe.h"

namespace millpond::poolstore {

namespace {

constexpr size_t kTablesAtOnce = 32;

}  // namespace

Store::Store(Env& env, std::string path, std::unique_ptr<File> file, const Superblock& superblock,
             Pace pace)
    : env_(env),
      path_(std::move(path)),
      file_(std::make_unique<drive::WatchedFile>(
          env, std::move(file),
          [this] {
            return (data_blocks() - space_.free_blocks() - discarding_blocks_) * kBlockBytes;
          })),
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
  store->keystore_ = co_await read_keystore(env, *store->file_);
  co_await store->recover();
  co_return store;
}

Task<> Store::join_cluster(uint64_t cluster) {
  if (superblock_.cluster == cluster && !has_older_format()) co_return;
  if (superblock_.cluster != 0 && superblock_.cluster != cluster) {
    throw Error(Code::kInvalid,
                "{} holds a pool of another cluster than the one in etcd. If it is the wrong "
                "drive, name another. If etcd has lost its data, keep the drive as it is: stop "
                "the managers and the members, move the members' folders aside, start every role, "
                "and run `millpond metadata recover`",
                path_);
  }
  superblock_.cluster = cluster;
  // Segments stay as they are. This only keeps out a program that cannot read the new ones.
  superblock_.version = std::max(superblock_.version, kPlainVersion);
  co_await write_superblock(*file_, superblock_, keystore_);
}

Task<> Store::recover() {
  // What a killed process wrote but did not sync is about to be relied on.
  co_await file_->sync();
  co_await index_.load();
  if (!index_.unreadable().empty()) {
    fail(fmt::format("a part of its index cannot be read: {}", index_.unreadable()));
  }
  FreeSpace& free = index_.size() == 0 ? space_.cold : space_.warm;
  free.add({superblock_.blocks - data_blocks(), data_blocks()});

  std::vector<Slot> in_use;
  std::vector<Slot> marks;
  for (Slot slot = 0; slot < index_.size(); ++slot) {
    if (index_[slot].blocks == 0) {
      index_.release(slot);
    } else {
      (static_cast<Form>(index_[slot].form) == Form::kMark ? marks : in_use).push_back(slot);
    }
  }
  // Newest first: if damage has brought back an entry that was deleted, its successor wins.
  std::ranges::sort(in_use, {}, [this](Slot slot) {
    return std::pair(~index_[slot].serial, +index_[slot].part);
  });
  Slots abandoned;
  for (size_t next = 0; next < in_use.size();) {
    Slots slots{in_use[next++]};
    while (next < in_use.size() && index_[in_use[next]].serial == index_[slots[0]].serial) {
      slots.push_back(in_use[next++]);
    }
    if (!adopt(slots)) abandoned.insert(abandoned.end(), slots.begin(), slots.end());
  }
  std::vector<Task<>> tables;
  tables.reserve(unsettled_.size());
  for (const auto& [name, segment] : unsettled_) tables.push_back(load_pins(name));
  co_await run_all(env_, std::move(tables), kTablesAtOnce);
  for (const Slot slot : marks) {
    if (!adopt_mark(slot)) abandoned.push_back(slot);
  }
  co_await find_plain();
  if (!failure_.empty()) co_return;
  knows_all_segments_ = true;

  for (const Slot slot : abandoned) {
    probe("poolstore.entry_abandoned");
    index_.clear(slot);
    index_.release(slot);
  }
  co_await index_.write_changes();
  co_await file_->sync();
  tasks_.spawn(sync_when_wanted());
  tasks_.spawn(return_idle_space());
  tasks_.spawn(keep_spare_space());
}

// A bad table may still lead to sound blocks, anywhere in the log.
Task<> Store::load_pins(Name name) {
  const std::shared_ptr<const Location> location = locate(name);
  const Result<Bytes> read =
      co_await patiently(env_, [&] { return read_table(*file_, *location); });
  if (!read && failure_.empty()) fail(read.error().what());
  const Bytes table = read.value_or(Bytes::zeros(table_bytes(location->form, location->blocks)));
  const std::optional<Pins> pins = pins_in(table, location->form, location->blocks, name.segment);
  if (!pins) probe("poolstore.table_damaged");
  const uint64_t stored = blocks_of(location->runs);
  add_to_catalog(take_from_catalog(name).slots,
                 counted_blocks(table, location->form, location->blocks, stored) - stored,
                 pins.value_or(Pins{logstore::kEveryChunk}));
}

Pins Store::pins() const {
  Pins all;
  if (!knows_all_segments_) all.push_back(logstore::kEveryChunk);
  for (const auto& [name, segment] : unsettled_) {
    all.insert(all.end(), segment.pins.begin(), segment.pins.end());
  }
  return all;
}

// False if the entries are not a whole segment, or a newer one has its name or its space.
bool Store::adopt(const Slots& slots) {
  const Location location = location_of(slots);
  if (location.form == Form::kExtent) return slots.size() == 1 && adopt_extent(slots.front());
  const Entry& last = index_[slots.back()];
  const bool has_every_part = last.is_last && last.part == slots.size() - 1;
  if (location.form == Form::kOverflow) {
    if (!has_every_part || !adopt_runs(location.runs)) return false;
    overflow_[location.serial] = slots;
    return true;
  }
  const uint64_t stored = blocks_of(location.runs);
  const uint64_t settled = stored_blocks(location.blocks);
  bool whole = stored >= table_blocks(location.form, location.blocks);
  if (is_packed(location.form)) {
    whole &= has_every_part;
  } else {
    whole &= is_scattered(location.form) ? stored < settled
                                         : location.form < Form::kScattered && stored == settled;
  }
  if (location.blocks > pool::kMaxSegmentBlocks || !whole ||
      catalog_.contains(index_[slots.front()].name())) {
    return false;
  }
  if (!adopt_runs(location.runs)) return false;
  add_to_catalog(slots);
  return true;
}

// All or none.
bool Store::adopt_runs(const Runs& runs) {
  for (size_t i = 0; i < runs.size(); ++i) {
    if (!space_.warm.contains(runs[i])) {
      while (i > 0) space_.warm.add(runs[--i]);
      return false;
    }
    space_.warm.remove(runs[i]);
  }
  return true;
}

}  // namespace millpond::poolstore
