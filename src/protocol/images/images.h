// The records of images, and what hosts, managers and operators say about them.
#pragma once

#include "protocol/images/images.pb.h"
#include "protocol/meta/client.h"
#include "runtime/rpc/method.h"

namespace millpond::images {

inline constexpr int kManyClones = 3;
// The snapshot of a clone may be a desktop's own, and a few restores are no storm.
inline constexpr int kManyClonesOfAClone = 8;
// An image keeps so many boots of its own, and may have inherited as many.
inline constexpr int kMostBoots = 4;
inline constexpr uint32_t kMostParts = 64;

inline meta::Prefix<pb::Image> records() { return {"image/"}; }  // by layer

// Put and erased only in a commit that expects the image's record, and changes it to match.
inline meta::Prefix<pb::BootPart> all_parts() { return {"boot/"}; }
inline meta::Key<pb::BootPart> part_key(LayerId layer, uint64_t boot, uint32_t part) {
  return {fmt::format("{}/{:016x}.{:02}", (all_parts() / layer).text, boot, part)};
}

// Takes a boot out of `image`, and has `transaction` erase its parts.
inline void erase_boot(meta::Transaction& transaction, pb::Image& image, int index) {
  const pb::Boot& boot = image.boots(index);
  for (uint32_t part = 0; part < boot.parts(); ++part) {
    transaction.erase(part_key(image.layer(), boot.id(), part));
  }
  image.mutable_boots()->DeleteSubrange(index, 1);
}

// To a manager: makes an image of each of these layers that has many clones.
inline constexpr rpc::Method<pb::FindImagesRequest, pb::ImagesDone> kFind{0x0901,
                                                                          rpc::kFromAnyHost};
// To a manager: makes an image of a snapshot, unless it is one.
inline constexpr rpc::Method<pb::NameImageRequest, pb::Image> kName{0x0902};
// To a host, which answers at once. Repeat it every second until the host has finished.
inline constexpr rpc::Method<pb::WarmOrder, pb::WarmProgress> kWarm{0x0903, rpc::kToHosts};
// To another host of a swarm. The answer is as that of pool::kReadSteps.
inline constexpr rpc::Method<pb::ShareRequest, rpc::Raw> kShare{0x0910,
                                                                rpc::kToHosts | rpc::kFromAnyHost};

}  // namespace millpond::images
