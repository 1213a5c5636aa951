// One thread's access to the pool.
#pragma once

#include <memory>
#include <set>

#include "protocol/cluster/directory.h"
#include "protocol/keys/ring.h"
#include "protocol/meta/client.h"
#include "protocol/pool/protocol.h"
#include "runtime/rpc/network.h"
#include "storage/pool/extent_cache.h"

namespace millpond::pool {

class Gathering;
class Peers;
class Reach;

// Blocks that are kept nearer than the nodes, outside the cache.
class LocalCopies {
 public:
  virtual ~LocalCopies() = default;

  virtual bool holds(Address address) const = 0;
  // The first of these blocks, checked, or none if they cannot be had soon. Throws nothing.
  virtual Task<SealedRun> read(Address address, uint32_t count) = 0;
};

// The client of another thread, which fetches for this one what several threads may want at once.
class SharedReads {
 public:
  virtual ~SharedReads() = default;

  virtual bool is_shared(const SegmentId& segment) const = 0;
  virtual Task<SealedRuns> read(Address address, uint32_t count, Favour favour) = 0;
  virtual Task<std::vector<SealedRuns>> read_all(std::vector<Step> steps, Favour favour) = 0;
};

// Blocks that guests have read, and how many of them had to be brought from where.
struct ReadCounts {
  uint64_t all = 0;
  uint64_t from_local_copies = 0;
  uint64_t from_nodes = 0;
  uint64_t ahead = 0;     // from nodes too, before any guest asked
  uint64_t requests = 0;  // for those that guests waited for, and for pages of maps
};

// Throws kDamaged unless the blocks have the tags from `tag` upward.
void check_tags(Address address, const SealedRuns& runs, uint64_t tag);
void check_tags(Address address, const SealedRun& run, uint64_t tag);

// Reads through one bounded cache, in which concurrent misses on a block make one request.
class Client : public BlockSource {
 public:
  Client(rpc::Network& network, cluster::Directory& directory, meta::Client meta,
         uint64_t cache_bytes);
  ~Client() override;

  Task<Rope> read(Address address, uint32_t count, uint64_t tag, Purpose purpose) override;
  Task<Rope> read_for_guest(Address address, uint32_t count, uint64_t tag, Favour favour);
  // The same with their seals, whatever their tags, for each of many steps of any length. The short
  // ones share their requests to nodes.
  Task<std::vector<SealedRuns>> read_all(std::vector<Step> steps, Favour favour = Favour::kNo);
  // As that, for many or for one, and for a caller that counts them.
  Task<std::vector<SealedRuns>> read_all_cached(std::vector<Step> steps, Favour favour);
  Task<SealedRuns> read_cached(Address address, uint32_t count, Favour favour);
  // A guest's read with no task, in steps with no suspension between them. The first adds blocks to
  // `gathering`, whatever their tags. If that leaves gaps, and the second allows it, the third asks
  // nodes for them, once, and together with the other reads of this turn. The caller counts them.
  void gather_into(Address address, uint32_t count, Gathering& gathering);
  bool can_fetch(const Gathering& gathering) const;
  void fetch(Gathering& gathering, Favour favour);
  // Brings blocks from a node into the cache, up to the first that is nearer or on its way. A guest
  // that wants them meanwhile waits for this, and asks for itself if it fails.
  Task<> read_ahead(Address address, uint32_t count);

  // Checked blocks from the nodes, with one request to each for many steps. For kUpkeep it throws
  // kUnavailable if a node is slow to answer.
  Task<std::vector<SealedRun>> fetch(std::vector<Step> steps, Purpose purpose);

  Task<std::vector<SealedRun>> fetch_unpacked(std::vector<Step> steps, Purpose purpose);

  // Checked blocks as they are stored, made plain for a guest or the cache. Throws kNoKey.
  Task<SealedRun> unpack(Address address, SealedRun run);
  Task<Bytes> unpack(Block block);

  ExtentCache& cache();
  // Before any read. It uses another client's cache in place of its own.
  void share_cache(ExtentCache& cache, SharedReads& shared);
  keys::Ring& keys();
  Peers& peers();
  // It knows of the reads that go past the cache.
  Reach& reach();
  ReadCounts& counts();
  // Guests' reads look there before they ask a node. Null for nowhere.
  void set_local_copies(LocalCopies* local);

  // A few blocks of one segment, with the tag of the first.
  struct Short {
    Address address;
    uint32_t count = 0;
    uint64_t tag = 0;
  };
  // As read, for each of up to a few hundred, with one request to a node for many. It takes what
  // the cache has, and adds nothing to it. Gives all their blocks, in order, a piece each.
  Task<Rope> read_scattered(std::vector<Short> reads);

  // As read, past the cache and with whatever tags the blocks have: for moving scattered blocks
  // with one request. The pieces are slices of one buffer.
  Task<std::vector<Block>> read_blocks(Address address, uint32_t count);

  // Every segment that some reachable node of the group holds, committed or not, in order of name.
  // Throws kUnavailable if no node answers.
  Task<std::vector<StoredSegment>> inventory(GroupId group);

  // See protocol/pool/absent_keepers.h. By the newest record that a read has found.
  std::set<NodeId> absent_keepers(GroupId group);

  // Deletes the segments from the nodes that can be reached, and leaves the rest to a later sweep.
  // It ignores `blocks`, and throws nothing.
  Task<> erase(std::vector<StoredSegment> segments);

  // Connects to the nodes that it has not tried yet, so that a guest's first reads need not. With
  // many nodes or hosts it does nothing, since every host would connect to every pool at once.
  void connect_ahead();

  // Offers the cache a block that was just written, and has its checksum. It keeps a copy.
  void remember(Address address, const Block& block);

 private:
  Task<Rope> read_past_cache(Address address, uint32_t count, uint64_t tag, Purpose purpose);

  friend class Writer;
  struct State;
  std::unique_ptr<State> state_;
  SharedReads* shared_ = nullptr;
};

// What is garbage on an unheard node need not be copied from it.
std::set<NodeId> keepers_of(const pb::Group& group, const cluster::Directory& directory);

}  // namespace millpond::pool
