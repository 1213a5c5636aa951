#include "node/pool/store.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "protocol/pool/unreadable.h"
#include "runtime/base/probe.h"
#include "runtime/io/usual_time.h"

namespace millpond::poolstore {

namespace {

constexpr Duration kFullFileSystemRetry = 5s;
constexpr int kTriesAfterError = 3;
constexpr size_t kDropBatch = 256;
constexpr Duration kIdleSpacePeriod = 30s;
constexpr uint64_t kDiscardBlocks = 64 * kMiB / kBlockBytes;

}  // namespace

uint64_t Store::data_blocks() const {
  return superblock_.blocks - index_block(superblock_.index_pages, 0) - extent_blocks_;
}

// A pool of tiny segments runs out of slots first, and so counts as that full.
uint64_t Store::used_bytes() const {
  const auto by_slots = static_cast<uint64_t>(__uint128_t{index_.taken() - extents_.size()} *
                                              data_blocks() / index_.capacity());
  const uint64_t by_blocks =
      data_blocks() - space_.free_blocks() - discarding_blocks_ + reserved_blocks_;
  return std::max(by_blocks, by_slots) * kBlockBytes;
}

uint64_t Store::capacity_bytes() const {
  uint64_t blocks = data_blocks() - (is_confined() ? space_.cold.blocks() : 0);
  // After a start all free space passes for warm, holes included.
  if (const std::optional<uint64_t> taken = file_->confined_to()) {
    const uint64_t index = index_block(index_.size() / kEntriesPerPage, 0) + extent_blocks_;
    blocks = std::min(blocks, std::max(*taken / kBlockBytes, index) - index);
  }
  blocks -= std::min(blocks, blocks_set_aside());
  // To the cluster, a capacity of zero is one that has not been reported yet.
  return std::max<uint64_t>(blocks, 1) * kBlockBytes;
}

void Store::check_writable() const {
  if (!failure_.empty()) throw Error(Code::kIo, "{}", failure_);
}

void Store::fail(std::string_view why) {
  probe("poolstore.failed");
  failure_ = fmt::format("the pool in {} takes no more writes: {}", path_, why);
  spdlog::error("{}", failure_);
  sync_done_.notify_all();
}

Location Store::location_of(const Slots& slots) const {
  const Entry& first = index_[slots.front()];
  Location location{.serial = first.serial,
                    .form = static_cast<Form>(first.form),
                    .blocks = first.blocks,
                    .only_seal = first.only_seal()};
  for (const Slot slot : slots) {
    for (size_t i = 0; i < kRunsPerEntry && index_[slot].run(i).count > 0; ++i) {
      location.runs.push_back(index_[slot].run(i));
    }
  }
  return location;
}

std::shared_ptr<const Location> Store::locate(const Name& name) const {
  const auto found = catalog_.find(name);
  return found == catalog_.end() ? nullptr : std::make_shared<Location>(location_of(found->second));
}

uint64_t Store::counted_for(const Slots& slots) const {
  const auto scattered = unsettled_.find(index_[slots.front()].name());
  return blocks_of(location_of(slots).runs) +
         (scattered == unsettled_.end() ? 0 : scattered->second.reserved_blocks);
}

pool::StoredSegment Store::describe(const Slots& slots) const {
  const Entry& entry = index_[slots.front()];
  const uint32_t size = is_packed(static_cast<Form>(entry.form)) ? counted_for(slots) : 0;
  return {entry.segment, entry.group, entry.blocks, size, entry.is_mixed};
}

pool::StoredSegment Store::describe(const Name& name) const {
  const auto found = catalog_.find(name);
  return found == catalog_.end() ? pool::StoredSegment{name.segment, name.group}
                                 : describe(found->second);
}

void Store::add_to_catalog(Slots slots, uint64_t reserved_blocks, Pins pins) {
  const Entry& entry = index_[slots.front()];
  note_version(entry.group, entry.group_version);
  if (is_scattered(static_cast<Form>(entry.form))) {
    unsettled_[entry.name()] = {std::move(pins), reserved_blocks, env_.now()};
    reserved_blocks_ += reserved_blocks;
  }
  groups_[entry.group].bytes += counted_for(slots) * kBlockBytes;
  catalog_.emplace(entry.name(), std::move(slots));
}

// Empty if there is no such segment.
Store::Taken Store::take_from_catalog(const Name& name) {
  auto taken = catalog_.extract(name);
  if (!taken) return {};
  groups_[name.group].bytes -= counted_for(taken.mapped()) * kBlockBytes;
  auto scattered = unsettled_.extract(name);
  if (!scattered) return {std::move(taken.mapped())};
  reserved_blocks_ -= scattered.mapped().reserved_blocks;
  return {std::move(taken.mapped()), std::move(scattered.mapped().pins)};
}

void Store::spare(Pins& pins) {
  if (pins.empty()) return;
  std::ranges::copy(std::exchange(pins, {}), std::back_inserter(spare_pins_));
  pins_spared_.notify_all();
}

Task<Pins> Store::take_spare_pins() {
  while (spare_pins_.empty()) co_await pins_spared_.wait();
  co_return std::exchange(spare_pins_, {});
}

void Store::note_version(GroupId group, uint32_t version) {
  uint32_t& latest = groups_[group].version;
  latest = std::max(latest, version);
}

uint32_t Store::blocks_in(const Name& name) const {
  const auto found = catalog_.find(name);
  return found == catalog_.end() ? 0 : index_[found->second.front()].blocks;
}

std::vector<pool::StoredSegment> Store::list(const Name& from, size_t limit) const {
  std::vector<pool::StoredSegment> segments;
  for (auto at = catalog_.lower_bound(from);
       at != catalog_.end() && at->first.group == from.group && segments.size() < limit; ++at) {
    segments.push_back(describe(at->second));
  }
  return segments;
}

Task<std::optional<pool::SealedBlocks>> Store::read(pool::Address address, uint32_t count) {
  const Name name{address.group, address.segment};
  while (true) {
    const std::shared_ptr<const Location> location = locate(name);
    if (!location || address.slot + count > location->blocks) co_return std::nullopt;
    const auto [run, intact] =
        co_await read_blocks(env_, {*file_, log_.get()}, *location, address, count);
    if (const auto now = locate(name); !now || now->serial != location->serial) {
      probe("poolstore.erased_during_read");
      continue;
    }
    pool::SealedBlocks blocks(count);
    for (uint32_t i = 0; i < count; ++i) {
      if (intact || is_intact(address + i, run.seal(i), run.block(i))) {
        blocks[i] = {run.seal(i), run.slice(i)};
      } else {
        blocks[i].seal = is_incomplete(name) ? pool::kUnreadableSeal : run.seal(i);
      }
    }
    co_return blocks;
  }
}

Task<> Store::put(NewSegment segment) {
  // NOLINTNEXTLINE(bugprone-use-after-move): it has none once run_put has taken them
  const absl::Cleanup unless_taken = [&] { spare(segment.pins); };
  check_writable();
  const Name name = segment.name;
  note_version(name.group, segment.group_version);
  // A replacement that it waits for stores nothing if the segment is erased meanwhile.
  for (auto found = writing_.find(name); found != writing_.end(); found = writing_.find(name)) {
    probe("poolstore.write_repeated");
    co_await found->second.get();
    if (segment.replace) co_return;
  }
  if (!segment.replace && catalog_.contains(name)) co_return;
  const uint64_t needed = segment.stored();
  const uint64_t counted = segment.counted();
  CHECK(needed <= counted);
  // The room to settle a segment was set aside when it came.
  const uint64_t growth = unsettled_.contains(name) ? 0 : counted;
  if (needed > space_.free_blocks() ||
      (growth > 0 &&
       used_bytes() + growth * kBlockBytes > std::min(segment.fill_limit, capacity_bytes()))) {
    if (segment.replace && co_await mend_in_place(segment)) co_return;
    throw Error(Code::kNoSpace, "the pool in {} is full", path_);
  }
  Runs runs = space_.allocate(needed, is_confined());
  least_warm_blocks_ = std::min(least_warm_blocks_, space_.warm.blocks());
  if (!segment.is_upkeep) queued_bytes_ += needed * kBlockBytes;
  if (segment.is_awaited) ++awaited_;
  reserved_blocks_ += counted - needed;
  const Promise<> done = writing_[name];
  const NewSegment again = segment.replace ? segment : NewSegment();
  tasks_.spawn(run_put(std::move(segment), std::move(runs), done));
  auto stored = co_await attempt(done.get());
  // The file system may have filled since it was last measured.
  const bool lacks_room = !stored && stored.error().code() == Code::kNoSpace;
  if (lacks_room && again.replace && co_await mend_in_place(again)) co_return;
  unwrap(std::move(stored));
}

// The version keeps out a program that cannot read packed segments.
Task<> Store::update_superblock(bool raises_version) {
  const Semaphore::Permit alone = co_await superblock_at_rest_.acquire();
  Superblock wanted = superblock_;
  if (raises_version) wanted.version = std::max(wanted.version, kPackedVersion);
  wanted.is_wiped = wanted.version >= kPackedVersion && is_wiped_ ? 1 : 0;
  if (wanted.version == superblock_.version && wanted.is_wiped == superblock_.is_wiped) co_return;
  // A write that fails may still land.
  superblock_.is_wiped |= superblock_.version >= kPackedVersion ? wanted.is_wiped : 0;
  co_await write_superblock(*file_, wanted, keystore_);
  superblock_ = wanted;
}

// Gives the slots for the segment's entries, once its data is durable.
Task<Slots> Store::write_data(const NewSegment& segment, const Runs& runs) {
  Slots slots;
  try {
    if (segment.has_holes() || has_lost_sectors(segment.blocks))
      co_await mark_bad_block(segment.name);
    const bool is_plain = segment.has_plain_data();
    const bool is_first = superblock_.version < kPackedVersion && is_packed(segment.form());
    if (is_plain) note_plain(segment.name, {static_cast<uint16_t>(segment.counted())});
    if (is_plain || is_first) co_await update_superblock(is_first);
    slots = co_await index_.take(ceil_div(runs.size(), kRunsPerEntry));
    co_await device_.write(runs, segment.image(), segment.is_upkeep);
  } catch (const Error& error) {
    probe("poolstore.write_error");
    ++wipes_spoiled_;
    for (const Slot slot : slots) index_.release(slot);
    if (error.code() != Code::kNoSpace && !std::exchange(writing_again_, true)) {
      tasks_.spawn(write_again(runs, segment.image()));
    } else {
      for (const Run& run : runs) space_.cold.add(run);
    }
    note_failed_write(error);
    throw;
  }
  co_await barrier();
  co_return slots;
}

void Store::note_failed_write(const Error& error) {
  // A file system that is seen to be full is also seen to have room again.
  if (error.code() == Code::kNoSpace && !file_->file_system_is_full()) {
    file_system_full_until_ = env_.now() + kFullFileSystemRetry;
  }
  spdlog::warn("cannot write to the pool in {}: {}", path_, error.what());
}

// Writers turn to other nodes after an error, so only this can tell whether it was a passing one.
Task<> Store::write_again(Runs runs, std::vector<Bytes> image) {
  for (int tries = 0; tries < kTriesAfterError; ++tries) {
    co_await env_.sleep(1s);
    const Result<> written = co_await attempt(device_.write(runs, image, /*is_upkeep=*/true));
    if (written || written.error().code() == Code::kNoSpace) break;
    if (tries + 1 == kTriesAfterError && failure_.empty()) fail(written.error().what());
  }
  for (const Run& run : runs) space_.cold.add(run);
  writing_again_ = false;
}

void Store::set_entries(const Slots& slots, const Runs& runs, const Entry& common) {
  for (size_t part = 0; part < slots.size(); ++part) {
    Entry entry = common;
    entry.part = part;
    entry.is_last = marks_last_part(static_cast<Form>(entry.form)) && part + 1 == slots.size();
    for (size_t i = 0; i < kRunsPerEntry && part * kRunsPerEntry + i < runs.size(); ++i) {
      entry.set_run(i, runs[part * kRunsPerEntry + i]);
    }
    index_.set(slots[part], entry);
  }
}

Task<> Store::run_put(NewSegment segment, Runs runs, Promise<> done) {
  std::optional<drive::Waits::Timing> timing;
  if (!segment.is_upkeep) timing.emplace(file_->segments());
  const auto count = static_cast<uint16_t>(segment.count());
  const bool has_holes = segment.has_holes();
  const Form form = segment.form();
  const uint64_t reserved = segment.counted() - blocks_of(runs);
  try {
    Slots slots = co_await write_data(segment, runs);
    Entry entry{.group = segment.name.group,
                .segment = segment.name.segment,
                .serial = index_.next_serial(),
                .group_version = segment.group_version,
                .blocks = count,
                .is_mixed = is_packed(form) && segment.has_plain_blocks(),
                .form = static_cast<uint16_t>(form)};
    if (count == 1 && !is_packed(form)) entry.set_only_seal(segment.blocks.front().seal);
    set_entries(slots, runs, entry);
    if (taker_ && !has_holes && !is_scattered(form) && !device_.log_is_busy()) {
      taker_(segment.name.address(), segment.blocks);
    }
    const bool is_damaged = has_holes || has_lost_sectors(segment.blocks);
    segment.blocks.clear();
    co_await barrier();
    Taken replaced = take_from_catalog(segment.name);
    if (segment.replace && replaced.slots.empty()) {
      probe("poolstore.erased_while_replaced");
      remove({Taken{std::move(slots)}});
    } else {
      const bool replaces = !replaced.slots.empty();
      if (replaces) remove({std::move(replaced)});
      add_to_catalog(std::move(slots), reserved, std::exchange(segment.pins, {}));
      feed_.note_added(describe(segment.name), replaces);
      if (!is_damaged) forget_bad_block(segment.name);
    }
    done.set();
  } catch (const Error& error) {
    spare(segment.pins);
    done.fail(error);
  }
  if (!catalog_.contains(segment.name)) {
    forget_bad_block(segment.name);
    forget_plain(segment.name);
  }
  if (!segment.is_upkeep) queued_bytes_ -= blocks_of(runs) * kBlockBytes;
  if (segment.is_awaited) --awaited_;
  reserved_blocks_ -= reserved;
  writing_.erase(segment.name);
}

Task<> Store::finish_writes(GroupId group) {
  std::vector<Promise<>> begun;
  for (auto at = writing_.lower_bound({group}); at != writing_.end() && at->first.group == group;
       ++at) {
    begun.push_back(at->second);
  }
  for (const Promise<>& write : begun) co_await attempt(write.get());
}

Task<> Store::erase(std::vector<Name> names) {
  check_writable();
  for (const Name& name : names) {
    if (const auto found = writing_.find(name); found != writing_.end()) {
      co_await attempt(found->second.get());
    }
  }
  for (const Name& name : names) {
    if (blocks_in(name) != 0) feed_.note_erased(describe(name));
  }
  co_await erase_now(names);
}

Task<> Store::drop(GroupId group, uint32_t version) {
  while (groups_[group].bytes > 0 && groups_[group].version <= version) {
    check_writable();
    std::vector<Name> names;
    for (const pool::StoredSegment& segment : list({group}, kDropBatch)) {
      names.push_back({group, segment.id});
    }
    co_await erase_now(names);
  }
}

Task<> Store::erase_now(const std::vector<Name>& names) {
  std::vector<Taken> segments;
  for (const Name& name : names) {
    if (!catalog_.contains(name)) continue;
    segments.push_back(take_from_catalog(name));
    forget_bad_block(name);
    forget_plain(name);
  }
  if (!segments.empty()) co_await remove(segments).get();
}

// Frees the slots, the space and the pins of segments that have left the catalog.
Promise<> Store::remove(const std::vector<Taken>& segments) {
  Taken all;
  Runs all_runs;
  for (const auto& [slots, pins] : segments) {
    std::ranges::copy(location_of(slots).runs, std::back_inserter(all_runs));
    std::ranges::copy(slots, std::back_inserter(all.slots));
    std::ranges::copy(pins, std::back_inserter(all.pins));
  }
  for (const Slot slot : all.slots) index_.clear(slot);
  Promise<> done;
  tasks_.spawn(release_when_durable(std::move(all), std::move(all_runs), done));
  return done;
}

Task<> Store::release_when_durable(Taken all, Runs runs, Promise<> done) {
  if (const Result<> synced = co_await attempt(barrier()); !synced) {
    done.fail(synced.error());
    co_return;
  }
  const Semaphore::Permit unwritten = co_await stored_at_rest_.acquire();
  for (const Slot slot : all.slots) index_.release(slot);
  for (const Run& run : runs) space_.warm.add(run);
  spare(all.pins);
  space_freed_.notify_all();
  done.set();
}

Task<> Store::barrier() {
  const uint64_t needed = syncs_wanted_ = syncs_begun_ + 1;
  sync_wanted_.notify_all();
  while (syncs_done_ < needed) {
    check_writable();
    co_await sync_done_.wait();
  }
}

// One sync serves the data of some segments and the entries of those before them.
Task<> Store::sync_when_wanted() {
  try {
    while (true) {
      while (syncs_done_ == syncs_wanted_) co_await sync_wanted_.wait();
      Semaphore::Permit alone = co_await index_at_rest_.acquire();
      const Time start = env_.now();
      ++syncs_begun_;
      co_await index_.write_changes();
      co_await device_.sync();
      alone = {};
      ++syncs_done_;
      sync_done_.notify_all();
      while (co_await sync_wanted_.wait_until(start + device_.sync_interval(awaited_ > 0))) {
      }
    }
  } catch (const Error& error) {
    fail(error.what());
  }
}

// Gives back to the file system as much warm space as a whole period has passed without needing.
Task<> Store::return_idle_space() {
  UsualTime discarding;
  while (failure_.empty()) {
    while (space_.warm.blocks() == 0) co_await space_freed_.wait();
    least_warm_blocks_ = space_.warm.blocks();
    co_await env_.sleep(kIdleSpacePeriod);
    while (least_warm_blocks_ > 0 && failure_.empty() && !is_confined()) {
      Semaphore::Permit alone = co_await free_space_at_rest_.acquire();
      if (least_warm_blocks_ == 0) break;
      const Run run = space_.warm.take(std::min(least_warm_blocks_, kDiscardBlocks));
      least_warm_blocks_ -= run.count;
      discarding_blocks_ = run.count;
      const Time start = env_.now();
      // A device that cannot discard loses nothing by it.
      co_await attempt(file_->discard(run.first * kBlockBytes, run.count * kBlockBytes));
      space_.cold.add(run);
      discarding_blocks_ = 0;
      alone = {};
      // The file takes no other request during a discard.
      co_await env_.sleep(1ms + 100 * discarding.after(env_.now() - start));
    }
  }
}

}  // namespace millpond::poolstore
