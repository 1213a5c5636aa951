#include "storage/cleaner/executor.h"

#include "protocol/meta/catalog.h"
#include "protocol/meta/last_backup.h"
#include "runtime/base/pieces.h"
#include "runtime/base/probe.h"
#include "runtime/io/task_group.h"
#include "storage/pool/writer.h"

namespace millpond::cleaner {
namespace {

constexpr size_t kDropsPerCommit = 100;
// A round waits for its orders, and guests for the next round.
constexpr Duration kLeastPatience = 2s;

Error overtaken() { return {Code::kStale, "a record changed while it was being cleaned"}; }

}  // namespace

Task<pb::Cleaned> Executor::carry_out(const Census::Layer& layer, pb::Cleaning order) {
  order.set_disk(layer.record.disk());
  order.set_layer(layer.record.id());
  if (!takes_orders(layer)) throw Error(Code::kBusy, "an earlier order is late");
  if (order.converts() || order.rekeys()) {
    co_await meta::wear_backup(tools_.meta, pb::LastBackup::CONVERTED);
  }
  if (!layer.owner.empty()) co_return co_await send_to_owner(layer.owner, std::move(order));
  Revision committed = 0;
  pb::Cleaned cleaned =
      co_await with_timeout(network_.env(), kWorkTimeout, carry_out_here(order, committed));
  cleaned_bytes_ += cleaned.written_bytes();
  if (!cleaned.emptied().empty()) co_await herald_.announce(order.layer(), committed);
  co_await erase_emptied(cleaned);
  co_return cleaned;
}

bool Executor::takes_orders(const Census::Layer& layer) const {
  const auto resting = resting_until_.find(layer.record.id());
  return !late_owners_.contains(layer.owner) &&
         (resting == resting_until_.end() || network_.env().now() >= resting->second);
}

Task<pb::Cleaned> Executor::send_to_owner(std::string owner, pb::Cleaning order) {
  const auto errand = std::make_shared<Errand>();
  orders_.spawn(run_errand(owner, std::move(order), errand));
  co_await errand->done.wait_until(network_.env().now() + kLeastPatience + 4 * usual_);
  if (!errand->result) {
    probe("cleaner.order_left_running");
    errand->is_late = true;
    late_owners_.insert(std::move(owner));
    throw Error(Code::kBusy, "its owner is late with an order");
  }
  co_return unwrap(std::move(*errand->result));
}

Task<> Executor::run_errand(std::string owner, pb::Cleaning order, std::shared_ptr<Errand> errand) {
  Env& env = network_.env();
  const Time began = env.now();
  Result<pb::Cleaned> cleaned =
      co_await attempt(network_.peer(owner, kOrderLane).call(kClean, order, kWorkTimeout));
  const Duration took = env.now() - began;
  if (cleaned) {
    probe("cleaner.by_owner");
    // One order that waited for a fault to end says little about the next.
    usual_ = std::clamp(took, usual_ - usual_ / 16, 2 * usual_ + 500ms);
    if (const Result<> erased = co_await attempt(erase_emptied(*cleaned)); !erased) {
      cleaned = std::unexpected(erased.error());
    }
  } else if (errand->is_late) {
    std::erase_if(resting_until_, [&](const auto& each) { return each.second <= env.now(); });
    resting_until_[order.layer()] = env.now() + took;
  }
  if (errand->is_late) late_owners_.erase(late_owners_.find(owner));
  errand->result = std::move(cleaned);
  errand->done.notify_all();
}

Task<> Executor::erase_emptied(const pb::Cleaned& cleaned) {
  std::vector<pool::StoredSegment> emptied;
  for (const pb::Segment& segment : cleaned.emptied()) emptied.push_back(from_message(segment));
  return erase(std::move(emptied));
}

Task<meta::Versioned<pb::Layer>> Executor::take_term(LayerId id) {
  meta::Reader reader(tools_.meta);
  std::optional<meta::Versioned<pb::Layer>> layer = co_await reader.get(meta::layers() / id);
  if (!layer) throw Error(Code::kStale, "layer {:016x} is gone", id);

  meta::Transaction transaction(tools_.meta);
  if (const DiskId filler = layer->record.disk(); filler != 0) {
    const auto disk = co_await reader.get(meta::disks() / filler);
    if (!disk || !disk->record.owner().empty() || disk->record.layer() != id) {
      throw Error(Code::kStale, "layer {:016x} is not a detached disk's", id);
    }
    transaction.expect(meta::disks() / filler, disk->revision);
  }
  meta::next_term(layer->record);
  transaction.expect(meta::layers() / id, layer->revision);
  transaction.put(meta::layers() / id, layer->record);
  const std::optional<Revision> revision = co_await transaction.commit();
  if (!revision) throw overtaken();
  co_return {std::move(layer->record), *revision};
}

// An attach, or another manager, takes the next term, and so makes this commit fail.
Task<pb::Cleaned> Executor::carry_out_here(pb::Cleaning order, Revision& committed) {
  const auto [record, revision] = co_await take_term(order.layer());
  pool::SegmentId next{record.id(), record.term(), record.floor()};
  pool::Writer writer(tools_.pool, next, pool::Purpose::kUpkeep);
  if (is_of_image_(record.id())) writer.prefer_image_groups();
  meta::Transaction transaction(tools_.meta);
  auto [layer, cleaned] = co_await rewrite(tools_, record, std::move(order), writer, transaction);
  writer.prepare_commit(transaction, layer);
  transaction.expect(meta::layers() / layer.id(), revision);
  transaction.put(meta::layers() / layer.id(), layer);
  committed = (co_await transaction.commit()).value_or(0);
  if (committed == 0) {
    writer.discard();
    throw overtaken();
  }
  probe("cleaner.by_manager");
  co_return cleaned;
}

Task<> Executor::drop(std::vector<const Census::Layer*> layers) {
  for (const auto piece : in_pieces(layers, kDropsPerCommit)) {
    meta::Transaction transaction(tools_.meta);
    for (const Census::Layer* layer : piece) {
      const meta::Key<pb::Layer> key = meta::layers() / layer->record.id();
      transaction.expect(key, layer->revision);
      transaction.erase(key);
    }
    if (co_await transaction.commit()) probe("cleaner.dropped_layers");
  }
}

Task<> Executor::erase(std::vector<pool::StoredSegment> segments) {
  if (segments.empty()) co_return;
  // Maps are rewritten all the time, and their old pages would otherwise fill the cache.
  for (const pool::StoredSegment& segment : segments) {
    for (uint32_t slot = 0; slot < segment.blocks; ++slot) {
      tools_.pages.forget(map::PageCache::page_key({segment.id, segment.group, slot}));
    }
    if (tools_.pages.tired(segment.blocks / 4)) co_await tools_.pages.rest();
  }
  meta::Reader reader(tools_.meta);
  const auto cluster = co_await reader.get(meta::cluster_key());
  if (!cluster || cluster->record.deletion_stopped()) co_return;
  co_await meta::wear_backup(tools_.meta, pb::LastBackup::FREED);
  co_await tools_.pool.erase(std::move(segments));
}

}  // namespace millpond::cleaner
