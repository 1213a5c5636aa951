// Answers a manager's kReadTags and kCopy, on its Client's thread.
#pragma once

#include <functional>

#include "protocol/pool/copy.h"
#include "storage/pool/client.h"

namespace millpond::pool {

// Of a failure of Client::read_blocks.
inline bool means_no_good_copy(const Error& error) {
  return error.code() == Code::kDamaged || error.code() == Code::kUnavailable;
}

ListedBlock listing_of(Address address, const Block& block);

// Throws kNoKey, or kUnavailable if no manager gives the keys.
Task<std::vector<Block>> repack(Client& client, std::vector<Block> blocks, pb::Repacking how);

class Copier {
 public:
  // Checked blocks from a node's own drive, or none.
  using OwnCopy = std::function<Task<SealedBlocks>(Address, uint32_t count)>;

  // About the most that one call of copy() holds.
  static constexpr uint64_t kMostBytes = uint64_t{2} * kMaxSegmentBlocks * kMostStoredBytes;

  explicit Copier(Client& client, OwnCopy own = {}) : client_(client), own_(std::move(own)) {}

  // Both throw kStale if a segment has gone, and kUnavailable if it is out of reach.
  Task<pb::TagsReply> read_tags(pb::TagsRequest request);
  // Throws kDamaged if a block has no good copy, or is not the block that is listed.
  Task<pb::CopyReply> copy(pb::CopyRequest request);

 private:
  Task<std::vector<Block>> read(Address first, uint32_t count);
  Task<std::vector<Block>> read_listed(std::vector<ListedBlock> listed);
  Task<> read_near(std::span<const ListedBlock> listed, std::span<const uint32_t> indexes,
                   std::vector<Block>& blocks);

  Client& client_;
  OwnCopy own_;
};

}  // namespace millpond::pool
