// Every durable record of a log that may still count, by disk, epoch and sequence number. Belongs
// to the log's thread. It keeps the Space's count of each chunk true.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <map>
#include <vector>

#include "node/log/marks.h"
#include "node/log/space.h"
#include "protocol/log/log.pb.h"

namespace millpond::logstore {

class Index {
 public:
  struct BySeq {
    using is_transparent = void;
    static Seq key(const Entry& entry) { return entry.seq; }
    static Seq key(Seq seq) { return seq; }
    bool operator()(const auto& a, const auto& b) const { return key(a) < key(b); }
  };
  using Entries = absl::btree_set<Entry, BySeq>;

  // A disk is listed while it has records.
  struct Disk {
    std::map<log::EpochId, Entries> epochs;  // none is empty
    // Space::distance of its first record. Copying the record forward does not make it younger.
    uint64_t since = 0;
    uint64_t stored_bytes = 0;
    uint64_t lost_records = 0;
    Seq last_seq = 0;  // the highest that it has held
  };

  explicit Index(Space& space) : space_(space), marks_(space) {}

  // They are released with the records that they speak of.
  Marks& marks() { return marks_; }

  // Pointers last until the index next changes.
  const absl::btree_map<DiskId, Disk>& disks() const { return disks_; }
  const Disk* find(DiskId disk) const;
  const Entry* find(DiskId disk, log::EpochId epoch, Seq seq) const;
  // Whether the record is indexed at the place that `listing` names.
  bool holds(const Listing& listing) const;
  // Slow: looks at every record.
  std::vector<Listing> between(uint64_t start, uint64_t end) const;
  // A RecordHeader for each of the disk's intact records past `after`.
  std::string headers(DiskId disk, Seq after) const;

  // Whether its intact records would show a takeover as much as `mark` does.
  bool shows(const pb::Mark& mark) const;

  // Replaces any earlier copy of the record.
  void add(const Listing& listing);
  // Drops the records that no longer count. Any committed state of the disk is safe, however old.
  // After a restore, a newer backup may need those from before the leap. So they stay, unless they
  // lie in generations before `spared_from`.
  static constexpr Generation kSpareNone = UINT64_MAX;
  void release(const pb::Release& release, Generation spared_from = 0);
  void release_all(DiskId disk);
  // Those of the disk that lie in earlier generations.
  void release_before(DiskId id, Generation generation);

 private:
  void tidy(DiskId id);
  void forget(Disk& disk, const Listing& listing);
  void drop(DiskId id, Disk& disk, log::EpochId epoch, Entries::iterator from,
            Entries::iterator to);
  void drop_if(DiskId id, Disk& disk, log::EpochId epoch,
               const std::function<bool(const Entry&)>& is_spent);

  Space& space_;
  absl::btree_map<DiskId, Disk> disks_;
  Marks marks_;
};

}  // namespace millpond::logstore
