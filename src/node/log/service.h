// A node's log as the cluster sees it: the server of protocol/log/protocol.h. It belongs to the
// thread of the Network that opened it.
#pragma once

#include <memory>
#include <string>

#include "node/drive/watched_file.h"
#include "node/log/lender.h"
#include "node/log/overflow.h"
#include "node/log/repairer.h"
#include "protocol/cluster/cluster.pb.h"
#include "protocol/meta/client.h"
#include "runtime/io/remote.h"
#include "runtime/rpc/network.h"
#include "storage/admission/flow.h"

namespace millpond::logstore {

struct Options {
  std::string path;  // a file or a block device
  uint64_t size_if_new = kGiB;
  NodeId node = 0;
  BootId boot;
  admission::ByteCount small_records = {};  // of the bytes of those that it stores
  Pins pins = {};                           // of the pool's scattered segments
  uint64_t pool_salt = 0;                   // see Device::pair_with
  Remote<Lender> lender = {};               // which it serves
  OtherLogs other_logs = {};
  OverflowPool overflow = {};
};

class Service {
 public:
  // Recovers the log, or formats it if it is blank. Throws kInvalid if it holds something else.
  static Task<std::unique_ptr<Service>> open(rpc::Network& network, Options options);
  ~Service();

  pb::LogReport report();
  // What its records may need in the pool, and its own size.
  std::pair<uint64_t, uint64_t> debt_and_capacity() const;
  drive::WatchedFile& drive() const;

  // Frees the records that stopped counting while the node was down. Until then a restarted log may
  // look full, so call it before owners hear of this boot.
  Task<> catch_up(meta::Client meta);

  // Shuts out the owners from before a leap. Metadata that has gone back may not name their epochs,
  // and then no takeover does.
  Task<> fence_before(uint32_t leap, meta::Client meta);

  // Mends what only a start would read, and returns how much was bad.
  Task<uint64_t> audit();

  // Whether it keeps chunks for a pool that a blank one has replaced: see node/log/lender.h.
  bool keeps_former_blocks() const;
  Task<> free_former_blocks();

  // Until cancelled: see node/log/wiper.h.
  Task<> keep_wiped();

  // Serves until cancelled. Appends, leases, surveys and fetches do not depend on `meta`.
  // A manager's order to fence goes by `uncopied`, if that is given.
  Task<> serve(std::unique_ptr<Listener> listener, meta::Client meta,
               std::optional<meta::Client> uncopied = {});

 private:
  class State;
  explicit Service(std::unique_ptr<State> state);

  std::unique_ptr<State> state_;
};

}  // namespace millpond::logstore
