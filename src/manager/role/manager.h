// The manager role: the only client of etcd. It keeps no state of its own but a memo, for
// recoveries.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "manager/keys/master_key.h"
#include "protocol/meta/store.h"
#include "runtime/base/units.h"
#include "runtime/rpc/network.h"

namespace millpond::manager {

struct ServiceParts;

struct Options {
  std::string address;
  std::vector<std::string> managers;  // all of them, with this one
  uint32_t copies = 2;                // used when the cluster is first set up
  Duration repair_delay = 75s;        // how long a node may be away before its copies are rebuilt
  Duration cold_after = 48h;          // the age at which data is recompressed
  bool keep_rebuild_room = true;      // see manager/membership/pool_limit.h
  // The addresses of those members of etcd on this machine that have no room. Called each second.
  std::function<std::vector<std::string>()> full_etcd_members{};
  // Whether an earlier run has called `note_founded`, which it does once it has found a cluster.
  bool was_founded = false;
  std::function<void()> note_founded{};
  // See manager/store/memo_keeper.h.
  std::string memo{};
  std::function<void(const std::string&)> store_memo{};
  MasterKeySource master_key{};  // required
  uint64_t open_segments = 0;    // for tests: in place of cleaner::kOpenSegments
  bool has_bucket = true;        // for backups, in its configuration
  // See service.h. Each may add routes until it first suspends, and runs until it is cancelled.
  std::vector<std::function<Task<>(ServiceParts&)>> services{};
};

// Runs until cancelled.
Task<> serve(rpc::Network& network, meta::Store& store, Options options);

}  // namespace millpond::manager
