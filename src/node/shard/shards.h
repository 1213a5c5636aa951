// The shards of a node process, as its other threads reach them. Copies share them.
#pragma once

#include <vector>

#include "node/shard/shard.h"
#include "runtime/rpc/network.h"

namespace millpond::shard {

class Shards {
 public:
  // Has every shard serve a drive for as long as it lives.
  class Attachment {
   public:
    Attachment(const Shards& shards, const Source& source);
    Attachment(const Attachment&) = delete;
    ~Attachment();

   private:
    std::vector<Remote<Shard>> shards_;
    BootId boot_;
  };

  // They divide `cache_bytes` between them.
  Shards(size_t count, uint64_t cache_bytes, bool commit_memory = false)
      : shards_(count), cache_bytes_(cache_bytes), commit_memory_(commit_memory) {}

  size_t size() const { return shards_.size(); }
  const Remote<Shard>& operator[](size_t index) const { return shards_[index]; }

  // Runs one of them on the network's thread, until cancelled. Attach drives once all are running.
  // `router` has what it is to answer besides reads.
  Task<> serve(size_t index, rpc::Network& network, std::unique_ptr<Listener> listener,
               rpc::Router router = {}) const;

  // For a pool on the thread of `env`.
  poolstore::ShardReader reader(Env& env) const;
  // See Shard::offer. `blocks` are a whole segment.
  void offer(pool::Address first, const pool::SealedBlocks& blocks) const;

 private:
  std::vector<Remote<Shard>> shards_;
  uint64_t cache_bytes_;
  bool commit_memory_;
};

}  // namespace millpond::shard
