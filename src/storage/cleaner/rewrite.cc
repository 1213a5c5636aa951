#include "storage/cleaner/rewrite.h"

#include "protocol/keys/names.h"
#include "protocol/pool/recompressed.h"
#include "runtime/base/probe.h"
#include "runtime/io/task_group.h"
#include "storage/cleaner/liveness.h"
#include "storage/cleaner/mover.h"
#include "storage/cleaner/rekeying.h"
#include "storage/pool/reach.h"
#include "storage/pool/writer.h"

namespace millpond::cleaner {
namespace {

// Merging a child's entries into its parent in batches of this many bounds the memory.
constexpr size_t kMergeExtents = 65536;
// An owner does not destage during a merge, so a larger map is only sampled.
constexpr size_t kMostPagesTried = 4096;
constexpr size_t kPagesInFlight = 32;
// For a smaller order, reading the boot list could cost more than all the rest.
constexpr uint64_t kLeastBlocksToArrange = 256;

class CountingSink : public pool::SegmentSink {
 public:
  CountingSink(pool::SegmentSink& sink, pb::Cleaned& cleaned) : sink_(sink), cleaned_(cleaned) {}

  Task<pool::Address> write(std::vector<pool::Block> blocks) override {
    cleaned_.set_written_blocks(cleaned_.written_blocks() + blocks.size());
    cleaned_.set_written_bytes(cleaned_.written_bytes() + stored_bytes(blocks));
    return sink_.write(std::move(blocks));
  }

 private:
  pool::SegmentSink& sink_;
  pb::Cleaned& cleaned_;
};

Task<> try_page(map::PageCache& pages, pool::Address page) { co_await pages.read_page(page); }

Task<> require_pages(map::PageCache& pages, map::LayerMap map) {
  const std::vector<pool::Address> all = co_await map.pages();
  std::vector<Task<>> reads;
  for (size_t i = 0; i < all.size(); i += ceil_div(all.size(), kMostPagesTried)) {
    reads.push_back(try_page(pages, all[i]));
  }
  co_await run_all(pages.env(), std::move(reads), kPagesInFlight);
}

// The child's entries go into the parent's map, since the older layer is usually the larger. That
// map must be whole: a disk can write over a parent's lost page, but not over one of its own.
Task<map::LayerMap> lay_over(map::PageCache& pages, const pb::Layer& child, const pb::Layer& parent,
                             pool::SegmentSink& sink) {
  const map::LayerMap own(pages, child);
  map::LayerMap merged(pages, parent);
  co_await require_pages(pages, merged);
  for (uint64_t block = 0; block < map::kAllBlocks.end();) {
    map::Extents batch;
    while (block < map::kAllBlocks.end() && batch.size() < kMergeExtents) {
      const map::BlockRange range = co_await own.next_range(block);
      for (const map::Extent& extent : co_await own.lookup(range)) map::append(batch, extent);
      block = range.end();
    }
    merged = co_await merged.apply(std::move(batch), sink);
  }
  co_return merged;
}

// Whether `layer` has an entry for every block that `parent` can have one for.
Task<bool> hides(Tools tools, const pb::Layer& layer, const pb::Layer& parent) {
  map::Extents bounds = map::LayerMap(tools.pages, parent).bounds();
  meta::Reader reader(tools.meta);
  if (const auto disk = co_await reader.get(meta::disks() / layer.disk());
      disk && disk->record.layer() == layer.id()) {
    // One page may have the last blocks and the first patches.
    const map::BlockRange blocks{0, ceil_div(disk->record.size(), kBlockBytes)};
    bounds = map::overlay(map::clip(bounds, blocks), map::clip(bounds, map::patches_of(blocks)));
  }
  const map::Extents exposed = co_await exposed_by({tools.pages, layer}, std::move(bounds));
  co_return std::ranges::empty(exposed);
}

Task<> absorb(Tools tools, pb::Layer& layer, pool::SegmentSink& sink,
              meta::Transaction& transaction) {
  const meta::Key<pb::Layer> key = meta::layers() / layer.parent();
  meta::Reader reader(tools.meta);
  const auto parent = co_await reader.get(key);
  if (!parent || parent->record.disk() != 0) {
    throw Error(Code::kStale, "layer {:016x} cannot be merged", layer.parent());
  }

  const Result<map::LayerMap> merged =
      co_await attempt(lay_over(tools.pages, layer, parent->record, sink));
  if (merged) {
    merged->store_in(layer);
  } else if (co_await hides(tools, layer, parent->record)) {
    // The parent may have lost its map, and nothing of it is needed.
    probe("cleaner.hidden_parent_dropped");
  } else {
    throw Error(merged.error());
  }
  layer.set_parent(parent->record.parent());
  *layer.mutable_ancestors() = parent->record.ancestors();
  if (merged && !parent->record.map().empty()) {
    layer.add_absorbed(parent->record.id());
    layer.mutable_absorbed()->MergeFrom(parent->record.absorbed());
    for (const pb::KeyName& name : parent->record.keys()) keys::add_to(layer, keys::name_of(name));
  }
  transaction.expect(key, parent->revision);
  transaction.erase(key);
  probe("cleaner.absorbed");
}

// Once the copy is no longer held, it may be merged away or deleted.
Task<> replace_parent(Tools tools, pb::Layer& layer, const pb::Cleaning& order,
                      meta::Transaction& transaction) {
  const meta::Key<pb::Layer> key = meta::layers() / order.new_parent();
  meta::Reader reader(tools.meta);
  const auto copy = co_await reader.get(key);
  if (layer.parent() != order.old_parent() || !copy || !copy->record.is_held()) {
    throw Error(Code::kStale, "layer {:016x} cannot take that parent any more", layer.id());
  }
  layer.set_parent(order.new_parent());
  layer.clear_ancestors();
  transaction.expect(key, copy->revision);
  probe(layer.disk() == 0 ? "cleaner.flattened_frozen" : "cleaner.flattened_writable");
}

uint64_t blocks_in_victims(const pb::Cleaning& order) {
  uint64_t blocks = 0;
  for (const Victims* victims : {&order.victims(), &order.cold_victims()}) {
    for (const pb::Segment& victim : *victims) blocks += victim.blocks();
  }
  return blocks;
}

bool moves_only_recompressed(const pb::Cleaning& order) {
  const auto is_marked = [](const pb::Segment& victim) {
    return pool::is_recompressed(from_message(victim).id);
  };
  return blocks_in_victims(order) > 0 && std::ranges::all_of(order.victims(), is_marked) &&
         std::ranges::all_of(order.cold_victims(), is_marked);
}

// They become zeros, not gaps: views rely on a layer keeping an entry for every block that had one.
map::Extents zeros_for_unread(const pb::Cleaning& order) {
  map::Extents zeros;
  uint64_t end = 0;
  for (const pb::BlockRange& unread : order.unread()) {
    const map::BlockRange blocks{unread.first(), unread.count()};
    if (blocks.first < end || blocks.count == 0 || intersect(blocks, map::kAllBlocks) != blocks) {
      throw Error(Code::kInvalid, "an order's ranges are empty or out of order");
    }
    zeros.push_back({blocks, std::nullopt});
    end = blocks.end();
  }
  return zeros;
}

void check_order(const pb::Layer& layer, const pb::Cleaning& order) {
  if (order.layer() != layer.id() || (order.absorb() != 0 && order.absorb() != layer.parent())) {
    throw Error(Code::kStale, "layer {:016x} has changed since the order", order.layer());
  }
  if (!order.unread().empty() && layer.disk() != 0) {
    throw Error(Code::kInvalid, "a disk reads all of the layer that it fills");
  }
  std::set<pool::SegmentId> seen;
  Victims victims = order.victims();
  victims.MergeFrom(order.cold_victims());
  for (const pb::Segment& victim : victims) {
    const pool::SegmentId id = from_message(victim).id;
    if (!seen.insert(id).second || victim.blocks() == 0) {
      throw Error(Code::kInvalid, "an order names a victim twice, or an empty one");
    }
    if (!is_final(layer, id)) {
      throw Error(Code::kStale, "a victim is not a final segment of layer {:016x}", layer.id());
    }
  }
}

Task<Rewritten> rewrite_patiently(Tools tools, pb::Layer layer, pb::Cleaning order,
                                  pool::SegmentSink& sink, meta::Transaction& transaction,
                                  pool::RemoteCopier* remote) {
  check_order(layer, order);
  pb::Cleaned cleaned;
  CountingSink counting(sink, cleaned);
  if (order.absorb() != 0) co_await absorb(tools, layer, counting, transaction);
  if (order.rekeys()) co_await rekey(tools, layer, counting, cleaned);
  if (order.new_parent() != 0) co_await replace_parent(tools, layer, order, transaction);

  const map::LayerMap map(tools.pages, layer);
  Mover mover(tools, co_await map.apply(zeros_for_unread(order), counting), counting, remote,
              cleaned);
  if (order.converts()) {
    meta::Reader reader(tools.meta);
    const packing::KeyName name = co_await current_key(reader, layer.id(), layer.tenant());
    pb::Repacking conversion;
    *conversion.mutable_key() = keys::stored(name);
    conversion.set_only_plain(true);
    conversion.set_thorough(layer.disk() == 0);
    mover.convert(conversion);
    keys::add_to(layer, name);
  }
  if (order.recompresses()) {
    co_await mover.recompress(layer);
    probe(layer.disk() == 0 ? "cleaner.recompressed_frozen" : "cleaner.recompressed_writable");
  } else if (blocks_in_victims(order) >= kLeastBlocksToArrange) {
    co_await mover.learn_boot_order();
  }
  co_await mover.empty(order.victims());
  co_await mover.empty(order.cold_victims());
  (co_await mover.finish()).store_in(layer);

  const std::set<LayerId> forgotten(order.forget().begin(), order.forget().end());
  auto& absorbed = *layer.mutable_absorbed();
  absorbed.erase(std::remove_if(absorbed.begin(), absorbed.end(),
                                [&](LayerId id) { return forgotten.contains(id); }),
                 absorbed.end());
  co_return {std::move(layer), std::move(cleaned)};
}

}  // namespace

Task<Rewritten> rewrite(Tools tools, pb::Layer layer, pb::Cleaning order, pool::Writer& writer,
                        meta::Transaction& transaction, pool::RemoteCopier* remote) {
  if (order.recompresses() || moves_only_recompressed(order)) writer.mark_recompressed();
  return tools.pool.reach().unless_stuck(
      rewrite_patiently(tools, std::move(layer), std::move(order), writer, transaction, remote));
}

uint64_t memory_for(const pb::Cleaning& order) {
  // An extent is in a list or two, and then in a row of a page.
  constexpr uint64_t kExtentBytes = 3 * sizeof(map::Extent);
  const uint64_t blocks = blocks_in_victims(order) + (order.rekeys() ? kRekeyedBlocks : 0);
  return std::min<uint64_t>(blocks, pool::kMaxSegmentBlocks) * pool::kMostStoredBytes *
             (order.converts() || order.rekeys() || order.recompresses() ? 2 : 1) +
         (blocks + (order.absorb() != 0 ? kMergeExtents : 0)) * kExtentBytes;
}

bool is_final(const pb::Layer& layer, pool::SegmentId segment) {
  if (segment.layer != layer.id()) return std::ranges::count(layer.absorbed(), segment.layer) > 0;
  if (segment.is_straight()) {
    // A layer that no disk fills has no records in any log.
    return layer.disk() == 0 || std::pair(segment.writer_term(), segment.counter) <
                                    std::pair(layer.straight_term(), layer.straight_floor());
  }
  return std::pair(segment.term, pool::writer_counter(segment)) <
         std::pair(layer.term(), layer.floor());
}

pb::Segment to_message(const pool::StoredSegment& segment) {
  pb::Segment message;
  message.set_layer(segment.id.layer);
  message.set_term(segment.id.term);
  message.set_counter(segment.id.counter);
  message.set_group(segment.group);
  message.set_blocks(segment.blocks);
  message.set_packed_size(segment.packed_size);
  message.set_is_mixed(segment.is_mixed);
  return message;
}

pool::StoredSegment from_message(const pb::Segment& segment) {
  return {{segment.layer(), segment.term(), segment.counter()},
          segment.group(),
          segment.blocks(),
          segment.packed_size(),
          segment.is_mixed()};
}

}  // namespace millpond::cleaner
