// How a manager has blocks moved without seeing them. Both calls are safe however late they arrive:
// segments never change, and a new one is garbage until its manager commits a map that names it.
#pragma once

#include "protocol/pool/copy.pb.h"
#include "protocol/pool/protocol.h"

namespace millpond::pool {

struct ListedBlock {
  Address address;
  uint64_t tag = 0;
  uint32_t bytes = kMostStoredBytes;  // at most, as it is stored
  uint32_t tenant = 0;                // of its key, if it is packed
};
static_assert(sizeof(ListedBlock) == 40);

inline std::string encode_listed(std::span<const ListedBlock> blocks) {
  return {reinterpret_cast<const char*>(blocks.data()), blocks.size_bytes()};
}

// To a node's pool. It reads the blocks too, since only their seals show that the tags are right.
inline constexpr rpc::Method<pb::TagsRequest, pb::TagsReply> kReadTags{0x0a22};

// Reads the blocks from any copy, checks them, and writes them as a new segment. To a node's pool,
// or to a host if they are to be packed again. That draws new nonces, so never repeat a request.
inline constexpr rpc::Method<pb::CopyRequest, pb::CopyReply> kCopy{0x0a23, rpc::kToHosts};

}  // namespace millpond::pool
