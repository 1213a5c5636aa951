// Empties victims into new segments, for one order.
#pragma once

#include <set>

#include "storage/cleaner/rewrite.h"
#include "storage/pool/unpacking.h"

namespace millpond::cleaner {

using Victims = google::protobuf::RepeatedPtrField<pb::Segment>;

// Finds what is live by looking up each block's tag, so its cost does not depend on the map's size.
// It notes in `cleaned` the victims that it empties, and the segments of their survivors.
class Mover {
 public:
  Mover(Tools tools, map::LayerMap map, pool::SegmentSink& sink, pb::Cleaned& cleaned)
      : tools_(tools), map_(std::move(map)), sink_(sink), cleaned_(cleaned) {}

  // Plain blocks are packed from now on. Packed ones are moved as they are, which needs no key.
  void convert(const packing::Key& key, packing::Effort effort) { conversion_ = {key, effort}; }
  // Their survivors share segments with no others, unless they are too few to be worth one. A
  // victim with a live block that cannot be read is not emptied.
  Task<> empty(const Victims& victims);
  // The map with the new addresses.
  Task<map::LayerMap> finish();

 private:
  struct Conversion {
    packing::Key key;
    packing::Effort effort;
  };

  Task<> empty(pool::StoredSegment victim);
  Task<std::vector<pool::Address>> find_in_map(pool::Address first, uint32_t count);
  Task<bool> try_keep_live(pool::Address first, uint32_t count);
  Task<> keep_live(pool::Address first, std::vector<pool::Block> blocks);
  Task<> find_out(uint64_t block, pool::Address address, uint8_t& live);
  Task<> write_survivors();
  Task<> write(std::vector<pool::Block> blocks);

  Tools tools_;
  map::LayerMap map_;
  pool::SegmentSink& sink_;
  pb::Cleaned& cleaned_;
  std::optional<Conversion> conversion_;
  std::vector<pool::Block> survivors_;
  std::vector<map::Extent> moves_;  // in the order of writing
  std::set<pool::SegmentId> with_pages_;
};

}  // namespace millpond::cleaner
