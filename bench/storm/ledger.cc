#include "storm/ledger.h"

#include <absl/algorithm/container.h>

#include <algorithm>

namespace millpond::bench {
namespace {

constexpr uint32_t kMaxRunBytes = 256 * kKiB;

}  // namespace

bool Ledger::being_written(Range range) const {
  return std::ranges::any_of(in_flight_, [&](Version v) { return writes_[v].overlaps(range); });
}

bool Ledger::shows_image(uint64_t offset) const {
  return !histories_.contains(offset / kBlockBytes) && image_.has_data_at(offset);
}

std::vector<Range> Ledger::written_blocks() const {
  std::vector<uint64_t> blocks;
  blocks.reserve(histories_.size());
  for (const auto& [block, history] : histories_) blocks.push_back(block);
  std::ranges::sort(blocks);
  std::vector<Range> runs;
  for (const uint64_t block : blocks) {
    const uint64_t offset = block * kBlockBytes;
    if (runs.empty() || runs.back().end() != offset || runs.back().length == kMaxRunBytes) {
      runs.push_back({offset, 0});
    }
    runs.back().length += kBlockBytes;
  }
  return runs;
}

Ledger::Version Ledger::issue(Range range, Effect effect) {
  CHECK(!being_written(range));
  const auto version = static_cast<Version>(writes_.size());
  writes_.push_back(range);
  effects_.push_back(effect);
  in_flight_.push_back(version);
  for (uint64_t block = range.offset / kBlockBytes; block * kBlockBytes < range.end(); ++block) {
    // Guests trim a great deal that holds zeros already.
    const bool matters = effect == Effect::kData || histories_.contains(block) ||
                         image_.has_data_at(block * kBlockBytes);
    if (matters) histories_[block].push_back(version);
  }
  return version;
}

Bytes Ledger::contents(Version version) const {
  return make_pattern(author_of(version), writes_[version]);
}

void Ledger::acknowledge(Version version) { in_flight_.erase(absl::c_find(in_flight_, version)); }

Ledger::Window Ledger::open_window() const {
  const auto issued = static_cast<Version>(writes_.size());
  return {.issued_at_open = issued, .in_flight_at_open = in_flight_, .issued_at_close = issued};
}

std::optional<std::string> Ledger::check(uint64_t offset, ByteSpan data,
                                         const Window& window) const {
  while (!data.empty()) {
    const ByteSpan block = data.first(std::min(data.size(), kBlockBytes - offset % kBlockBytes));
    const History history = history_of(offset / kBlockBytes);
    const bool is_image = history.empty() && image_.matches(offset, block);
    for (size_t done = 0; !is_image && done < block.size(); done += kSectorBytes) {
      const uint64_t at = offset + done;
      const ByteSpan sector = block.subspan(done, kSectorBytes);
      if (!permitted(at, sector, history, window)) {
        return fmt::format("the sector at byte {} holds {}", at, identify(at, sector, window));
      }
    }
    offset += block.size();
    data = data.subspan(block.size());
  }
  return std::nullopt;
}

Author Ledger::author_of(Version version) const {
  return {derive(seed_, version), image_.texture_of_writes()};
}

bool Ledger::shows(Version version, uint64_t offset, ByteSpan sector) const {
  if (effects_[version] != Effect::kData) return holds_zeros(sector);
  return matches_pattern(author_of(version), offset, sector);
}

Ledger::History Ledger::history_of(uint64_t block) const {
  const auto found = histories_.find(block);
  return found == histories_.end() ? History() : History(found->second);
}

bool Ledger::permitted(uint64_t offset, ByteSpan sector, History history,
                       const Window& window) const {
  for (size_t i = history.size(); i-- > 0;) {
    const Version version = history[i];
    if (version >= window.issued_at_close || !writes_[version].contains(offset)) continue;
    if (shows(version, offset, sector)) return true;
    const bool was_acknowledged = version < window.issued_at_open &&
                                  !absl::c_linear_search(window.in_flight_at_open, version);
    if (was_acknowledged && effects_[version] != Effect::kZerosOrNone) return false;
  }
  return image_.matches(offset, sector);
}

std::string Ledger::identify(uint64_t offset, ByteSpan sector, const Window& window) const {
  for (const Version version : history_of(offset / kBlockBytes)) {
    if (!shows(version, offset, sector)) continue;
    return fmt::format(version < window.issued_at_close ? fmt::runtime("write {}, which is stale")
                                                        : fmt::runtime("write {}, issued later"),
                       version);
  }
  if (image_.matches(offset, sector)) return "what the image held before an acknowledged write";
  if (holds_zeros(sector)) return "zeros";
  return "bytes that were never written there";
}

}  // namespace millpond::bench
