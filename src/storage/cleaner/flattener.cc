#include "storage/cleaner/flattener.h"

#include <spdlog/spdlog.h>

#include "protocol/meta/catalog.h"
#include "runtime/base/probe.h"
#include "storage/admission/room.h"
#include "storage/cleaner/policy.h"

namespace millpond::cleaner {
namespace {

constexpr size_t kFlattenedAtOnce = 4;
// Long enough for a view to show the room that the turn before the last has taken.
constexpr Duration kFlatteningTurn = 1s;
constexpr Duration kTroubleAfter = 5s;
constexpr size_t kOriginsPerCommit = 100;

// Other managers do the same, and views are late. Guests keep the last 32nd of the pool.
uint64_t blocks_for_a_turn(const pb::ClusterView& view) {
  const std::optional<admission::Room> room = admission::Room::of(view);
  if (!room) return 0;
  const int64_t spare = room->slack() - static_cast<int64_t>(room->capacity / 32);
  return static_cast<uint64_t>(std::max<int64_t>(spare, 0)) / 8 / kBlockBytes;
}

}  // namespace

Task<> Flattener::run() {
  while (true) {
    while (!std::exchange(is_woken_, false)) co_await woken_.wait();
    const Time next = meta_.env.now() + kFlatteningTurn;
    if ((co_await attempt(work_for_a_while())).value_or(true)) is_woken_ = true;
    co_await meta_.env.sleep_until(next);
  }
}

Task<bool> Flattener::work_for_a_while() {
  meta::Reader reader(meta_, meta::Urgency::kAtLeisure);
  const std::vector<Record> all = co_await reader.list(meta::flattenings());
  std::map<DiskId, Work> earlier = std::exchange(work_, {});
  std::vector<DiskId> due;
  const Time now = meta_.env.now();
  for (const auto& [record, revision] : all) {
    if (!is_mine_(record.disk())) continue;
    const Work& work = work_[record.disk()] = std::move(earlier[record.disk()]);
    if (now >= work.rest_until && !awaits_round(record) && due.size() < kFlattenedAtOnce)
      due.push_back(record.disk());
  }
  std::vector<Task<>> tasks;
  tasks.reserve(due.size());
  for (const DiskId disk : due) {
    tasks.push_back(
        work_on(disk, blocks_for_a_turn(directory_.view()) / due.size(), now + kFlatteningTurn));
  }
  co_await run_all(meta_.env, std::move(tasks));
  co_return !all.empty();
}

Task<> Flattener::work_on(DiskId disk, uint64_t blocks, Time deadline) {
  Env& env = meta_.env;
  Work& work = work_.at(disk);
  Result<bool> more = true;
  do {
    more = co_await attempt(step(disk, blocks));
    if (more) work.failing_since = kNever;
  } while (more.value_or(false) && blocks > 0 && env.now() < deadline);
  if (more) co_return;
  spdlog::debug("flattening disk {:016x}: {}", disk, more.error().what());
  work.failing_since = std::min(work.failing_since, env.now());
  const Duration failing = env.now() - work.failing_since;
  if (failing < kTroubleAfter) co_return;
  work.rest_until = env.now() + std::min<Duration>(failing / 4, 30s);
  co_await note_trouble(disk, more.error().what());
}

Task<> Flattener::note_trouble(DiskId disk, std::string trouble) const {
  meta::Reader reader(meta_);
  std::optional<Record> flattening = co_await reader.get(meta::flattenings() / disk);
  if (!flattening || flattening->record.trouble() == trouble) co_return;
  flattening->record.set_trouble(std::move(trouble));
  meta::Transaction transaction(meta_);
  transaction.expect(meta::flattenings() / disk, flattening->revision);
  transaction.put(meta::flattenings() / disk, flattening->record);
  co_await transaction.commit();
}

Task<bool> Flattener::step(DiskId disk, uint64_t& blocks) {
  meta::Reader reader(meta_);
  if ((co_await reader.bookmark()).history == 0)
    throw Error(Code::kBusy, "all cleaning has stopped: see `millpond status`");
  const std::optional<Record> flattening = co_await reader.get(meta::flattenings() / disk);
  if (!flattening) co_return false;
  const auto found = co_await reader.get(meta::disks() / disk);
  // A disk that is reset whenever its VM stops needs its image.
  if (!found || found->record.removed() || found->record.has_on_stop()) {
    require_announced(flattening->record);
    co_return !co_await meta::end_flattening(meta_, *flattening);
  }
  const meta::Ties ties = co_await meta::read_ties(reader, *found);
  const auto bottoms = ties.bottoms.find(flattening->record.source());
  // Layers that the disk no longer has may lie on the copy too, under clones. Only a census knows.
  if (bottoms == ties.bottoms.end()) require_announced(flattening->record);
  work_.at(disk).moved_by = kNever;
  if (ties.is_flat()) co_return !co_await meta::end_flattening(meta_, *flattening);
  if (bottoms == ties.bottoms.end()) {
    co_await (ties.bottoms.empty() ? clear_origins(ties) : begin_copy(reader, *flattening, ties));
    co_return true;
  }

  Pass& pass = work_.at(disk).pass;
  Pass wanted{.copy = flattening->record.copy()};
  for (const pb::Layer& layer : bottoms->second) wanted.bottoms.push_back(layer.id());
  if (pass.copy != wanted.copy || !std::ranges::includes(pass.bottoms, wanted.bottoms))
    pass = wanted;
  pass.bottoms = wanted.bottoms;
  const auto host = co_await reader.get(meta::hosts() / found->record.owner());
  const std::string owner = host ? host->record.address() : "";

  if (pass.next_block < map::kAllBlocks.end()) {
    if (blocks == 0)
      throw Error(Code::kNoSpace,
                  "the pool has too little room: remove disks or snapshots, or add a node");
    const LayerWriter::Filled filled = co_await executor_.fill(
        {disk, pass.copy, pass.bottoms, pass.next_block, std::min(blocks, kMaxOrderBlocks), owner});
    pass.next_block = filled.next_block;
    blocks -= filled.blocks;
  } else if (ties.has_origins()) {
    // A reset may return to a removed image only because the disk keeps that image in use.
    co_await clear_origins(ties);
  } else {
    const pb::Layer& layer = bottoms->second.front();
    if (layer.disk() != 0 && !found->record.cuts().empty()) {
      throw Error(Code::kBusy, "a snapshot of the disk is still being destaged");
    }
    pb::Cleaning order;
    order.set_old_parent(bottoms->first);
    order.set_new_parent(pass.copy);
    const Census::Layer bottom{.record = layer, .owner = layer.disk() != 0 ? owner : ""};
    co_await executor_.carry_out(bottom, order);
  }
  co_return true;
}

void Flattener::require_announced(const pb::Flattening& flattening) {
  if (flattening.copy() == 0) return;
  Time& moved_by = work_.at(flattening.disk()).moved_by;
  moved_by = std::min(moved_by, meta_.env.now());
  if (executor_.change_notifier().has_announced_moves(flattening.copy(), moved_by)) return;
  throw Error(Code::kBusy,
              "a host that reads the disk or one of its clones does not answer the managers, and "
              "still needs the image");
}

// It takes no other disk's turn meanwhile.
bool Flattener::awaits_round(const pb::Flattening& flattening) {
  const Time moved_by = work_.at(flattening.disk()).moved_by;
  return moved_by != kNever && meta_.env.now() < moved_by + kTroubleAfter &&
         !executor_.change_notifier().has_announced_moves(flattening.copy(), moved_by);
}

Task<> Flattener::begin_copy(meta::Reader& reader, Record flattening,
                             const meta::Ties& ties) const {
  const pb::Disk& disk = ties.disk.record;
  pb::Flattening& record = flattening.record;
  meta::Transaction transaction(meta_);
  co_await meta::release_copy(reader, transaction, record);
  pb::Layer copy = meta::new_layer(meta_.env, disk, nullptr);
  copy.clear_disk();
  copy.set_is_held(true);
  record.set_source(ties.bottoms.begin()->first);
  record.set_copy(copy.id());
  record.set_total_bytes(record.copied_bytes());
  for (const auto& [source, blocks] : ties.blocks_under) {
    record.set_total_bytes(record.total_bytes() + blocks * kBlockBytes);
  }
  transaction.expect(meta::flattenings() / disk.id(), flattening.revision);
  transaction.put(meta::flattenings() / disk.id(), record);
  transaction.put(meta::layers() / copy.id(), copy);
  if (co_await transaction.commit()) probe("cleaner.copy_begun");
}

Task<> Flattener::clear_origins(meta::Ties ties) const {
  pb::Disk& disk = ties.disk.record;
  meta::Transaction transaction(meta_);
  if (!disk.origin().empty()) {
    meta::forget_origin(disk);
    transaction.expect(meta::disks() / disk.id(), ties.disk.revision);
    transaction.put(meta::disks() / disk.id(), disk);
    if (!disk.owner().empty()) meta::list_as_owned(transaction, disk);
  }
  ties.cloned_snapshots.resize(std::min(ties.cloned_snapshots.size(), kOriginsPerCommit));
  for (auto& [snapshot, revision] : ties.cloned_snapshots) {
    snapshot.mutable_origin()->Clear();
    transaction.expect(meta::snapshots(disk.id()) / snapshot.name(), revision);
    transaction.put(meta::snapshots(disk.id()) / snapshot.name(), snapshot);
  }
  co_await transaction.commit();
}

}  // namespace millpond::cleaner
