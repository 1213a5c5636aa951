#include "host/cache/follower.h"

#include "host/cache/filling.h"
#include "runtime/base/probe.h"

namespace millpond::cache {
namespace {

constexpr uint32_t kNearPlaces = 8;
// Two are often near each other by chance.
constexpr uint32_t kReadsInOrder = 3;
// The lead is this share of what the guest has used, within these bounds, in blocks.
constexpr uint64_t kUsedForEachAhead = 16;
constexpr uint64_t kShortestLead = 32;
constexpr uint64_t kLongestLead = 256;
constexpr Duration kFollowTimeout = 2s;

// A full cache keeps newcomers until a tenth of it has been replaced, and all clones share that.
uint64_t room_for_a_lead(const Library& library) {
  uint64_t clones = 0;
  for (const auto& [layer, image] : library.images) clones += image->clones;
  const pool::ExtentCache& memory = library.pool.cache();
  return (memory.capacity_bytes() / 16 + memory.borrowed_bytes() / 2) / kBlockBytes /
         std::max<uint64_t>(clones, 1);
}

Task<> try_to_load(Library& library, std::shared_ptr<Image> image,
                   std::vector<map::BlockRange> ranges) {
  // With no limit, or a slow manager would be asked again and again.
  if (!co_await attempt(library.chain_of(*image)) ||
      !co_await attempt(with_timeout(library.env, kFollowTimeout,
                                     load_for_guest(library, *image, std::move(ranges))))) {
    probe("cache.following_failed");
  }
}

}  // namespace

void Follower::note_read(Library& library, const std::shared_ptr<Image>& image,
                         map::BlockRange range) {
  has_moved_ = false;
  if (!image->following.note_read(range)) return;
  used_blocks_ += range.count;
  const std::optional<uint32_t> place = image->wanted().place_of(range.first);
  has_moved_ = place && move_to(*place);
  if (has_moved_) fetch_beyond(library, image, *place);
}

bool Follower::note_miss(Library& library, const std::shared_ptr<Image>& image,
                         map::BlockRange range, uint32_t place) {
  if (has_moved_) return true;  // it is on its way
  if (!move_to(place)) return false;
  image->following.note_missed_chance(range.count);
  fetch_beyond(library, image, place);
  return true;
}

bool Follower::move_to(uint32_t place) {
  auto track = std::ranges::find_if(tracks_, [&](const Track& each) {
    return each.reads > 0 && place - each.place + kNearPlaces <= 2 * kNearPlaces;
  });
  if (track == tracks_.end()) *--track = {place, 1};
  if (std::exchange(track->place, place) != place) ++track->reads;
  std::rotate(tracks_.begin(), track, track + 1);
  return tracks_.front().reads >= kReadsInOrder;
}

void Follower::fetch_beyond(Library& library, const std::shared_ptr<Image>& image, uint32_t place) {
  if (image->following.left() <= 0 || image->loading_chain->held() > 0) return;
  const std::vector<map::BlockRange>& set = image->wanted().ranges();
  if (std::exchange(starts_, image->starts) != starts_) asked_.clear();
  asked_.resize(set.size());
  const uint64_t lead = library.network.extras().ahead(
      std::min(std::clamp(used_blocks_ / kUsedForEachAhead, kShortestLead, kLongestLead),
               room_for_a_lead(library)));
  std::vector<map::BlockRange> ranges;
  // It waits until half of the lead is used, so that one request brings many ranges.
  for (uint64_t at = place, blocks = 0; at < set.size() && blocks < lead; ++at) {
    if (ranges.empty() && 2 * blocks > lead) return;
    if (!asked_[at]) ranges.push_back(set[at]);
    asked_[at] = true;
    if (at > place) blocks += set[at].count;
  }
  if (!ranges.empty()) library.tasks.spawn(try_to_load(library, image, std::move(ranges)));
}

}  // namespace millpond::cache
