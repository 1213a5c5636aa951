// What all the disks of one of a host's loops share. It belongs to that loop, and outlives its
// disks.
#pragma once

#include <absl/cleanup/cleanup.h>

#include <atomic>
#include <map>
#include <set>
#include <string>

#include "host/appender/links.h"
#include "host/cache/cache_link.h"
#include "host/cache/host_cache.h"
#include "host/disk/budget.h"
#include "host/disk/meter.h"
#include "host/disk/recovery_turns.h"
#include "host/disk/slow_requests.h"
#include "runtime/io/shared_semaphore.h"
#include "runtime/io/sync.h"
#include "storage/admission/room_ledger.h"
#include "storage/admission/room_poll.h"
#include "storage/map/chain.h"
#include "storage/pool/client.h"
#include "storage/pool/delays.h"
#include "storage/pool/reach.h"

namespace millpond::disk {

class SnapshotReader;

// Memory for records that are acknowledged and not yet destaged.
struct TailMemory {
  bool is_short() const { return used > limit / 4 * 3; }

  uint64_t limit = 0;
  std::atomic<uint64_t> used = 0;
  std::atomic<uint64_t> records = 0;
  std::atomic<uint64_t> holders = 0;  // disks that use some
};

// What all the loops of a host share. For any thread.
struct Shared {
  const std::string host;
  const SessionId session;
  const Budget budget;
  const int64_t crashed_at = 0;  // as in host::Options
  TailMemory tails{.limit = budget.tails};
  SharedSemaphore destaging{budget.destaging()};
  admission::RoomBooks room{};
  const Remote<cache::HostCache> cache{};
  std::atomic<uint64_t> boots = 0;  // see OwnBoot
};

// The host's disks' calls to the metadata that are still unanswered.
class MetadataCalls {
 public:
  template <class T>
  Task<T> watch(Env& env, Task<T> call) {
    const auto entry = began_.insert(env.now());
    const absl::Cleanup answered = [&] { began_.erase(entry); };
    co_return co_await std::move(call);
  }
  bool are_stuck(Time now) const { return !began_.empty() && now > *began_.begin() + 5s; }

 private:
  std::multiset<Time> began_;
};

struct Totals {
  uint64_t written_bytes = 0;
  uint64_t straight_bytes = 0;
  uint64_t destaged_bytes = 0;
  uint64_t cleaned_bytes = 0;
};

struct Context {
  Context(rpc::Network& network, cluster::Directory& thread_directory, meta::Client meta_client,
          Shared& shared)
      : env(network.env()),
        directory(thread_directory),
        meta(meta_client),
        host(shared.host),
        session(shared.session),
        crashed_at(shared.crashed_at),
        budget(shared.budget),
        links(network, directory, host, session),
        room(env, directory, links.credits(), shared.room),
        room_poll(network, directory, room, [this] { return !links.holders().empty(); }),
        pool(network, directory, meta, budget.blocks),
        keys(pool.keys()),
        pages(env, pool, budget.pages),
        chains(pages),
        cache(env, pool, shared.cache),
        extras(network.extras()),
        boots(shared.boots),
        tails(shared.tails),
        destaging(shared.destaging),
        cleaning(budget.cleaning),
        fetching(budget.fetching()),
        slow(network, directory) {
    links.watch_stalls([this] { return pool.reach().stalled_since(); });
    links.watch_reads([this] { return pool::are_reads_queueing(pool.peers()); });
  }

  void set_budget(const Budget& part) {
    budget = part;
    pages.set_capacity(budget.pages);
    cleaning.set_capacity(budget.cleaning);
    fetching.set_capacity(budget.fetching());
  }

  Env& env;
  cluster::Directory& directory;
  const meta::Client meta;
  const std::string host;
  const SessionId session;
  const int64_t crashed_at;
  Budget budget;

  appender::Links links;
  admission::RoomLedger room;
  admission::RoomPoll room_poll;
  pool::Client pool;
  keys::Ring& keys;
  map::PageCache pages;
  map::Chains chains;
  std::set<LayerId> destaged;          // some layers whose whole chains are known to be in the pool
  std::map<DiskId, Time> acceptances;  // when each order to accept a loss lapses
  std::vector<SnapshotReader*> snapshot_readers;  // that are open
  cache::CacheLink cache;
  Extras& extras;
  std::atomic<uint64_t>& boots;
  Time next_far_fetch = Time::min();  // of a disk's own boot set, far ahead of its guest
  TailMemory& tails;
  MetadataCalls metadata_calls;
  RecoveryTurns recovery{env, directory};
  // A lost copy is worth a short queue.
  pool::Delays delays{env, std::bind_front(pool::ping_drive, std::ref(pool.peers())), 2ms};
  // All in bytes. No disk may hold any of them across a wait that has no end.
  SharedSemaphore& destaging;
  Semaphore cleaning;
  Semaphore fetching;
  Totals totals;
  Traffic reads;
  Traffic writes;
  SlowRequests slow;
};

}  // namespace millpond::disk
