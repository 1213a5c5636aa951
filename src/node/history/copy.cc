#include "node/history/copy.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "protocol/cluster/history.h"
#include "protocol/meta/lineage.h"
#include "runtime/base/checksum.h"
#include "runtime/base/probe.h"

namespace millpond::history {
namespace {

// More revisions than one manager is ever behind another.
constexpr size_t kChecksumsKept = 16384;
// By then its manager has stopped.
constexpr Duration kDraftLife = 5s;
// Changes wait this long for a checkpoint that they have outrun.
constexpr Duration kLongestYield = 200ms;
// While managers disagree on who holds the copy, one must not drop what another fills.
constexpr Duration kLeastDisuse = 1min;

}  // namespace

Copy::Copy(Env& env, poolstore::Store& pool)
    : env_(env), pool_(pool), frames_(env, pool), added_to_(env.now()), tasks_(env) {
  pool.set_aside_for_extents(kExtentsSetAside * frames_.extent_blocks());
  tasks_.spawn(tend());
}

void Copy::route(rpc::Router& router) {
  router.on(cluster::kDescribeHistory, std::bind_front(&Copy::describe, this));
  router.on(cluster::kReadHistory, std::bind_front(&Copy::read, this));
  router.on(cluster::kAppendHistory, std::bind_front(&Copy::append, this));
  router.on(cluster::kFillHistory, std::bind_front(&Copy::fill, this));
  router.on(cluster::kDropHistory, std::bind_front(&Copy::drop, this));
}

Copy::Outline Copy::outline_of(Frames::Span span, pb::HistoryFrame frame) {
  Outline outline{span, {}};
  for (const std::string& change : frame.append().changes()) {
    outline.checksums.push_back(checksum(bytes_in(change)));
  }
  if (frame.has_append()) frame.mutable_append()->clear_changes();
  if (frame.has_fill()) frame.mutable_fill()->clear_page();
  outline.frame.CopyFrom(frame);  // a move would keep their memory
  return outline;
}

Task<> Copy::load() {
  std::vector<Outline> outlines;
  const Frames::Found found = co_await frames_.load([&](Frames::Span span, const Bytes& bytes) {
    pb::HistoryFrame frame;
    if (!frame.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) return;
    least_leap_ = std::max(least_leap_, frame.least_leap());
    outlines.push_back(outline_of(span, std::move(frame)));
  });
  const std::optional<Frames::Span> live = replay(outlines);
  // Only the last frame can be torn.
  const bool is_sound = live && found.last_begun <= live->end() && !found.is_unreadable;
  // If this fails so has the pool, which then takes no more.
  co_await attempt(frames_.resume(is_sound ? *live : Frames::Span{found.end, 0}));
  if (!is_sound) {
    co_await attempt(give_up_after({Code::kDamaged, "frames are missing"}, frames_.live().first));
  }
}

// Gives the blocks that are needed, unless some of them are missing.
std::optional<Frames::Span> Copy::replay(const std::vector<Outline>& outlines) {
  const auto newest_first = outlines | std::views::reverse;
  const auto base = std::ranges::find_if(
      newest_first, [](const Outline& each) { return each.frame.has_first_block(); });
  if (base == newest_first.end()) return Frames::Span{1, 0};
  is_damaged_ = base->frame.damaged();
  if (base->frame.has_dropped_for()) dropped_for_ = base->frame.dropped_for();
  if (base->frame.has_fill()) layout_.emplace().sight = base->frame.fill().sight();
  Frames::Span live{base->frame.first_block(), 0};
  for (const Outline& each : outlines) {
    if (each.span.first != live.end()) continue;
    live.count += each.span.count;
    if (!layout_) continue;
    if (each.frame.has_append()) {
      note_changes(each);
    } else if (each.frame.fill().id() == base->frame.fill().id() &&
               !each.frame.last_key().empty()) {
      layout_->pages.push_back({each.span, each.frame.last_key()});
      checkpoint_blocks_ += each.span.count;
    }
  }
  return live.count != 0 && live.end() >= base->span.end() ? std::optional(live) : std::nullopt;
}

// Changes that do not follow belong to a copy that has been replaced.
void Copy::note_changes(const Outline& outline) {
  const pb::Sight& sight = outline.frame.append().sight();
  if (sight.leap() != layout_->sight.leap() || sight.revision() <= 0 ||
      sight.revision() - std::ssize(outline.checksums) != layout_->sight.revision()) {
    return;
  }
  layout_->sight = sight;
  layout_->add_changes(outline.span);
  checksums_.insert(checksums_.end(), outline.checksums.begin(), outline.checksums.end());
  while (checksums_.size() > kChecksumsKept) checksums_.pop_front();
}

Task<pb::HistoryState> Copy::in_turn(Task<> change) {
  const Promise<pb::HistoryState> done;
  tasks_.spawn(relay(run_in_turn(std::move(change)), done));
  return done.get();
}

Task<pb::HistoryState> Copy::run_in_turn(Task<> change) {
  co_await loaded_.get();
  const Semaphore::Permit turn = co_await turn_.acquire();
  co_await change;
  co_return state();
}

pb::HistoryState Copy::state() const {
  pb::HistoryState state;
  state.set_node(pool_.id());
  state.set_cluster(pool_.cluster());
  if (layout_) *state.mutable_sight() = layout_->sight;
  state.set_damaged(is_damaged_);
  state.set_cramped(is_cramped());
  if (dropped_for_) *state.mutable_dropped_for() = *dropped_for_;
  state.set_least_leap(least_leap_);
  return state;
}

Task<pb::HistoryState> Copy::describe(const pb::HistoryQuery& query) {
  return in_turn(shut_out(query.least_leap()));
}
Task<pb::HistoryState> Copy::append(pb::HistoryAppend request) {
  const Time deadline = env_.now() + kLongestYield;
  while (is_overgrown() && co_await grown_.wait_until(deadline)) {
  }
  co_return co_await in_turn(write_changes(std::move(request)));
}
Task<pb::HistoryState> Copy::fill(pb::HistoryFill request) {
  return in_turn(write_given_page(std::move(request)));
}
Task<pb::HistoryState> Copy::drop(pb::Sight counted) {
  return in_turn(drop_if_before(std::move(counted)));
}

Task<Copy::Outline> Copy::write(pb::HistoryFrame frame) {
  frame.set_least_leap(std::max(frame.least_leap(), least_leap_));
  if (!layout_ && frame.content_case() == pb::HistoryFrame::CONTENT_NOT_SET) {
    draft_.reset();
    frame.set_first_block(frames_.live().end());
    frame.set_damaged(is_damaged_);
    if (dropped_for_) *frame.mutable_dropped_for() = *dropped_for_;
  }
  const Frames::Span span = co_await frames_.append(frame.SerializeAsString());
  least_leap_ = frame.least_leap();
  if (frame.has_first_block()) frames_.trim(frame.first_block());
  being_read_.reset();
  grown_.notify_all();
  co_return outline_of(span, std::move(frame));
}

Task<> Copy::shut_out(uint32_t least_leap) {
  if (least_leap <= least_leap_) co_return;
  pb::HistoryFrame frame;
  frame.set_least_leap(least_leap);
  co_await write(std::move(frame));
}

void Copy::admit(const pb::Sight& sight) const {
  if (sight.cluster() != pool_.cluster() || sight.revision() <= 0) {
    throw Error(Code::kDenied, "its pool belongs to another cluster");
  }
  if (sight.leap() < std::max(least_leap_, layout_ ? layout_->sight.leap() : 0)) {
    throw Error(Code::kFenced, "it has been told that this etcd is replaced");
  }
}

// Every manager sends the same changes, so most have been written already.
Task<> Copy::write_changes(pb::HistoryAppend request) {
  admit(request.sight());
  const Revision after = request.sight().revision() - request.changes_size();
  if (!layout_ || layout_->sight.leap() != request.sight().leap() || after <= 0 ||
      after > layout_->sight.revision()) {
    throw Error(Code::kStale, "its copy does not reach revision {}", after);
  }
  const int64_t known = layout_->sight.revision() - after;
  for (int i = request.has_previous() ? -1 : 0; i < request.changes_size() && i < known; ++i) {
    if (known - i > std::ssize(checksums_)) continue;
    const uint32_t sum = i < 0 ? request.previous() : checksum(bytes_in(request.changes(i)));
    if (sum != checksums_[checksums_.size() - (known - i)]) {
      throw Error(Code::kInvalid, "its copy has another revision {}", after + 1 + i);
    }
  }
  added_to_ = env_.now();
  if (known >= request.changes_size()) co_return;
  request.mutable_changes()->DeleteSubrange(0, static_cast<int>(known));
  request.clear_previous();
  // The pages of a checkpoint that fails keep their room, so the next would fail too.
  if (is_drafting() && draft_->is_own &&
      blocks_within_reach() < blocks_at_next_checkpoint() + request.ByteSizeLong() / kBlockBytes) {
    probe("history.yielded_room");
    throw Error(Code::kBusy, "its copy's checkpoint needs the rest of its room");
  }
  pb::HistoryFrame frame;
  *frame.mutable_append() = std::move(request);
  note_changes(co_await write(std::move(frame)));
}

bool Copy::is_drafting() const { return draft_ && env_.now() - draft_->touched < kDraftLife; }

Task<> Copy::write_given_page(pb::HistoryFill request) {
  admit(request.sight());
  if (layout_ && meta::is_as_late(layout_->sight, request.sight())) {
    throw Error(Code::kStale, "its copy is as late already");
  }
  pb::HistoryPage page;
  if (!page.ParseFromString(request.page())) throw Error(Code::kDamaged, "a page is malformed");
  if (request.number() == 0) {
    if (is_drafting() && !draft_->is_own) throw Error(Code::kBusy, "another manager is filling it");
    if (!layout_) co_await write({});  // frees the earlier drafts
    draft_ = {.id = request.id(), .first_block = frames_.live().end(), .touched = env_.now()};
  }
  added_to_ = env_.now();
  co_await write_page(std::move(request), cluster::last_key_of(page), !page.more());
}

Task<> Copy::write_page(pb::HistoryFill request, std::string last_key, bool is_last) {
  if (!draft_ || draft_->id != request.id() || draft_->next != request.number()) {
    throw Error(Code::kBusy, "another checkpoint has taken this one's place");
  }
  const pb::Sight sight = request.sight();
  pb::HistoryFrame frame;
  *frame.mutable_fill() = std::move(request);
  frame.set_last_key(last_key);
  if (is_last) frame.set_first_block(draft_->first_block);
  const Frames::Span span = (co_await write(std::move(frame))).span;
  if (!last_key.empty()) draft_->pages.push_back({span, std::move(last_key)});
  ++draft_->next;
  draft_->touched = env_.now();
  if (!is_last) co_return;
  if (!layout_ || !meta::is_as_late(layout_->sight, sight)) {
    probe("history.filled");
    layout_.emplace().sight = sight;
    checksums_.clear();
  }
  std::erase_if(layout_->changes,
                [&](const Frames::Span& each) { return each.first < draft_->first_block; });
  layout_->pages = std::exchange(draft_, std::nullopt)->pages;
  checkpoint_blocks_ = layout_->checkpoint_blocks();
  is_damaged_ = false;
  dropped_for_.reset();
}

Task<> Copy::drop_if_before(pb::Sight counted) {
  admit(counted);
  if ((!layout_ && !draft_ && !is_damaged_) || env_.now() - added_to_ < kLeastDisuse) co_return;
  if (layout_ && meta::is_as_late(layout_->sight, counted)) co_return;
  probe("history.dropped");
  if (!dropped_for_ || meta::is_as_late(counted, *dropped_for_)) dropped_for_ = std::move(counted);
  co_await forget(/*is_damaged=*/false);
}

Task<> Copy::forget(bool is_damaged) {
  layout_.reset();
  checkpoint_blocks_ = 0;
  is_damaged_ = is_damaged;
  co_await write({});
}

// `error` came of reading the copy while it began at that block.
Task<> Copy::give_up_after(Error error, uint64_t first_block) {
  if (error.code() != Code::kDamaged && error.code() != Code::kIo) co_return;
  if (first_block != frames_.live().first) co_return;
  probe("history.damaged");
  spdlog::warn("a pool's copy of the metadata is damaged, and will be made again: {}",
               error.what());
  co_await forget(/*is_damaged=*/true);
}

Task<pb::HistoryPage> Copy::read_page(std::string after) {
  std::shared_ptr<const State> state = being_read_;
  if (!state) {
    const uint64_t end = frames_.live().end();
    state = std::make_shared<State>(co_await State::load(frames_, *layout_));
    if (frames_.live().end() == end) being_read_ = state;
  }
  pb::HistoryPage page = co_await state->page_after(std::move(after));
  if (!page.more()) being_read_.reset();
  co_return page;
}

Task<pb::HistoryPage> Copy::read(pb::HistoryRead request) {
  for (co_await loaded_.get();;) {
    if (is_damaged_) throw Error(Code::kDamaged, "its copy is damaged");
    if (!layout_ || layout_->sight.leap() != request.sight().leap() ||
        layout_->sight.revision() != request.sight().revision()) {
      throw Error(Code::kStale, "its copy is not at revision {}", request.sight().revision());
    }
    const uint64_t first_block = frames_.live().first;
    Result<pb::HistoryPage> page = co_await attempt(read_page(request.after()));
    if (page) co_return std::move(*page);
    // It may be the last copy, and the error may pass.
    if (page.error().code() == Code::kIo) throw Error(page.error());
    co_await attempt(in_turn(give_up_after(page.error(), first_block)));
  }
}

}  // namespace millpond::history
