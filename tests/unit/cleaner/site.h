// Real pools and cleaners in the simulator, with the test playing hosts and operators.
#pragma once

#include "protocol/cluster/level.h"
#include "protocol/meta/catalog.h"
#include "storage/cleaner/cleaner.h"
#include "storage/cleaner/rewrite.h"
#include "storage/map/chain.h"
#include "unit/pool/rig.h"

namespace millpond::cleaner {

// What a disk or snapshot should read: the seed of each block that is not zeros.
using BlockSeeds = std::map<uint64_t, uint64_t>;

class Site : public pool::Rig {
 public:
  struct Reader {
    LayerId layer = 0;
    BlockSeeds contents;
    DiskId disk = 0;  // zero for a snapshot
  };

  explicit Site(uint64_t seed = 1, uint32_t at_level = cluster::kOwnLevel) : Rig(2, seed) {
    level = at_level;
    start_cluster(3);
  }
  ~Site() { world.shut_down(); }

  template <class T>
  T run(Task<T> task) {
    return world.run(host, std::move(task));
  }

  sim::Process& start_cleaner(
      const std::string& name = "cleaner",
      std::function<bool(LayerId)> is_mine = [](LayerId) { return true; }) {
    sim::Process& process = world.process(name);
    process.spawn(run_cleaner(process.env(), std::move(is_mine)));
    return process;
  }

  template <class Record>
  std::optional<meta::Versioned<Record>> get(meta::Key<Record> key) {
    meta::Reader reader(meta);
    return run(reader.get(std::move(key)));
  }
  template <class Record>
  void put(meta::Transaction& transaction, const meta::Key<Record>& key, const Record& record) {
    const auto old = get(key);
    transaction.expect(key, old ? old->revision : 0);
    transaction.put(key, record);
  }
  template <class Record>
  void put(const meta::Key<Record>& key, const Record& record) {
    meta::Transaction transaction(meta);
    put(transaction, key, record);
    ASSERT_TRUE(run(transaction.commit()));
  }
  pb::Layer layer_of(const std::string& name) {
    return get(meta::layers() / readers.at(name).layer)->record;
  }

  // A detached disk: empty, or a clone of the snapshot `origin`.
  void create(const std::string& name, const std::string& origin = {});
  // Gives the blocks new data, or zeros, as an attach, a destage and a detach do.
  void write(const std::string& name, const std::set<uint64_t>& blocks, bool zeros = false);
  void snapshot(const std::string& disk, const std::string& name);
  void remove(const std::string& name);

  map::Chain chain_of(const std::string& name);
  // Everything that the chain reads. Throws kStale if cleaning has moved some of it.
  Task<BlockSeeds> read(map::Chain chain);
  void expect_contents();

  std::vector<pool::StoredSegment> segments();
  uint64_t stored_blocks();
  // The distinct blocks that some disk or snapshot reads.
  uint64_t live_blocks() const;
  size_t layer_count();

  meta::Client meta{host.env(), store};
  map::PageCache pages{host.env(), client, 0};
  map::Chains chains{pages};
  Tools tools{client, pages, meta};
  // For asking, as `check` and `disk info` do. It does not run.
  Cleaner adviser{network, directory, meta, {.is_mine = [](LayerId) { return false; }}};
  std::map<std::string, Reader> readers;
  std::optional<packing::Key> packs_with;
  // How many bytes of a block do not compress.
  std::function<size_t(uint64_t block)> noise_in = [](uint64_t) { return kKiB; };
  bool has_text = false;  // in place of zeros, after that
  bool converts = false;
  std::map<uint64_t, Bytes> fixed_data;  // what write() gives these blocks
  uint64_t open_segments = kOpenSegments;
  // With this, cleaners are also told of the rest.
  std::optional<Duration> cold_after;
  std::set<LayerId> images;
  uint64_t logged_each_second = 0;
  bool is_untroubled = true;

 private:
  Task<> run_cleaner(Env& env, std::function<bool(LayerId)> is_mine);
  Task<bool> try_write(LayerId id, BlockSeeds data, map::Extents zeros);
};

// `count` of the first `limit` blocks, or a few less.
std::set<uint64_t> some_blocks(Site& site, size_t count, uint64_t limit);
std::set<uint64_t> blocks_between(uint64_t first, uint64_t end, uint64_t step = 1);

}  // namespace millpond::cleaner
