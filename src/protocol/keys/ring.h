// The keys that a process has been given, and one thread's way to fetch more.
#pragma once

#include <absl/container/node_hash_map.h>

#include <map>
#include <set>
#include <vector>

#include "protocol/meta/client.h"
#include "protocol/packing/key.h"
#include "runtime/base/mutex.h"
#include "runtime/io/sync.h"
#include "runtime/io/task_group.h"

namespace millpond::keys {

// It keeps them in memory until their tenant is erased, so that open disks outlast the managers.
class Ring {
 public:
  explicit Ring(meta::Client meta);

  // Before any other call. From now on each has every key that the other fetches, on any thread.
  void share_keys(const Ring& other) { known_ = other.known_; }

  // Null unless it has been fetched. The key lasts as long as the ring.
  const packing::Key* find(packing::KeyName name) const;
  // Whether it has the key. If not, it begins to fetch it.
  bool want(packing::KeyName name);

  // Fetches those that it lacks, in one call with all that others are waiting for. A name may be
  // repeated. Throws kUnavailable if no manager can answer for some seconds, and kNoKey if one of
  // the keys is missing or wrong.
  Task<packing::Keys> get(std::vector<packing::KeyName> names);

  // Writes over that tenant's keys, and takes none again, nor does a ring that shares them. `find`
  // then gives a useless key. No disk of the tenant may be open.
  void forget(uint32_t tenant);

 private:
  struct Known {
    Mutex mutex;
    absl::node_hash_map<packing::KeyName, packing::Key> keys;
    std::set<uint32_t> erased;
  };

  bool is_erased(uint32_t tenant) const;
  Task<> fetch_wanted();
  Task<pb::DerivedKeys> ask(pb::KeyNames names);
  Result<> keep(const pb::KeyName& asked, const pb::DerivedKey& given);

  meta::Client meta_;
  std::shared_ptr<Known> known_ = std::make_shared<Known>();
  std::map<packing::KeyName, Promise<>> wanted_;
  TaskGroup fetching_;
};

}  // namespace millpond::keys
