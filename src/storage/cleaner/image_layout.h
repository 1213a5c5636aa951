// Which segments are in the wrong kind of group, and when they may be moved. The layers that an
// image reads belong in the groups for images, and no others do.
//
// Hosts know an image's blocks by their segments, and must fetch again those that move. A snapshot
// often becomes an image just as its clones boot, so moves wait until guests are quiet.
#pragma once

#include <functional>

#include "storage/cleaner/segment_inventory.h"
#include "storage/cleaner/surplus.h"

namespace millpond::cleaner {

struct ImageOptions {
  // The top layer of each image. Nothing until they are known.
  std::function<std::optional<LayerSet>()> list = [] { return std::nullopt; };
  // A count of the bytes that the logs have written.
  std::function<uint64_t()> logged_bytes = [] { return 0; };
  Duration quiet_time{};  // that guests must have had before anything moves
};

// Of an image's blocks and of the pages of its maps. Only copies that can be read count.
struct ImageCopies {
  uint32_t fewest = 0;
  uint64_t bytes_under_three = 0;
};

class ImageLayout {
 public:
  ImageLayout(Env& env, const cluster::Directory& directory, ImageOptions options)
      : env_(env), directory_(directory), options_(std::move(options)) {}

  // Returns the layers that have become part of an image, or have ceased to be.
  LayerSet follow(const Census& census);
  const LayerSet& layers() const { return layers_; }
  bool is_of_image(LayerId layer) const { return layers_.contains(layer); }
  // To be told of those layers, and of every one whose segments have changed.
  void count(const pb::Layer& layer, std::span<const SegmentInventory::Shelf* const> shelves,
             bool is_mine);
  void forget(LayerId layer) { tallies_.erase(layer); }

  // This manager's layers that have segments to move, and room for them all.
  std::vector<LayerId> due(const RoomForImages& room) const;
  // Of this manager's other layers of images, the bytes that should leave each group so that no
  // set of nodes has far more than its share. The caller takes off what it moves. A layer is
  // weighed once, so this ends wherever its segments land.
  using Excess = std::map<LayerId, std::map<GroupId, uint64_t>>;
  Excess& excess(const std::vector<LayerId>& due);
  // How many bytes may move now. To be asked in every round.
  uint64_t allowance(bool any_is_due);
  // Whether the images are known, and guests were quiet at the last allowance(): for the quiet
  // time, or for `enough`.
  bool is_calm(Duration enough) const {
    return knows_images_ && env_.now() > quiet_since_ + std::min(options_.quiet_time, enough);
  }
  bool is_misplaced(LayerId layer, GroupId group) const;
  // For when the right groups have not taken what was moved.
  void put_off() { waiting_since_ = env_.now(); }

  // Nothing for an image that no round has seen.
  std::optional<ImageCopies> copies_of(LayerId image) const;

 private:
  struct Tally {
    std::map<GroupId, uint64_t> bytes;  // unless it is of an image, only in groups for images
    uint64_t unlisted = 0;              // at least: in groups of which no node answers
    bool is_mine = false;
  };

  std::map<GroupId, uint64_t> excess_of(const Tally& tally) const;
  void watch_guests();

  Env& env_;
  const cluster::Directory& directory_;
  ImageOptions options_;
  bool knows_images_ = false;
  std::map<LayerId, std::vector<LayerId>> chains_;
  LayerSet layers_;  // of those
  std::map<LayerId, Tally> tallies_;
  LayerSet weighed_;
  Excess excess_;
  uint64_t logged_bytes_ = 0;
  Time watched_at_ = env_.now();
  Time quiet_since_ = env_.now();
  Time waiting_since_ = kNever;
  uint64_t quiet_allowance_ = 0;  // the last, if guests have been quiet since
  Time next_busy_move_{};
};

}  // namespace millpond::cleaner
