#include "storage/cleaner/relocator.h"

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

}  // namespace

Task<> Relocator::add_work(const Round& round, std::vector<Holding>& work) {
  co_await add_surplus(round, work);
  add_unconverted(round, add_misplaced(round, work), work);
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

}  // namespace millpond::cleaner
