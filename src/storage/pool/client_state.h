// What a Client and its Writers share. Private to src/storage/pool.
#pragma once

#include <set>

#include "runtime/io/sync.h"
#include "storage/pool/cached_reader.h"
#include "storage/pool/client.h"
#include "storage/pool/copy_reader.h"
#include "storage/pool/reach.h"
#include "storage/pool/unpacking.h"

namespace millpond::pool {

struct Client::State {
  State(rpc::Network& network, cluster::Directory& directory, meta::Client meta,
        uint64_t cache_bytes);

  Task<SealedRun> load(Address address, uint32_t count);
  Task<SealedRun> load_local(Address address, uint32_t count);
  Task<SealedRun> load_ahead(Address address, uint32_t count);
  Task<SealedRun> unpack(Address address, SealedRun run);
  Task<std::vector<SealedRun>> unpack_all(std::vector<Step> steps, std::vector<SealedRun> runs);

  void fetch(Gathering& gathering, Favour favour);
  Task<> fetch_turn();
  Task<> fetch_all(CachedReader::Loads loads, Sharers sharers);
  Task<> fetch_alone(std::unique_ptr<CachedReader::Load> load);
  Task<> fetch_together(std::span<std::unique_ptr<CachedReader::Load>> loads, Sharers sharers);
  Task<> hand_over(Unpacking unpacking, CachedReader::Loads loads);
  // These fill the places in `found` that are empty, or `wanted`.
  Task<> read_part(std::span<const Step> steps, std::span<SealedRuns> found, Favour favour);
  Task<> read_together(std::span<const Step> steps, std::span<SealedRuns> found,
                       std::vector<size_t> wanted, Favour favour);

  // Whether fetching it ahead would lengthen a queue that guests wait in.
  bool is_behind_a_queue(Address address);
  bool is_local(Address address) const { return local != nullptr && local->holds(address); }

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
  CachedReader::Loads loads_of_turn;
  size_t reads_of_turn = 0;
  TaskGroup fetching;
};

// Throws kDamaged if no segment can have these blocks.
void check_range(Address address, uint32_t count);

}  // namespace millpond::pool
