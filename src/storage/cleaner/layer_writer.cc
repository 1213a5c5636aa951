#include "storage/cleaner/layer_writer.h"

#include "protocol/cluster/level.h"
#include "protocol/keys/names.h"
#include "protocol/meta/catalog.h"
#include "runtime/base/pieces.h"
#include "runtime/base/probe.h"
#include "runtime/io/task_group.h"
#include "storage/cleaner/rekeying.h"
#include "storage/map/boot_list.h"
#include "storage/map/chain.h"
#include "storage/pool/reach.h"
#include "storage/pool/remote_copier.h"

namespace millpond::cleaner {
namespace {

// The pages of a writable layer's map do not last long.
constexpr Duration kLongestSearch = 500ms;
constexpr size_t kSegmentsFilledAtOnce = 2;

Error overtaken() { return {Code::kStale, "a record changed while it was being cleaned"}; }

// Gives the same blocks, with their new addresses.
Task<map::Extents> repack_all(Env& env, pool::RemoteCopier& remote, map::Extents extents,
                              pb::Repacking how) {
  std::vector<pool::ListedBlock> listed;
  for (const auto& [blocks, address] : extents) {
    for (uint64_t i = 0; i < blocks.count; ++i) listed.push_back({*address + i, blocks.first + i});
  }
  std::vector<Task<pool::Copied>> copies;
  for (const auto piece : in_pieces(listed, pool::kMaxSegmentBlocks)) {
    copies.push_back(remote.copy({piece.begin(), piece.end()}, how));
  }
  map::Extents moved;
  auto next = listed.begin();
  for (const auto& [segment, bytes] :
       co_await gather(env, std::move(copies), kSegmentsFilledAtOnce)) {
    for (uint32_t slot = 0; slot < segment.blocks; ++slot, ++next) {
      map::append(moved, {{next->tag, 1}, pool::Address{segment.id, segment.group, slot}});
    }
  }
  co_return moved;
}

}  // namespace

Task<meta::Versioned<pb::Layer>> LayerWriter::take_term(LayerId id,
                                                        std::optional<packing::KeyName> key) {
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
  if (key) keys::add_to(layer->record, *key);
  transaction.expect(meta::layers() / id, layer->revision);
  transaction.put(meta::layers() / id, layer->record);
  const std::optional<Revision> revision = co_await transaction.commit();
  if (!revision) throw overtaken();
  co_return {std::move(layer->record), *revision};
}

// An attach, or another manager, takes the next term, and so makes this fail.
Task<Revision> LayerWriter::commit(meta::Transaction& transaction, pool::Writer& writer,
                                   pb::Layer layer, Revision revision) {
  writer.prepare_commit(transaction, layer);
  transaction.expect(meta::layers() / layer.id(), revision);
  transaction.put(meta::layers() / layer.id(), layer);
  if (const std::optional<Revision> committed = co_await transaction.commit()) co_return *committed;
  writer.discard();
  throw overtaken();
}

rpc::Caller* LayerWriter::caller_of(const std::string& host) const {
  return host.empty() ? nullptr : &tools_.pool.peers().network().peer(host, kOrderLane);
}

Task<LayerWriter::Done> LayerWriter::carry_out(Job job) {
  const auto [record, revision] = co_await take_term(job.order.layer());
  pool::SegmentId next{record.id(), record.term(), record.floor()};
  pool::Writer writer(tools_.pool, next, pool::Purpose::kUpkeep);
  if (job.is_of_image) writer.prefer_image_groups();
  pool::RemoteCopier remote(tools_.pool, writer, caller_of(job.host));
  const bool nodes_copy = tools_.pool.peers().directory().view().level() >= cluster::kTenantsLevel;
  meta::Transaction transaction(tools_.meta);
  Rewritten rewritten = co_await rewrite(tools_, record, std::move(job.order), writer, transaction,
                                         nodes_copy ? &remote : nullptr);
  const Revision committed =
      co_await commit(transaction, writer, std::move(rewritten.layer), revision);
  probe("cleaner.by_manager");
  co_return Done{std::move(rewritten.cleaned), committed};
}

// Moves the job on to where it has stopped.
Task<map::Extents> LayerWriter::find_lacking(meta::Reader& reader, LayerId source,
                                             Filling& job) const {
  Env& env = tools_.meta.env;
  std::vector keys{meta::layers() / job.copy};
  for (const LayerId id : job.bottoms) keys.push_back(meta::layers() / id);
  std::vector<map::LayerMap> maps;
  for (const auto& layer : co_await reader.get_all(std::move(keys))) {
    if (!layer || layer->record.parent() != (maps.empty() ? 0 : source)) throw overtaken();
    maps.emplace_back(tools_.pages, layer->record);
  }
  map::Chains chains(tools_.pages);
  const map::Chain chain = co_await chains.load(reader, source);

  map::Extents lacking;
  const Time deadline = env.now() + kLongestSearch;
  do {
    map::BlockRange range = co_await chain.next_range(job.next_block);
    for (const map::LayerMap& map : maps)
      range = intersect(range, co_await map.next_range(range.first));
    map::Extents data = map::subtract(co_await chain.lookup(range),
                                      map::Extents{{map::kBootListBlocks, std::nullopt}});
    std::erase_if(data, [](const map::Extent& extent) { return !extent.address; });
    data = map::subtract(data, co_await maps.front().lookup(range));
    map::Extents exposed;
    for (const map::LayerMap& bottom : std::span(maps).subspan(1)) {
      if (!data.empty())
        exposed = map::overlay(exposed, map::subtract(data, co_await bottom.lookup(range)));
    }
    job.next_block = range.end();
    for (const map::Extent& whole : exposed) {
      const map::Extent extent = whole.clip({whole.blocks.first, job.most_blocks});
      map::append(lacking, extent);
      job.most_blocks -= extent.blocks.count;
      if (job.most_blocks > 0) continue;
      job.next_block = extent.blocks.end();
      co_return lacking;
    }
    if (tools_.pages.tired(64 + data.size())) co_await tools_.pages.rest();
  } while (job.next_block < map::kAllBlocks.end() && env.now() < deadline);
  co_return lacking;
}

Task<LayerWriter::Filled> LayerWriter::fill(Filling job) {
  meta::Reader reader(tools_.meta);
  const meta::Key<pb::Flattening> key = meta::flattenings() / job.disk;
  auto flattening = co_await reader.get(key);
  if (!flattening || flattening->record.copy() != job.copy) throw overtaken();
  pb::Flattening& progress = flattening->record;
  const map::Extents lacking =
      co_await tools_.pool.reach().unless_stuck(find_lacking(reader, progress.source(), job));
  const Filled filled{job.next_block, map::count_data(lacking)};
  if (lacking.empty()) co_return filled;

  const auto copy = co_await reader.get(meta::layers() / job.copy);
  if (!copy) throw overtaken();
  const packing::KeyName name = co_await current_key(reader, job.disk, copy->record.tenant());
  auto [layer, revision] = co_await take_term(job.copy, name);
  pool::SegmentId next{layer.id(), layer.term(), layer.floor()};
  pool::Writer writer(tools_.pool, next, pool::Purpose::kUpkeep);
  rpc::Caller* host = caller_of(job.host);
  for (const LayerId id : {progress.source(), job.copy}) {
    if (host != nullptr) host->vouch({rpc::Right::Kind::kChain, 0, id});
  }
  pool::RemoteCopier remote(tools_.pool, writer, host);
  pb::Repacking how;
  *how.mutable_key() = keys::stored(name);
  how.set_thorough(true);
  map::Extents moved = co_await repack_all(tools_.meta.env, remote, lacking, how);
  (co_await map::LayerMap(tools_.pages, layer).apply(std::move(moved), writer)).store_in(layer);

  progress.set_copied_bytes(progress.copied_bytes() + filled.blocks * kBlockBytes);
  progress.clear_trouble();
  meta::Transaction transaction(tools_.meta);
  transaction.expect(key, flattening->revision);
  transaction.put(key, progress);
  co_await commit(transaction, writer, std::move(layer), revision);
  co_return filled;
}

}  // namespace millpond::cleaner
