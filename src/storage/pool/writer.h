// Writes the segments of one commit to one layer, on its Client's thread. A layer has one Writer at
// a time.
#pragma once

#include <functional>
#include <map>

#include "storage/pool/client.h"

namespace millpond::pool {

struct Origin;
struct Placement;

class Writer : public SegmentSink {
 public:
  // `next` names the first segment. The Writer counts it up, and never uses a name twice; it
  // belongs to whoever holds the layer's term, and outlives the Writer.
  Writer(Client& client, SegmentId& next, Purpose purpose);
  // Discards, unless a commit was prepared. A guest's segments need no commit, and stay.
  ~Writer() override;

  // While `is_urgent` holds, a small segment that one node is slow to store goes to another group.
  void hurry_while(std::function<bool()> is_urgent) { is_urgent_ = std::move(is_urgent); }

  // Segments go to groups for images, while any can give them a third copy.
  void prefer_image_groups() { for_image_ = true; }

  // Segments get that mark in their names: see protocol/pool/recompressed.h.
  void mark_recompressed() { marks_recompressed_ = true; }

  Task<Address> write(std::vector<Block> blocks) override {
    return write(std::move(blocks), nullptr);
  }
  // With an origin, blocks are not sent again to a node that has logged them.
  Task<Address> write(std::vector<Block> blocks, const Origin* origin);
  // For a segment that somebody else sends, of `size` blocks of a device. `send` is called with a
  // new name each time, until it says that every copy is durable.
  using Send = std::function<Task<bool>(const Placement&, Transfer)>;
  Task<Address> have_written(uint32_t count, uint32_t size, Send send,
                             const Origin* origin = nullptr);

  // Makes `transaction` expect each group's record as it was when a segment was written there, and
  // sets the floor in `layer`. If that commit fails, the segments must be written again.
  void prepare_commit(meta::Transaction& transaction, pb::Layer& layer) const;

  // Deletes the segments, in the background. Only for when their commit is known to have failed.
  // No sweep may touch them until a later commit succeeds, which may need their space.
  void discard();

 private:
  // These two take a segment's size in blocks of a device.
  Task<Placement> place(uint32_t blocks, const Origin* origin);
  bool may_leave(NodeId node, uint32_t blocks) const;

  Client& client_;
  SegmentId& next_;
  Purpose purpose_;
  std::function<bool()> is_urgent_;
  GroupId current_ = 0;
  uint64_t blocks_in_current_ = 0;
  uint32_t rotations_ = 0;
  std::map<GroupId, Revision> groups_;
  std::vector<StoredSegment> sent_;
  bool for_image_ = false;
  bool marks_recompressed_ = false;
  mutable bool prepared_ = false;
};

}  // namespace millpond::pool
