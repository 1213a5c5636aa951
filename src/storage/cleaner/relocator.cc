#include "storage/cleaner/relocator.h"

#include <spdlog/spdlog.h>

#include "protocol/cluster/level.h"
#include "protocol/pool/recompressed.h"
#include "runtime/base/probe.h"

namespace millpond::cleaner {
namespace {

// In one round. While guests write, groups are split an order at a time, unless a rebuild waits.
constexpr uint64_t kMostSurplusBytes = 4 * kGiB;
constexpr uint64_t kMostSurplusBytesWhenBusy = kMaxOrderBlocks * kBlockBytes;
constexpr uint64_t kMostMisplacedBytes = 256 * kMiB;
// Plain blocks are converted this many to a round or, while guests write, an order a second.
constexpr uint64_t kMostConvertedBlocks = 16 * kMaxOrderBlocks;
constexpr Duration kBusyConversionInterval = 1s;
// In one round. Each order takes a third of a second of a core.
constexpr size_t kMostCoolingLayers = 32;
constexpr uint64_t kMostRecompressedBlocks = 4 * kMaxOrderBlocks;
constexpr uint64_t kMostRecompressedOfLayer = kMaxOrderBlocks;
constexpr int kMostRecompressionTries = 4;
// Large writes pass the logs by. This is for each drive, in the seconds of Space::inflow.
constexpr uint64_t kMostQuietInflow = 16 * kMiB / kBlockBytes;

// Where LZ4 has saved under a sixteenth, zstd will not pay for the copying.
bool is_compressible(const pool::StoredSegment& segment) {
  return segment.packed_size != 0 && 16 * segment.packed_size < 15 * segment.blocks;
}

}  // namespace

Task<> Relocator::add_work(const Round& round, std::vector<Holding>& work) {
  co_await add_surplus(round, work);
  add_unconverted(round, add_misplaced(round, work), work);
  follow_ages(round.census);
  if (has_cold() && may_recompress(round)) add_cold(round, work);
}

Task<> Relocator::add_surplus(const Round& round, std::vector<Holding>& work) {
  if (surplus_.bytes.empty() || (round.is_behind && !surplus_.is_urgent)) co_return;
  Surplus left = surplus_;
  left.room = std::min(left.room, round.space.idle || left.is_urgent ? kMostSurplusBytes
                                                                     : kMostSurplusBytesWhenBusy);
  LayerSet busy;
  for (const Holding& victims : work) busy.insert(victims.layer);
  for (const auto& [id, account] : accounts_.all()) {
    if (left.bytes.empty() || left.room == 0) break;
    const Census::Layer& layer = *round.census.find(id);
    if (busy.contains(id) || !round.may_order(layer)) continue;
    if (tools_.pages.tired(8 + 4 * account.size())) co_await tools_.pages.rest();
    Holding victims = account.holding(layer, tools_.meta.env.now());
    left.take_from(victims);
    if (victims.segments.empty()) continue;
    probe("cleaner.group_split");
    work.push_back(std::move(victims));
  }
}

// It takes no more than one round can move. Returns whether images may move now.
bool Relocator::add_misplaced(const Round& round, std::vector<Holding>& work) {
  const std::vector<LayerId> due = images_.due(surplus_.for_images);
  const bool converts_image =
      converts_ && std::ranges::any_of(accounts_.unconverted(),
                                       [this](LayerId id) { return images_.is_of_image(id); });
  ImageLayout::Excess& excess = images_.excess(due);
  const uint64_t allowance = images_.allowance(!due.empty() || !excess.empty() || converts_image);
  uint64_t left = std::min({allowance, surplus_.room, kMostMisplacedBytes});
  uint64_t left_for_images = surplus_.for_images.at_once;
  for (const LayerId id : due) {
    const Census::Layer& layer = *round.census.find(id);
    if (left == 0 || round.is_behind) break;
    if (std::ranges::count(work, id, &Holding::layer) > 0 || !round.may_order(layer)) continue;
    Holding victims{.layer = id};
    const Holding all = accounts_.at(id).holding(layer, tools_.meta.env.now());
    for (const Candidate& each : all.segments) {
      const uint64_t bytes = each.most_size() * kBlockBytes;
      const uint64_t growth = images_.is_of_image(id) ? bytes : 0;
      if (!images_.is_misplaced(id, each.segment.group)) continue;
      if (bytes > left || growth > left_for_images) break;
      left -= bytes;
      left_for_images -= growth;
      victims.segments.push_back(each);
    }
    if (victims.segments.empty()) continue;
    probe(images_.is_of_image(id) ? "cleaner.image_moved_in" : "cleaner.former_image_moved_out");
    work.push_back(std::move(victims));
  }
  add_excess(round, excess, left, work);
  return allowance > 0;
}

void Relocator::add_excess(const Round& round, ImageLayout::Excess& excess, uint64_t left,
                           std::vector<Holding>& work) {
  for (auto& [id, groups] : excess) {
    const Census::Layer* layer = round.census.find(id);
    if (left == 0 || round.is_behind) break;
    if (layer == nullptr || !accounts_.all().contains(id)) continue;
    if (std::ranges::count(work, id, &Holding::layer) > 0 || !round.may_order(*layer)) continue;
    Holding victims{.layer = id};
    const Holding all = accounts_.at(id).holding(*layer, tools_.meta.env.now());
    bool has_more = false;
    for (const Candidate& each : all.segments) {
      const auto group = groups.find(each.segment.group);
      if (group == groups.end() || group->second == 0) continue;
      const uint64_t bytes = each.most_size() * kBlockBytes;
      has_more = bytes > left;
      if (has_more) break;
      left -= bytes;
      group->second -= std::min(group->second, each.segment.bytes());
      victims.segments.push_back(each);
    }
    if (!has_more) groups.clear();
    if (victims.segments.empty()) continue;
    probe("cleaner.image_spread");
    work.push_back(std::move(victims));
  }
}

// Blocks that do not compress grow by a hundredth, which comes out of the guests' room.
void Relocator::add_unconverted(const Round& round, bool images_may_move,
                                std::vector<Holding>& work) {
  if (!converts_ || round.is_behind || round.space.room == 0) return;
  LayerSet busy;
  for (Holding& victims : work) {
    victims.converts = accounts_.unconverted().contains(victims.layer);
    busy.insert(victims.layer);
  }
  const Time now = tools_.meta.env.now();
  const bool idle = round.space.idle;
  if (!idle && now < next_busy_conversion_) return;
  next_busy_conversion_ = now + kBusyConversionInterval;
  uint64_t left = std::min(idle ? kMostConvertedBlocks : kMaxOrderBlocks, 16 * round.space.room);
  for (const LayerId id : accounts_.unconverted()) {
    if (left == 0) break;
    const Census::Layer& layer = *round.census.find(id);
    const bool must_wait = images_.is_of_image(id) && !idle && !images_may_move;
    if (must_wait || busy.contains(id) || !round.may_order(layer)) continue;
    const Account& account = accounts_.at(id);
    Holding victims = account.holding(layer, now);
    victims.converts = true;
    std::erase_if(victims.segments, [&](const Candidate& each) {
      if (left == 0 || !account.is_unconverted(each.segment)) return true;
      left -= std::min<uint64_t>(left, each.segment.blocks);
      return false;
    });
    if (victims.segments.empty()) continue;
    probe("cleaner.converted");
    work.push_back(std::move(victims));
  }
}

// An open layer costs little to look at again, and may have had segments out of reach.
void Relocator::follow_ages(const Census& census) {
  const std::optional<LayerSet> colder = ages_.advance(census, tools_.meta.env.now());
  if (!colder) return;
  for (const LayerId id : *colder) {
    if (accounts_.closed().contains(id)) cooling_.try_emplace(id);
  }
  for (const auto& [id, account] : accounts_.all()) cooling_.try_emplace(id);
  for (const LayerId id : std::exchange(put_off_, {})) cooling_.try_emplace(id);
}

bool Relocator::may_recompress(const Round& round) const {
  const pb::ClusterView& view = tools_.pool.peers().directory().view();
  const bool is_quiet = images_.is_calm(ages_.cold_after()) &&
                        round.space.inflow <= kMostQuietInflow * view.nodes_size();
  return view.level() >= cluster::kTenantsLevel && is_quiet && surplus_.is_untroubled &&
         !round.is_behind && !converts_;
}

// Images are left alone: hosts' cache files know their blocks by their segments.
void Relocator::add_cold(const Round& round, std::vector<Holding>& work) {
  LayerSet busy;
  for (const Holding& victims : work) busy.insert(victims.layer);
  uint64_t left = kMostRecompressedBlocks;
  size_t layers = 0;
  for (auto next = cooling_.begin(); next != cooling_.end();) {
    if (left == 0 || layers == kMostCoolingLayers) break;
    const auto entry = next++;
    auto& [id, cooling] = *entry;
    const bool is_closed = accounts_.closed().contains(id);
    if (images_.is_of_image(id) || (!is_closed && !accounts_.all().contains(id))) {
      cooling_.erase(entry);
      continue;
    }
    const Census::Layer& layer = *round.census.find(id);
    if (is_closed && layer.can_clean) ++layers;
    if (busy.contains(id) || !round.may_order(layer)) continue;
    Holding victims = accounts_.at(id).holding(layer, tools_.meta.env.now());
    victims.recompresses = true;
    std::erase_if(victims.segments, [this](const Candidate& each) {
      return each.live == 0 || pool::is_recompressed(each.segment.id) ||
             !is_compressible(each.segment) || !ages_.is_cold(each.segment.id);
    });
    if (victims.segments.size() < cooling.left) cooling = {victims.segments.size()};
    // After a failure it has rested. Otherwise the last round may just have had no time for it.
    if (accounts_.at(id).rest_until > cooling.tried_at) ++cooling.tries;
    cooling.tried_at = tools_.meta.env.now();
    if (victims.segments.empty() || cooling.tries >= kMostRecompressionTries) {
      if (!victims.segments.empty()) put_off_.insert(id);
      cooling_.erase(entry);
      continue;
    }
    uint64_t taken = 0;
    std::erase_if(victims.segments, [&](const Candidate& each) {
      if (taken >= kMostRecompressedOfLayer) return true;
      taken += each.most_size();
      return false;
    });
    spdlog::debug("recompressing {} of {} segments of layer {:016x}", victims.segments.size(),
                  cooling.left, id);
    left -= std::min(left, taken);
    ++layers;
    work.push_back(std::move(victims));
  }
}

}  // namespace millpond::cleaner
