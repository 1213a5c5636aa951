// Gets a log's records released: asks owners to destage their oldest, and asks the metadata store
// about those that nobody releases. Belongs to the log's thread.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "node/log/live_floor.h"
#include "node/log/writer.h"
#include "protocol/meta/client.h"
#include "runtime/io/backoff.h"
#include "runtime/rpc/connection.h"

namespace millpond::logstore {

class Reclaimer {
 public:
  Reclaimer(Env& env, NodeId node, Space& space, Index& index, const Writer& writer,
            const LiveFloor& live_floor)
      : env_(env),
        node_(node),
        space_(space),
        index_(index),
        writer_(writer),
        live_floor_(live_floor) {}

  // A record of `disk` that came over `connection` has been stored.
  void note_stored(DiskId disk, const std::shared_ptr<rpc::Connection>& connection, Time now);

  // Has the owner of a disk that has records here destage them.
  void hurry(DiskId disk) { watch(disk, *index_.find(disk), env_.now()).patience.overdue = true; }

  // Releases whatever the metadata says no longer counts, for every disk.
  Task<> audit_all(meta::Client meta);

  // These run until cancelled.
  Task<> ask_owners();
  Task<> audit_stragglers(meta::Client meta);
  Task<> audit_marks(meta::Client meta);

 private:
  // Starts afresh whenever the disk's oldest records are released.
  struct Patience {
    uint64_t since = 0;    // Index::Disk::since
    bool overdue = false;  // it is to destage
    Time ask_at;
    Time audit_at;
    Backoff audits{{}, {}};
  };
  struct Watch {
    std::shared_ptr<rpc::Connection> owner;
    Time stored_at;
    Patience patience;
  };

  Watch& watch(DiskId id, const Index::Disk& disk, Time now);
  // How far behind the head its oldest record is, as a part of the log.
  double age(const Index::Disk& disk) const;
  // Marks them, and gives each with its Index::Disk::since.
  std::vector<std::pair<uint64_t, DiskId>> choose_overdue(Time now);
  void ask();
  std::vector<DiskId> choose_stragglers();
  Task<> audit(meta::Client meta, std::span<const DiskId> disks);

  Env& env_;
  const NodeId node_;
  Space& space_;
  Index& index_;
  const Writer& writer_;
  const LiveFloor& live_floor_;
  absl::flat_hash_map<DiskId, Watch> watches_;
};

}  // namespace millpond::logstore
