#include "site.h"

#include "protocol/keys/names.h"
#include "runtime/base/checksum.h"
#include "runtime/base/mix.h"
#include "storage/cleaner/census.h"
#include "storage/cleaner/inventory.h"
#include "storage/pool/unpacking.h"
#include "storage/pool/writer.h"

namespace millpond::cleaner {
namespace {

Bytes data_of(uint64_t seed, size_t noise, bool has_text) {
  Bytes data = Bytes::allocate(kBlockBytes);
  std::memset(data.mutable_data(), 0, kBlockBytes);
  for (size_t at = 0; at < noise; at += sizeof seed, seed = mix(seed, at)) {
    std::memcpy(data.mutable_data() + at, &seed, sizeof seed);
  }
  for (size_t at = noise; has_text && at < kBlockBytes; at += 16, seed = mix(seed, at)) {
    fmt::format_to(data.mutable_data() + at, "invoice {:07} ", seed % 1000);
  }
  return data;
}

Task<> copy_views(Env& env, const cluster::Directory& from, cluster::Directory& to) {
  for (;; co_await env.sleep(200ms)) to.update(from.view());
}

Task<> tell_of_trouble(Env& env, Cleaner& cleaner, const bool& is_untroubled) {
  for (;; co_await env.sleep(200ms)) cleaner.set_surplus({.is_untroubled = is_untroubled});
}

}  // namespace

Task<> Site::run_cleaner(Env& env, std::function<bool(LayerId)> is_mine) {
  rpc::Network own_network(env, handshake);
  cluster::Directory own_directory;
  own_directory.update(directory.view());
  Options options{.is_mine = std::move(is_mine),
                  .page_cache_bytes = 64 * kKiB,
                  .open_segments = open_segments,
                  .has_data_to_convert = [this] { return converts; }};
  if (cold_after) {
    options.cold_after = *cold_after;
    options.images = {.list = [this] { return images; },
                      .logged_bytes = [this] { return logged_each_second * (world.now() / 1s); },
                      .quiet_time = 5s};
  }
  Cleaner cleaner(own_network, own_directory, {env, store}, options);
  TaskGroup tasks(env);
  if (cold_after) tasks.spawn(tell_of_trouble(env, cleaner, is_untroubled));
  tasks.spawn(copy_views(env, directory, own_directory));
  co_await cleaner.run();
}

void Site::create(const std::string& name, const std::string& origin) {
  pb::Disk disk;
  disk.set_id(meta::new_id(host.env()));
  const pb::Layer parent = origin.empty() ? pb::Layer() : layer_of(origin);
  const pb::Layer layer =
      meta::new_layer(host.env(), disk.id(), origin.empty() ? nullptr : &parent);
  disk.set_layer(layer.id());
  meta::Transaction transaction(meta);
  put(transaction, meta::disks() / disk.id(), disk);
  put(transaction, meta::layers() / layer.id(), layer);
  ASSERT_TRUE(run(transaction.commit()));
  readers[name] = {layer.id(), origin.empty() ? BlockSeeds() : readers.at(origin).contents,
                   disk.id()};
}

Task<bool> Site::try_write(LayerId id, BlockSeeds data, map::Extents zeros) {
  const auto key = meta::layers() / id;
  meta::Reader reader(meta);
  auto [layer, revision] = *co_await reader.get(key);
  meta::next_term(layer);
  meta::Transaction attach(meta);
  attach.expect(key, revision);
  attach.put(key, layer);
  const std::optional<Revision> attached = co_await attach.commit();
  if (!attached) co_return false;

  pool::SegmentId next{id, layer.term(), 0};
  pool::Writer writer(client, next, pool::Purpose::kDestage);
  map::Extents changes = std::move(zeros);
  for (auto entry = data.begin(); entry != data.end();) {
    std::vector<pool::Block> blocks;
    for (; entry != data.end() && blocks.size() < 256; ++entry) {
      const auto [block, seed] = *entry;
      const Bytes plain = fixed_data.contains(block) ? fixed_data.at(block)
                                                     : data_of(seed, noise_in(block), has_text);
      blocks.push_back({block, plain, checksum(plain)});
      if (!packs_with) continue;
      blocks.back() = pool::pack(blocks.back(), *packs_with);
      keys::add_to(layer, packs_with->name);
    }
    const pool::Address first = co_await writer.write(blocks);
    for (size_t i = 0; i < blocks.size(); ++i)
      map::append(changes, {{blocks[i].tag, 1}, first + i});
  }
  (co_await map::LayerMap(pages, layer).apply(std::move(changes), writer)).store_in(layer);
  meta::Transaction destage(meta);
  writer.prepare_commit(destage, layer);
  destage.expect(key, *attached);
  destage.put(key, layer);
  co_return (co_await destage.commit()).has_value();
}

void Site::write(const std::string& name, const std::set<uint64_t>& blocks, bool zeros) {
  Reader& disk = readers.at(name);
  BlockSeeds data;
  map::Extents holes;
  for (const uint64_t block : blocks) {
    if (zeros) {
      map::append(holes, {{block, 1}, std::nullopt});
      disk.contents.erase(block);
    } else {
      disk.contents[block] = data[block] = world.random()();
    }
  }
  for (int tries = 0; !run(attempt(try_write(disk.layer, data, holes))).value_or(false); ++tries) {
    ASSERT_LT(tries, 100);
  }
}

void Site::snapshot(const std::string& disk_name, const std::string& name) {
  Reader& source = readers.at(disk_name);
  readers[name] = {source.layer, source.contents};
  while (source.layer == readers[name].layer) {
    pb::Disk disk = get(meta::disks() / source.disk)->record;
    auto [top, revision] = *get(meta::layers() / source.layer);
    top.set_disk(0);
    meta::next_term(top);
    meta::Transaction transaction(meta);
    meta::add_snapshot(host.env(), transaction, disk, top, name);
    transaction.expect(meta::layers() / top.id(), revision);
    transaction.put(meta::layers() / top.id(), top);
    put(transaction, meta::disks() / disk.id(), disk);
    if (run(transaction.commit())) source.layer = disk.layer();
  }
}

void Site::remove(const std::string& name) {
  meta::Transaction transaction(meta);
  const auto erase = [&](const auto& key) {
    transaction.expect(key, get(key)->revision);
    transaction.erase(key);
  };
  if (readers.at(name).disk != 0) erase(meta::disks() / readers.at(name).disk);
  meta::Reader reader(meta);
  for (const auto& snapshot : run(reader.list(meta::all_snapshots()))) {
    if (snapshot.record.name() == name) erase(meta::snapshots(snapshot.record.disk()) / name);
  }
  ASSERT_TRUE(run(transaction.commit()));
  readers.erase(name);
}

map::Chain Site::chain_of(const std::string& name) {
  meta::Reader reader(meta);
  meta::Versioned<pb::Layer> top = *run(reader.get(meta::layers() / readers.at(name).layer));
  if (top.record.disk() == 0) return run(chains.load(reader, top.record.id()));
  // A writable layer gains entries, so it must share no views with its other versions.
  top.record.set_disk(0);
  top.record.set_id(meta::new_id(host.env()));
  return chains.extend(run(chains.load(reader, top.record.parent())), top);
}

Task<BlockSeeds> Site::read(map::Chain chain) {
  BlockSeeds contents;
  for (const auto& [blocks, address] : co_await chain.lookup({0, 4096})) {
    if (!address) continue;
    const Bytes data =
        flatten(co_await client.read(*address, blocks.count, blocks.first, pool::Purpose::kPage));
    for (uint64_t i = 0; i < blocks.count; ++i) {
      contents[blocks.first + i] = load<uint64_t>(data, i * kBlockBytes);
    }
  }
  co_return contents;
}

void Site::expect_contents() {
  for (const auto& [name, reader] : readers) {
    Result<BlockSeeds> found = run(attempt(read(chain_of(name))));
    for (int tries = 0; !found && found.error().code() == Code::kStale && tries < 10; ++tries) {
      found = run(attempt(read(chain_of(name))));
    }
    EXPECT_TRUE(unwrap(found) == reader.contents) << name;
  }
}

std::vector<pool::StoredSegment> Site::segments() {
  pool::Peers all(network, directory);
  return run(take_inventory(all, nodes_up(directory), {LayerRange{}})).segments;
}

uint64_t Site::stored_blocks() {
  uint64_t blocks = 0;
  for (const pool::StoredSegment& segment : segments()) blocks += segment.blocks;
  return blocks;
}

uint64_t Site::live_blocks() const {
  std::set<uint64_t> seeds;
  for (const auto& [name, reader] : readers) {
    for (const auto& [block, seed] : reader.contents) seeds.insert(seed);
  }
  return seeds.size();
}

size_t Site::layer_count() { return run(take_census(meta)).layers.size(); }

std::set<uint64_t> some_blocks(Site& site, size_t count, uint64_t limit) {
  std::set<uint64_t> blocks;
  for (size_t i = 0; i < count; ++i) blocks.insert(site.world.random()() % limit);
  return blocks;
}

std::set<uint64_t> blocks_between(uint64_t first, uint64_t end, uint64_t step) {
  std::set<uint64_t> blocks;
  for (uint64_t block = first; block < end; block += step) blocks.insert(block);
  return blocks;
}

}  // namespace millpond::cleaner
