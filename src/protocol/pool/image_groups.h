// The groups in which images are kept. Every clone reads them, so they have a third member while
// there is a failure domain and room for one. See manager/repair/third_copies.h.
#pragma once

#include "protocol/meta/records.pb.h"

namespace millpond::pool {

inline constexpr int kImageCopies = 3;

inline bool has_third_copy(const pb::Group& group) {
  return group.for_images() && group.nodes_size() >= kImageCopies;
}

// The part of `room` that may go to copies which guests can do without. They keep a fifth.
inline uint64_t ample_part(uint64_t room, uint64_t capacity) {
  return room - std::min(room, capacity / 5);
}

}  // namespace millpond::pool
