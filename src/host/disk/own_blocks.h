// The blocks of a disk that are not its image's, at one moment. The host's cache of images fetches
// the others. Calls throw kStale if cleaning has moved what they need.
#pragma once

#include <memory>
#include <span>
#include <vector>

#include "host/disk/context.h"
#include "host/disk/layer_view.h"
#include "storage/map/boot_list.h"

namespace millpond::disk {

class OwnBlocks {
 public:
  // `origin` is the layer of the snapshot that the disk was cloned from, or zero.
  OwnBlocks(Context& context, std::shared_ptr<const LayerView> view, LayerId origin)
      : context_(context), view_(std::move(view)), image_(view_->below.from(origin)) {}

  bool has_frozen_layers() const { return view_->below != image_; }
  Task<map::BootList> read_boot_list() const;
  // How many each range has. That brings all the pages of maps that they need into memory.
  Task<std::vector<uint32_t>> count(std::span<const map::BlockRange> ranges) const;
  // Brings those of these ranges into memory.
  Task<> fetch(std::vector<map::BlockRange> ranges) const;

 private:
  // With their patches.
  Task<std::vector<pool::Step>> locate(map::BlockRange range) const;
  Task<> count_part(std::span<const map::BlockRange> ranges, uint32_t* counts) const;

  Context& context_;
  std::shared_ptr<const LayerView> view_;
  map::Chain image_;
};

}  // namespace millpond::disk
