// Empties victims into new segments, for one order.
#pragma once

#include <set>

#include "storage/cleaner/boot_order.h"
#include "storage/cleaner/rewrite.h"
#include "storage/pool/remote_copier.h"

namespace millpond::cleaner {

using Victims = google::protobuf::RepeatedPtrField<pb::Segment>;

// Finds what is live by looking up each block's tag, so its cost does not depend on the map's size.
// It notes in `cleaned` the victims that it empties, and the segments of their survivors.
class Mover {
 public:
  // With `remote`, other machines read and write the blocks.
  Mover(Tools tools, map::LayerMap map, pool::SegmentSink& sink, pool::RemoteCopier* remote,
        pb::Cleaned& cleaned)
      : tools_(tools), map_(std::move(map)), sink_(sink), remote_(remote), cleaned_(cleaned) {}

  // Plain blocks are packed from now on. Packed ones are moved as they are, which needs no key.
  void convert(const pb::Repacking& how) { conversion_ = how; }
  // The blocks of the layer's boot list are then put together, in its order. Others follow by
  // number.
  Task<> learn_boot_order();
  // Packed blocks are recompressed from now on. Those that the layer's disk reads at boot are only
  // put together, since zstd is four times slower to unpack.
  Task<> recompress(const pb::Layer& layer);
  // Their survivors share segments with no others, unless they are too few to be worth one. A
  // victim with a live block that cannot be read is not emptied.
  Task<> empty(const Victims& victims);
  // The map with the new addresses.
  Task<map::LayerMap> finish();

 private:
  struct Survivor {
    pool::ListedBlock listed;
    pool::Block block = {};  // unless another machine is to copy it
    uint64_t rank = 0;

    uint64_t number() const { return pool::block_of(listed.tag); }
  };

  Task<map::BootList> read_latest_boot_list(pb::Layer layer);
  Task<> empty(pool::StoredSegment victim);
  Task<std::vector<pool::Address>> find_in_map(pool::Address first, uint32_t count);
  Task<std::vector<Survivor>> read(pool::Address first, uint32_t count);
  Task<bool> try_keep_live(pool::Address first, uint32_t count);
  Task<> find_out(uint64_t block, pool::Address address, uint8_t& live);
  Task<> write_fuller_kind();
  Task<> write_survivors();
  Task<> write_by_kind(std::span<Survivor> survivors);
  Task<> write_segment(std::span<Survivor> survivors);
  std::optional<pb::Repacking> repacking_for(std::span<const Survivor> survivors) const;
  Task<pool::StoredSegment> store(std::span<Survivor> survivors);

  Tools tools_;
  map::LayerMap map_;
  pool::SegmentSink& sink_;
  pool::RemoteCopier* remote_;
  pb::Cleaned& cleaned_;
  std::optional<pb::Repacking> conversion_;
  bool recompresses_ = false;
  BootOrder boot_order_;
  std::vector<Survivor> survivors_;
  std::vector<map::Extent> moves_;  // in the order of writing
  std::set<pool::SegmentId> with_pages_;
};

}  // namespace millpond::cleaner
