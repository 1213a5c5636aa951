// What a log knows of records that it does not hold: how far each epoch's had been acknowledged,
// and how far they went in a batch that was torn. Belongs to the log's thread.
//
// Each mark is stored as a listing with no record. It keeps no chunk in use, and is due to be
// written again once a start would no longer read its chunk, unless the marks are too many for so
// small a log.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <functional>
#include <vector>

#include "node/log/space.h"
#include "protocol/log/log.pb.h"

namespace millpond::logstore {

class Marks {
 public:
  struct Key {
    DiskId disk = 0;
    log::EpochId epoch = 0;
    bool torn = false;

    auto operator<=>(const Key&) const = default;
  };

  explicit Marks(const Space& space) : space_(space) {}

  // A mark only rises, and is then due.
  void raise(Key key, Seq seq);
  // One that a start has read, in a chunk that is open.
  void restore(const Listing& listing);
  void forget_if(DiskId disk, const std::function<bool(log::EpochId, Seq)>& is_spent);

  // `head` is the generation that is being written.
  bool any_due(Generation head);
  // The caller writes it to `chunk`.
  Listing take_due(ChunkId chunk);

  std::vector<Key> keys() const;
  void describe(DiskId disk, pb::SurveyReply& reply) const;
  // The disks with a mark that nobody has stated since the last call.
  std::vector<DiskId> take_unstated();

 private:
  struct Mark {
    Seq seq = 0;
    ChunkId chunk = 0;
    Generation generation = 0;  // of that chunk, when the mark was last written
    bool is_stated = false;
  };

  const Space& space_;
  absl::btree_map<Key, Mark> marks_;
  absl::btree_set<Key> due_;
  Key last_taken_;
  std::pair<Generation, Generation> checked_at_;  // the floor and the head
};

}  // namespace millpond::logstore
