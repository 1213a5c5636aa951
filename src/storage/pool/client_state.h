// What a Client, its Writers and its Prefetchers share. Private to src/storage/pool.
#pragma once

#include <set>

#include "runtime/io/sync.h"
#include "storage/pool/client.h"
#include "storage/pool/copy_reader.h"
#include "storage/pool/read_through.h"

namespace millpond::pool {

struct Client::State {
  State(rpc::Network& network, cluster::Directory& directory, meta::Client meta,
        uint64_t cache_bytes);

  Peers peers;
  GroupRecords groups;
  CopyReader copies;
  ReadThrough cached;
  Semaphore write_window{32 * kMiB};
  std::set<NodeId> greeted;
  TaskGroup tidying;  // greets nodes, and deletes what failed writes left behind
};

}  // namespace millpond::pool
