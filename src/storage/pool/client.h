// One thread's access to the pool.
#pragma once

#include <memory>

#include "protocol/cluster/directory.h"
#include "protocol/meta/client.h"
#include "protocol/pool/blocks.h"
#include "runtime/rpc/network.h"

namespace millpond::pool {

// Reads through one bounded cache, in which concurrent misses on a block make one request.
class Client : public BlockSource {
 public:
  Client(rpc::Network& network, cluster::Directory& directory, meta::Client meta,
         uint64_t cache_bytes);
  ~Client() override;

  Task<Rope> read(Address address, uint32_t count, uint64_t tag, Purpose purpose) override;

  // A few blocks of one segment, with the tag of the first.
  struct Short {
    Address address;
    uint32_t count = 0;
    uint64_t tag = 0;
  };
  // As read, for each of up to a few hundred, with one request to a node for many. It takes what
  // the cache has, and adds nothing to it. Gives all their blocks, in order.
  Task<Rope> read_scattered(std::vector<Short> reads);

  // As read, past the cache and with whatever tags the blocks have: for moving scattered blocks
  // with one request. The pieces are slices of one buffer.
  Task<std::vector<Block>> read_blocks(Address address, uint32_t count);

  // Every segment that some reachable node of the group holds, committed or not, in order of name.
  // Throws kUnavailable if no node answers.
  Task<std::vector<StoredSegment>> inventory(GroupId group);

  // Deletes the segments from the nodes that can be reached, and leaves the rest to a later sweep.
  // It ignores `blocks`, and throws nothing.
  Task<> erase(std::vector<StoredSegment> segments);

  // Connects to the nodes that it has not tried yet, so that a guest's first reads need not.
  void connect_ahead();

  // The fastest that segments are sent to any one node, or 0 for no limit. Set it before any use.
  void pace_writes(uint64_t bytes_per_second);

  // Offers the cache a block that was just written. It keeps a copy, made on this thread: malloc
  // has a heap for each thread, and a cache that moved among them would leave each at its largest.
  void remember(Address address, const Block& block);

 private:
  friend class Prefetcher;
  friend class Writer;
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace millpond::pool
