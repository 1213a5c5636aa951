// One thread's access to the pool.
#pragma once

#include <map>
#include <memory>

#include "cluster/directory.h"
#include "meta/client.h"
#include "pool/blocks.h"
#include "rpc/network.h"

namespace millpond::pool {

struct Placement;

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

// The segments of one commit to one layer. A layer has one Writer at a time.
class Writer : public SegmentSink {
 public:
  // `next` names the first segment. The Writer counts it up, and never uses a name twice; it
  // belongs to whoever holds the layer's term, and outlives the Writer.
  Writer(Client& client, SegmentId& next, Purpose purpose);
  // Discards, if the pool filled up before a commit was prepared.
  ~Writer() override;

  Task<Address> write(std::vector<Block> blocks) override;

  // Makes `transaction` expect each group's record as it was when a segment was written there, and
  // sets the floor in `layer`. If that commit fails, the segments must be written again.
  void prepare_commit(meta::Transaction& transaction, pb::Layer& layer) const;

  // Deletes the segments, in the background. Only for when their commit is known to have failed.
  // No sweep may touch them until a later commit succeeds, which may need their space.
  void discard();

 private:
  Task<Placement> place(uint32_t blocks);

  Client& client_;
  SegmentId& next_;
  Purpose purpose_;
  GroupId current_ = 0;
  uint64_t blocks_in_current_ = 0;
  uint32_t rotations_ = 0;
  std::map<GroupId, Revision> groups_;
  std::vector<StoredSegment> sent_;
  bool ran_out_ = false;
  mutable bool prepared_ = false;
};

}  // namespace millpond::pool
