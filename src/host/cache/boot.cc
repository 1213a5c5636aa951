#include "host/cache/boot.h"

#include "protocol/meta/catalog.h"
#include "runtime/base/probe.h"

namespace millpond::cache {
namespace {

constexpr int kMostRecordersOfAHost = 32;
constexpr Duration kRecordingTick = 200ms;
constexpr Duration kWatchingTick = 5s;
constexpr Duration kLively = 5s;
// A probe of the partition table is no boot.
constexpr uint64_t kFewestBlocks = 64;
constexpr uint64_t kLongestRun = 4 * kMiB / kBlockBytes;
// Each part adds an eighth, so a boot of any length has a few dozen. Lulls add more, up to a point.
constexpr size_t kFewestRangesInAPart = 48;
constexpr size_t kGrowthOfParts = 8;
constexpr uint32_t kMostPartsForLulls = 24;
// One boot a day is replaced, so the set follows what its users do.
constexpr int64_t kSecondsToRenew = 86400;
// A boot that stopped at this fraction of another was none.
constexpr uint64_t kStuntedShare = 8;

bool is_over(const pb::Boot& boot, int64_t unix_seconds) {
  return boot.reported() + kLongestLull / 1s < unix_seconds;
}

}  // namespace

Boot::Boot(Library& library, std::shared_ptr<Image> image)
    : library_(library),
      image_(std::move(image)),
      id_(meta::new_id(library.env)),
      began_(library.env.now()),
      read_at_(began_),
      reported_at_(began_) {
  if (image_->recorders < images::kMostBoots && library.recorders < kMostRecordersOfAHost) {
    ++image_->recorders;
    ++library.recorders;
    trail_.emplace();
  }
  library.enquire(*image_);
  if (image_->is_image() && is_needed(image_->record, library.env.unix_seconds())) {
    image_->lively_until = began_ + kLively;
    library.look_soon();
  }
}

bool Boot::is_needed(const pb::Image& image, int64_t unix_seconds) {
  const auto is_done = [&](const pb::Boot& boot) {
    return !boot.inherited() && is_over(boot, unix_seconds);
  };
  return std::ranges::count_if(image.boots(), is_done) < images::kMostBoots;
}

bool Boot::is_set_known(const Library& library, const Image& image) {
  const int64_t now = library.env.unix_seconds();
  const auto is_whole = [&](const pb::Boot& boot) {
    return boot.inherited() || is_over(boot, now);
  };
  return std::ranges::any_of(image.record.boots(), is_whole) ||
         (library.file && library.file->has_any_of(image.record.id()));
}

void Boot::note_read(map::BlockRange range) {
  blocks_read_ += range.count;
  image_->booted_blocks = std::max(image_->booted_blocks, blocks_read_);
  if (trail_ && !may_be_a_scan(range)) trail_->add(range);
  if (blocks_read_ > kMostBootBlocks || (trail_ && trail_->ranges().size() > kMostBootRanges))
    end();
}

// Two scans would vote the whole disk into the set. Real boots have long runs too, so the first two
// boots are believed.
bool Boot::may_be_a_scan(map::BlockRange range) {
  run_ = range.first == run_.end() ? map::BlockRange{run_.first, run_.count + range.count} : range;
  if (run_.count <= kLongestRun) return false;
  const auto& boots = image_->record.boots();
  const auto own = std::ranges::find(boots, id_, &pb::Boot::id);
  return std::ranges::count(boots.begin(), own, false, &pb::Boot::inherited) >= 2;
}

void Boot::end() {
  ended_ = true;
  ending_.notify_all();
}

void Boot::stop_recording() {
  if (!trail_) return;
  trail_.reset();
  --image_->recorders;
  --library_.recorders;
}

Task<> Boot::watch(std::shared_ptr<Boot> boot) {
  Env& env = boot->library_.env;
  for (bool last = false; !last;) {
    const uint64_t before = boot->blocks_read_;
    const bool reporting = boot->trail_ && env.now() - boot->read_at_ < kWatchingTick;
    if (!boot->ended_) {
      co_await boot->ending_.wait_until(env.now() + (reporting ? kRecordingTick : kWatchingTick));
    }
    if (boot->blocks_read_ != before) boot->read_at_ = env.now();
    if (env.now() - boot->read_at_ > kLongestLull || env.now() - boot->began_ > kLongestBoot) {
      boot->end();
    }
    last = boot->ended_;
    if (boot->is_crowded_out()) boot->stop_recording();
    if (boot->has_news() && !co_await attempt(boot->report())) boot->stop_recording();
  }
  boot->stop_recording();
}

// Other boots of this storm have taken every place.
bool Boot::is_crowded_out() const {
  const int64_t now = library_.env.unix_seconds();
  const auto is_rival = [&](const pb::Boot& boot) {
    return !boot.inherited() && !is_over(boot, now) && boot.id() != id_;
  };
  return std::ranges::count_if(image_->record.boots(), is_rival) >= images::kMostBoots;
}

bool Boot::has_news() const {
  if (!trail_ || !image_->is_image() || trail_->blocks() < kFewestBlocks) return false;
  const size_t ranges = trail_->ranges().size() - reported_ranges_;
  if (ranges == 0 || (parts_ == 0 && !vacancy_in(image_->record))) return false;
  if (ended_) return true;
  const Time now = library_.env.now();
  const bool lull = now > read_at_ + kRecordingTick && now - reported_at_ > parts_ * 250ms;
  return parts_ + 1 < images::kMostParts &&
         (ranges >= std::max(kFewestRangesInAPart, reported_ranges_ / kGrowthOfParts) ||
          (lull && (parts_ < kMostPartsForLulls || now - read_at_ > kWatchingTick)));
}

std::optional<int> Boot::vacancy_in(const pb::Image& image) const {
  const auto& boots = image.boots();
  if (std::ranges::count(boots, false, &pb::Boot::inherited) < images::kMostBoots) {
    return boots.size();
  }
  const int64_t now = library_.env.unix_seconds();
  int64_t latest = 0;
  for (int i = 0; i < boots.size(); ++i) {
    latest = std::max(latest, boots[i].reported());
    if (!boots[i].inherited() && is_over(boots[i], now) &&
        boots[i].blocks() * kStuntedShare < trail_->blocks()) {
      return i;
    }
  }
  return latest + kSecondsToRenew < now ? std::optional(0) : std::nullopt;
}

// After an Error it is not known whether the part is on record, so nothing more is reported.
Task<> Boot::report() {
  trail_->seal();
  const size_t ranges = trail_->ranges().size();
  const uint64_t blocks = trail_->blocks();
  const pb::BootPart part = encode_part(std::span(trail_->ranges()).subspan(reported_ranges_));
  const meta::Key<pb::Image> key = images::records() / image_->layer;
  for (;;) {
    meta::Reader reader(library_.meta, meta::Urgency::kAtLeisure);
    std::optional<meta::Versioned<pb::Image>> image = co_await reader.get(key);
    if (!image) throw Error(Code::kNotFound, "the image is gone");
    auto& boots = *image->record.mutable_boots();
    meta::Transaction transaction(library_.meta, meta::Urgency::kAtLeisure);
    if (parts_ == 0) {
      const std::optional<int> vacancy = vacancy_in(image->record);
      if (!vacancy) co_return library_.look_soon();
      if (*vacancy < boots.size()) images::erase_boot(transaction, image->record, *vacancy);
      boots.Add()->set_id(id_);
    }
    const auto own = std::ranges::find(boots, id_, &pb::Boot::id);
    if (own == boots.end()) throw Error(Code::kStale, "the boot has been replaced");
    own->set_parts(parts_ + 1);
    own->set_blocks(blocks);
    own->set_reported(library_.env.unix_seconds());
    transaction.expect(key, image->revision);
    transaction.put(key, image->record);
    transaction.put(images::part_key(image_->layer, id_, parts_), part);
    if (co_await transaction.commit()) break;
  }
  probe("cache.boot_reported");
  ++parts_;
  reported_ranges_ = ranges;
  reported_at_ = library_.env.now();
  library_.look_soon();
}

}  // namespace millpond::cache
