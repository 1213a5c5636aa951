// What a Client and its Writers share. Private to src/storage/pool.
#pragma once

#include <set>

#include "runtime/io/sync.h"
#include "storage/pool/cached_reader.h"
#include "storage/pool/client.h"
#include "storage/pool/copy_reader.h"
#include "storage/pool/reach.h"

namespace millpond::pool {

struct Client::State {
  State(rpc::Network& network, cluster::Directory& directory, meta::Client meta,
        uint64_t cache_bytes);

  Task<SealedRun> load(Address address, uint32_t count);
  Task<SealedRun> load_local(Address address, uint32_t count);
  Task<SealedRun> load_ahead(Address address, uint32_t count);
  Task<SealedRun> unpack(Address address, SealedRun run);

  keys::Ring keys;
  Peers peers;
  GroupRecords groups;
  CopyReader copies;
  Reach reach;
  CachedReader cached;
  LocalCopies* local = nullptr;
  ReadCounts counts;
  Semaphore write_window{32 * kMiB};
  std::set<NodeId> greeted;
  TaskGroup tidying;  // greets nodes, and deletes what failed writes left behind
};

// Throws kDamaged unless the blocks have the tags from `tag` upward.
void check_tags(Address address, const SealedRuns& runs, uint64_t tag);

}  // namespace millpond::pool
