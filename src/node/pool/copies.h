// A pool's part in the cleaning of layers that no host owns: it moves blocks as a manager says.
#pragma once

#include "node/pool/repairer.h"
#include "storage/pool/copier.h"

namespace millpond::poolstore {

class Copies {
 public:
  Copies(pool::Peers& peers, meta::Client meta, Store& store, Repairer& repairer,
         rpc::Router& router);

 private:
  Task<pool::SealedBlocks> read_own(pool::Address first, uint32_t count);
  Task<pb::TagsReply> read_tags(pb::TagsRequest request);
  Task<pb::CopyReply> copy(pb::CopyRequest request);

  Store& store_;
  Repairer& repairer_;
  pool::Client client_;
  pool::Copier copier_;
  Semaphore listings_{8};
  Semaphore blocks_{uint64_t{8} * pool::kMaxSegmentBlocks};
};

}  // namespace millpond::poolstore
