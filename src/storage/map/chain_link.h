// One frozen layer at one revision, on its ancestors. Private to src/storage/map.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "storage/map/chain.h"

namespace millpond::map {

// Finds the links that exist, so that chains share them. Used only for lookups, never iterated.
struct Chains::Registry {
  // A sequence of layers, from the oldest. While it stands, the blocks that each layer above the
  // oldest has entries for stay the same: the cleaner only changes addresses, or turns data into
  // zeros. So views belong to a path, and outlive the revisions of its layers.
  struct Path {
    uint64_t view_id = 0;
    size_t links = 0;
  };
  using PathKey = std::pair<uint64_t, LayerId>;  // the parent's view id
  using LinkKey = std::tuple<const Chain::Link*, LayerId, Revision>;

  PageCache& pages;
  absl::flat_hash_map<PathKey, Path> paths;
  absl::flat_hash_map<LinkKey, std::weak_ptr<const Chain::Link>> links;
};

// It must outlive the calls made on it.
class Chain::Link {
 public:
  Link(std::shared_ptr<Chains::Registry> registry, std::shared_ptr<const Link> parent,
       const meta::Versioned<pb::Layer>& layer);
  Link(const Link&) = delete;
  ~Link();

  LayerId id() const { return id_; }
  Revision revision() const { return revision_; }
  const Link* parent() const { return parent_.get(); }
  std::shared_ptr<const Link> shared_parent() const { return parent_; }
  bool has_patches() const { return has_patches_; }                    // with its ancestors
  const std::vector<packing::KeyName>& keys() const { return keys_; }  // likewise
  // The first blocks of the last few windows in which a lookup has had to wait.
  std::vector<uint64_t> viewed() const { return viewed_; }

  static Task<Extents> lookup(std::shared_ptr<const Link> top, BlockRange range);
  static Task<BlockRange> next_range(std::shared_ptr<const Link> top, uint64_t first);
  bool try_lookup(BlockRange range, Extents& found) const;
  static Task<Difference> compare(std::shared_ptr<const Link> one,
                                  std::shared_ptr<const Link> other, BlockRange range);
  // In the layers from `top` down that `other` lacks, and one more for each of those.
  static uint64_t blocks_apart(const Link* top, const Link* other);

 private:
  Chains::Registry::PathKey path_key() const { return {parent_ ? parent_->view_id_ : 0, id_}; }
  PageCache::Key view_key(BlockRange window) const {
    return PageCache::view_key(view_id_, window.first);
  }
  void leave_registry() const;
  void note_viewed(BlockRange window) const;
  const Link& at_depth(uint32_t depth) const;
  // The layers from `top` down that are not in the chain of `other`.
  static std::vector<const Link*> apart(const Link* top, const Link* other);

  // The entries in `range` of the layers from the depth `first` upward, for a few dozen at most.
  Task<std::vector<Extents>> ask_layers(uint32_t first, BlockRange range) const;
  Task<PageCache::Item> build_view(BlockRange window) const;
  Task<Extents> survey(BlockRange range) const;

  std::shared_ptr<Chains::Registry> registry_;
  mutable std::shared_ptr<const Link> parent_;
  LayerId id_;
  Revision revision_;
  uint32_t depth_;
  uint64_t data_blocks_;
  LayerMap map_;
  bool has_patches_;
  std::vector<packing::KeyName> keys_;
  uint64_t view_id_ = 0;
  mutable size_t children_ = 0;
  mutable bool registered_ = true;
  mutable std::vector<uint64_t> viewed_;
  mutable std::vector<const Link*> lineage_;  // by depth; only for links that are read from
};

}  // namespace millpond::map
