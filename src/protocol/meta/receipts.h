// Where receipts live. Managers erase all of these once no attempt can need them.
#pragma once

#include "protocol/meta/keys.h"
#include "protocol/meta/receipts.pb.h"

namespace millpond::meta {

inline constexpr std::string_view kReceipts = "receipt/";

// Of one commit of a command, or of a batch.
inline Key<pb::Receipt> receipt(uint64_t id, size_t piece = 0) {
  return {fmt::format("{}{:016x}/{}", kReceipts, id, piece)};
}

// The same command, run again, has the same key.
inline Key<pb::CloneBatch> clone_batch(LayerId image, std::string_view last_name) {
  return {fmt::format("{}clones/{:016x}/{}", kReceipts, image, last_name)};
}

}  // namespace millpond::meta
