#include "storage/cleaner/image_layout.h"

#include <set>

#include "protocol/cluster/impairment.h"
#include "protocol/pool/image_groups.h"
#include "protocol/pool/protocol.h"

namespace millpond::cleaner {
namespace {

// Bytes a second into the average log: about what ten desktops write while they boot.
constexpr double kQuietLogRate = 2 * kMiB;
// Longer than a storm. Guests that are still busy may never be quiet, so moves then go on slowly.
constexpr Duration kLongestWaitForQuiet = 15min;
constexpr uint64_t kFirstMoveBytes = 4 * kMiB;
constexpr uint64_t kBusyMoveBytes = 16 * kMiB;
constexpr Duration kBusyMoveInterval = 2s;

// Less than this is no burden to any node.
constexpr uint64_t kLeastExcessBytes = 8 * kMiB;

uint32_t readable_copies(const cluster::Directory& directory, const pb::Group& group) {
  return std::ranges::count_if(group.nodes(), [&](NodeId id) {
    const pb::NodeView* node = directory.node(id);
    return node != nullptr && cluster::is_readable(*node) &&
           pool::is_verified(group, id, node->node().boot());
  });
}

}  // namespace

LayerSet ImageLayout::follow(const Census& census) {
  const std::optional<LayerSet> images = options_.list();
  if (!images) return {};
  knows_images_ = true;
  chains_.clear();
  const LayerSet before = std::exchange(layers_, {});
  for (const LayerId image : *images) {
    for (const Census::Layer* layer = census.find(image); layer != nullptr;
         layer = census.find(layer->record.parent())) {
      chains_[image].push_back(layer->record.id());
      // Until its last writes are destaged, its disk's host is its writer.
      if (layer->record.disk() == 0) layers_.insert(layer->record.id());
    }
  }
  LayerSet changed;
  std::ranges::set_symmetric_difference(before, layers_, std::inserter(changed, changed.end()));
  return changed;
}

void ImageLayout::count(const pb::Layer& layer,
                        std::span<const SegmentInventory::Shelf* const> shelves, bool is_mine) {
  forget(layer.id());
  const bool of_image = is_of_image(layer.id());
  if (!of_image && !is_mine) return;
  Tally tally{.unlisted = layer.data_blocks() * kBlockBytes, .is_mine = is_mine};
  for (const SegmentInventory::Shelf* shelf : shelves) {
    for (const pool::StoredSegment& segment : shelf->segments) {
      const pb::GroupView* listed = directory_.group(segment.group);
      if (of_image || listed == nullptr || listed->group().for_images()) {
        tally.bytes[segment.group] += segment.bytes();
        tally.unlisted -= std::min(tally.unlisted, segment.blocks * kBlockBytes);
      }
    }
  }
  if (of_image || !tally.bytes.empty()) tallies_[layer.id()] = std::move(tally);
}

bool ImageLayout::is_misplaced(LayerId layer, GroupId group) const {
  const pb::GroupView* listed = directory_.group(group);
  if (listed == nullptr || !knows_images_) return false;
  return is_of_image(layer) ? !listed->group().for_images() : pool::has_third_copy(listed->group());
}

std::vector<LayerId> ImageLayout::due(const RoomForImages& room) const {
  std::vector<LayerId> layers;
  uint64_t left = room.at_once > 0 ? room.in_all : 0;
  for (const auto& [layer, tally] : tallies_) {
    if (!tally.is_mine) continue;
    uint64_t misplaced = 0;
    for (const auto& [group, bytes] : tally.bytes) {
      if (is_misplaced(layer, group)) misplaced += bytes;
    }
    const uint64_t growth = is_of_image(layer) ? misplaced : 0;
    if (misplaced == 0 || growth > left) continue;
    left -= growth;
    layers.push_back(layer);
  }
  return layers;
}

std::map<GroupId, uint64_t> ImageLayout::excess_of(const Tally& tally) const {
  std::map<std::set<NodeId>, std::map<GroupId, uint64_t>> by_nodes;
  uint64_t total = 0;
  for (const auto& [group, bytes] : tally.bytes) {
    total += bytes;
    const pb::GroupView* listed = directory_.group(group);
    if (listed == nullptr || listed->group().for_images()) continue;
    const auto& nodes = listed->group().nodes();
    by_nodes[{nodes.begin(), nodes.end()}][group] = bytes;
  }
  std::map<GroupId, uint64_t> excess;
  for (const auto& [nodes, groups] : by_nodes) {
    uint64_t held = 0;
    for (const auto& [group, bytes] : groups) held += bytes;
    // All of it moves, since those nodes get their share of what does.
    const uint64_t share = total * nodes.size() / std::max(directory_.view().nodes_size(), 1);
    if (held > share + kLeastExcessBytes) excess.insert(groups.begin(), groups.end());
  }
  return excess;
}

ImageLayout::Excess& ImageLayout::excess(const std::vector<LayerId>& due) {
  for (const auto& [layer, tally] : tallies_) {
    const bool is_ready = tally.is_mine && tally.unlisted == 0 && is_of_image(layer);
    if (is_ready && std::ranges::count(due, layer) == 0 && weighed_.insert(layer).second) {
      excess_[layer] = excess_of(tally);
    }
  }
  erase_if(weighed_, [&](LayerId layer) {
    return !is_of_image(layer) || std::ranges::count(due, layer) > 0;
  });
  std::erase_if(excess_, [this](const auto& entry) {
    return entry.second.empty() || !weighed_.contains(entry.first);
  });
  return excess_;
}

void ImageLayout::watch_guests() {
  const Time now = env_.now();
  if (now < watched_at_ + 1s) return;
  const uint64_t before = std::exchange(logged_bytes_, options_.logged_bytes());
  const double most = kQuietLogRate * directory_.view().nodes_size() *
                      in_seconds(now - std::exchange(watched_at_, now));
  // The count falls when a node restarts.
  if (logged_bytes_ < before || static_cast<double>(logged_bytes_ - before) > most) {
    quiet_since_ = now;
  }
}

uint64_t ImageLayout::allowance(bool any_is_due) {
  watch_guests();
  const Time now = env_.now();
  waiting_since_ = any_is_due ? std::min(waiting_since_, now) : kNever;
  if (!any_is_due || quiet_since_ == now) quiet_allowance_ = 0;
  if (!any_is_due) return 0;
  // A storm that has only just begun does not show yet, so the first moves are small.
  if (now >= std::max(quiet_since_, waiting_since_) + options_.quiet_time) {
    return quiet_allowance_ = std::clamp(2 * quiet_allowance_, kFirstMoveBytes, kGiB);
  }
  if (now < std::max(waiting_since_ + kLongestWaitForQuiet, next_busy_move_)) return 0;
  next_busy_move_ = now + kBusyMoveInterval;
  return kBusyMoveBytes;
}

std::optional<ImageCopies> ImageLayout::copies_of(LayerId image) const {
  const auto chain = chains_.find(image);
  if (chain == chains_.end()) return std::nullopt;
  ImageCopies copies{.fewest = pool::kImageCopies};
  for (const LayerId layer : chain->second) {
    const auto tally = tallies_.find(layer);
    if (!is_of_image(layer) || tally == tallies_.end()) return std::nullopt;
    if (tally->second.unlisted > 0) copies.fewest = 0;
    copies.bytes_under_three += tally->second.unlisted;
    for (const auto& [group, bytes] : tally->second.bytes) {
      const pb::GroupView* listed = directory_.group(group);
      const uint32_t count = listed == nullptr ? 0 : readable_copies(directory_, listed->group());
      copies.fewest = std::min(copies.fewest, count);
      if (count < pool::kImageCopies) copies.bytes_under_three += bytes;
    }
  }
  return copies;
}

}  // namespace millpond::cleaner
