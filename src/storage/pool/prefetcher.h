// One disk's guest reads, with the blocks that other disks read next brought into the cache ahead
// of them. For the Client's thread.
//
// Clones of an image boot alike. Each tells one node what it has just read from a layer, and is
// told how the first to get there went on. That is only advice: a read never waits for it, and the
// blocks are checked like any others.
#pragma once

#include <map>

#include "protocol/pool/protocol.h"
#include "runtime/io/task_group.h"
#include "storage/pool/client.h"

namespace millpond::pool {

class Prefetcher : public BlockSource {
 public:
  // `filling` names a segment of the layer that the disk is writing, which nobody else reads.
  Prefetcher(Client& client, const SegmentId& filling);

  Task<Rope> read(Address address, uint32_t count, uint64_t tag, Purpose purpose) override;

 private:
  // The disk's way through one layer.
  struct Trail {
    std::vector<Step> unreported;
    uint64_t reported = 0;
    bool missed = false;  // the cache lacked one of the unreported steps
    bool guided = false;  // the last report was answered with a way on
    bool busy = false;
  };

  void note(Step step);
  Task<> follow(Trail& trail, std::vector<Step> steps);
  Task<std::vector<Step>> ask_the_way(std::vector<Step> steps);
  Task<> fetch(NodeId node, std::vector<Step> steps);

  Client& client_;
  const SegmentId& filling_;
  std::map<LayerId, Trail> trails_;
  TaskGroup tasks_;
};

}  // namespace millpond::pool
