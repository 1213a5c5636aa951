// What a copy does by itself: checkpoints, keeping room for them, and scrubs.
#include "node/history/copy.h"
#include "protocol/cluster/history.h"
#include "protocol/pool/space.h"
#include "runtime/base/probe.h"

namespace millpond::history {
namespace {

constexpr Duration kBetweenScrubs = 1h;
constexpr Duration kPauseAfterFailure = 1s;
constexpr Duration kLongestRest = 10ms;

}  // namespace

Task<> Copy::tend() {
  co_await load();
  loaded_.set();
  for (Time scrub_at = env_.now() + kBetweenScrubs;;) {
    const Frames::Span live = frames_.live();
    bool has_failed = !co_await attempt(keep_room());
    if (needs_checkpoint()) {
      const Result<> made = co_await attempt(make_checkpoint());
      if (!made) co_await attempt(in_turn(give_up_after(made.error(), live.first)));
      has_failed = !made;
    }
    if (env_.now() >= scrub_at) {
      co_await scrub();
      scrub_at = env_.now() + kBetweenScrubs;
    }
    if (has_failed) co_await env_.sleep(kPauseAfterFailure);
    if (!has_failed && frames_.live() == live) co_await grown_.wait_until(scrub_at);
  }
}

// It differs between nodes, so that they do not all make their checkpoints at once.
uint64_t Copy::most_change_blocks() const {
  // A large pool can spare the room, and so writes a small checkpoint less often.
  const uint64_t spared = std::min(pool_.drive().size() / 2048, 4 * kMiB) / kBlockBytes;
  return std::max({checkpoint_blocks_, 2 * frames_.extent_blocks(), spared}) *
         (64 - pool_.id() % 16) / 64;
}

// Every change may have added a record.
uint64_t Copy::next_checkpoint_blocks() const {
  uint64_t blocks = checkpoint_blocks_;
  for (const Frames::Span span : layout_->changes) blocks += span.count;
  return blocks;
}

uint64_t Copy::blocks_at_next_checkpoint() const {
  uint64_t unwritten = next_checkpoint_blocks();
  if (is_drafting()) {
    for (const Layout::Page& page : draft_->pages)
      unwritten -= std::min(unwritten, page.span.count);
  }
  return frames_.live().count + unwritten;
}

// The rest is for the commits that are under way, and for the changes that remove the records.
uint64_t Copy::blocks_for_more_records() const {
  return blocks_at_next_checkpoint() + next_checkpoint_blocks() / 2 + 2 * frames_.extent_blocks();
}

// Without the cleaner's reserve, which is taken only for a frame that cannot be written otherwise.
uint64_t Copy::most_extent_blocks() const {
  const uint64_t limit = pool::fill_limit(pool_.capacity_bytes(), pool::Purpose::kDestage);
  const uint64_t free = (limit - std::min(limit, pool_.used_bytes())) / kBlockBytes;
  return std::max(pool_.extent_blocks(), kExtentsSetAside * frames_.extent_blocks()) + free;
}

uint64_t Copy::blocks_within_reach() const {
  return was_refused_room_ ? pool_.extent_blocks() : most_extent_blocks();
}

// Changes take their room twice at a checkpoint, and half of what is left is for those that follow.
bool Copy::needs_checkpoint() const {
  const uint64_t room = blocks_within_reach();
  const uint64_t fitting =
      (room - std::min(room, 2 * (checkpoint_blocks_ + frames_.extent_blocks()))) / 4;
  const uint64_t most = std::min(most_change_blocks(), std::max(fitting, frames_.extent_blocks()));
  return layout_ && !is_drafting() && frames_.live().count > checkpoint_blocks_ + most;
}

bool Copy::is_overgrown() const {
  return layout_ && frames_.live().count > 2 * checkpoint_blocks_ + 3 * most_change_blocks();
}

// For two checkpoints, the changes between them, and those that come while the second is made.
Task<> Copy::keep_room() {
  if (!layout_ && !draft_) co_return frames_.shrink_to(0);
  const uint64_t spare = most_change_blocks() / 2 + 2 * frames_.extent_blocks();
  const uint64_t live = frames_.live().count;
  const uint64_t wanted = std::max(
      {std::max(2 * checkpoint_blocks_ + most_change_blocks(), live + live / 4) + spare,
       layout_ ? blocks_for_more_records() : 0, kExtentsSetAside * frames_.extent_blocks()});
  frames_.shrink_to(2 * wanted);
  for (;; co_await env_.sleep(kLongestRest)) {
    const Result<bool> grown =
        co_await attempt(frames_.grow_towards(std::min(wanted, most_extent_blocks())));
    was_refused_room_ = !grown;
    if (unwrap(grown)) co_return;
  }
}

// Its empty frame keeps the changes before the checkpoint apart from those after it.
Task<> Copy::begin_checkpoint(uint64_t id, std::optional<Layout>& layout) {
  if (!needs_checkpoint()) co_return;
  const Frames::Span span = (co_await write({})).span;
  draft_ = {.id = id, .first_block = span.first, .touched = env_.now(), .is_own = true};
  layout = layout_;
}

Task<> Copy::make_checkpoint() {
  pb::HistoryFill fill;
  fill.set_id(env_.random());
  std::optional<Layout> layout;
  co_await in_turn(begin_checkpoint(fill.id(), layout));
  if (!layout) co_return;
  const State state = co_await State::load(frames_, std::move(*layout));
  *fill.mutable_sight() = state.sight();
  for (std::string key;; fill.set_number(fill.number() + 1)) {
    // Otherwise commits would wait while a page's room is taken.
    co_await attempt(keep_room());
    const Time began = env_.now();
    const pb::HistoryPage page = co_await state.page_after(key);
    key = cluster::last_key_of(page);
    fill.set_page(page.SerializeAsString());
    co_await in_turn(write_page(fill, key, !page.more()));
    if (!page.more()) break;
    co_await env_.sleep(std::min(env_.now() - began, kLongestRest));
  }
  probe("history.checkpoint");
}

Task<> Copy::scrub() {
  co_await loaded_.get();
  if (!layout_) co_return;
  const uint64_t first_block = frames_.live().first;
  std::vector<Frames::Span> spans = layout_->changes;
  for (const Layout::Page& page : layout_->pages) spans.push_back(page.span);
  for (const Frames::Span span : spans) {
    if (const Result<std::vector<Bytes>> read = co_await attempt(frames_.read(span)); !read) {
      co_await attempt(in_turn(give_up_after(read.error(), first_block)));
      co_return;
    }
  }
}

}  // namespace millpond::history
