// What a store still has of guests' bytes unencrypted. Once no segment has any, all its free space
// is written over, and its superblock says so.
#include <spdlog/spdlog.h>

#include "node/drive/wiping.h"
#include "node/pool/store.h"
#include "runtime/base/probe.h"
#include "runtime/io/usual_time.h"

namespace millpond::poolstore {
namespace {

constexpr Duration kWipingLookEvery = 250ms;
constexpr uint64_t kWipedAtOnce = 256;
constexpr int kRestPerWipe = 3;
constexpr int kRestPerWipeWhenBusy = 30;

}  // namespace

void Store::note_plain(const Name& name, Plain plain) {
  forget_plain(name);
  plain_[name] = plain;
  plain_blocks_ += plain.blocks;
  is_wiped_ = false;
  ++wipes_spoiled_;
}

void Store::forget_plain(const Name& name) {
  if (const auto taken = plain_.extract(name)) plain_blocks_ -= taken.mapped().blocks;
}

// At a start.
Task<> Store::find_plain() {
  is_wiped_ =
      superblock_.is_wiped != 0 || (index_.size() == 0 && co_await drive::is_untouched(*file_));
  if (is_wiped_) co_return;
  for (const auto& [name, slots] : catalog_) {
    const pool::StoredSegment segment = describe(slots);
    if (!segment.has_plain_blocks()) continue;
    note_plain(name, {static_cast<uint16_t>(counted_for(slots)), !segment.is_mixed});
  }
}

// Pages of maps stay plain. They share no segment with data, and only a tag tells them apart.
Task<> Store::rule_out_pages() {
  UsualTime reading;
  while (!plain_.empty() && plain_.begin()->second.may_be_pages) {
    const Name name = plain_.begin()->first;
    const Time began = env_.now();
    const std::optional<pool::SealedBlocks> first = co_await read(name.address(), 1);
    if (first && !is_complete(*first)) co_await note_bad_block(name);
    if (!first || !is_complete(*first) || !plain_.contains(name)) co_return;
    plain_[name].may_be_pages = false;
    if (first->front().seal.tag() >= pool::kPageTag) forget_plain(name);
    co_await env_.sleep(kRestPerWipe * reading.after(env_.now() - began));
  }
}

Task<> Store::rest_from_wiping(Time began) {
  const int rest = device_.log_is_busy() ? kRestPerWipeWhenBusy : kRestPerWipe;
  co_await env_.sleep(std::min<Duration>(rest * (env_.now() - began), 1s));
}

// What is taken meanwhile is written over by its new segment.
Task<> Store::wipe_free_space(uint64_t spoiled) {
  // The last plain segments' space must have become free.
  for (const auto& [id, group] : std::map(groups_)) co_await finish_writes(id);
  for (int i = 0; i < 2; ++i) co_await barrier();
  for (uint64_t next = 0; wipes_spoiled_ == spoiled;) {
    Semaphore::Permit alone = co_await free_space_at_rest_.acquire();
    const auto [home, run] = space_.first_from(next, kWipedAtOnce);
    if (home == nullptr) break;
    const Time began = env_.now();
    home->remove(run);
    least_warm_blocks_ = std::min(least_warm_blocks_, space_.warm.blocks());
    discarding_blocks_ = run.count;
    const Result<> zeroed = co_await attempt(device_.zero_out(run));
    home->add(run);
    discarding_blocks_ = 0;
    alone = {};
    unwrap(zeroed);
    next = run.end();
    co_await rest_from_wiping(began);
  }
  uint64_t page = 0;
  for (Time began = env_.now(); co_await index_.wipe_unused(page); began = env_.now()) {
    co_await rest_from_wiping(began);
  }
  co_await barrier();
  if (wipes_spoiled_ != spoiled) co_return;
  is_wiped_ = true;
  co_await update_superblock(/*raises_version=*/true);
  probe("poolstore.wiped");
  spdlog::info("the pool in {} holds no unencrypted data any more", path_);
}

Task<> Store::keep_wiped() {
  for (; failure_.empty(); co_await env_.sleep(is_wiped_ ? 2s : kWipingLookEvery)) {
    co_await rule_out_pages();
    if (is_wiped_ || !plain_.empty()) continue;
    if (const Result<> wiped = co_await attempt(wipe_free_space(wipes_spoiled_)); !wiped) {
      spdlog::warn("cannot wipe the free space in {}: {}", path_, wiped.error().what());
      co_await env_.sleep(1min);
    }
  }
}

}  // namespace millpond::poolstore
