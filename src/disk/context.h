// What all the disks of one host share. Owned by the host's thread, and outlives its disks.
#pragma once

#include <string>

#include "admission/pool_guard.h"
#include "appender/links.h"
#include "disk/meter.h"
#include "io/sync.h"
#include "map/chain.h"
#include "pool/client.h"

namespace millpond::disk {

// Memory for the data of records that are acknowledged and not yet destaged.
struct TailMemory {
  uint64_t limit = 0;
  uint64_t used = 0;
  uint64_t holders = 0;  // disks that use some
};

struct Totals {
  uint64_t written_bytes = 0;
  uint64_t destaged_bytes = 0;
  uint64_t cleaned_bytes = 0;
};

struct Context {
  // Divides `memory_bytes` among the caches and buffers.
  Context(rpc::Network& network, cluster::Directory& directory, meta::Client meta_client,
          std::string host_name, SessionId host_session, uint64_t memory_bytes)
      : env(network.env()),
        meta(meta_client),
        host(std::move(host_name)),
        session(host_session),
        links(network, directory, host, session),
        pool_guard(env, directory),
        pool(network, directory, meta, memory_bytes / 4),
        pages(env, pool, memory_bytes / 8),
        chains(pages),
        tails{.limit = memory_bytes / 4},
        batch_bytes(std::min(memory_bytes / 32, 32 * kMiB)),
        destaging(2 * batch_bytes) {}

  Env& env;
  const meta::Client meta;
  const std::string host;
  const SessionId session;

  appender::Links links;
  admission::PoolGuard pool_guard;
  pool::Client pool;
  map::PageCache pages;
  map::Chains chains;
  TailMemory tails;
  const uint64_t batch_bytes;  // the most that one destage takes
  Semaphore destaging;         // in bytes
  Totals totals;
  Traffic reads;
  Traffic writes;
};

}  // namespace millpond::disk
