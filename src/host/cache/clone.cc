#include "host/cache/clone.h"

#include "host/cache/boot.h"

namespace millpond::cache {
namespace {

constexpr size_t kMostOrphans = 16384;
// Memory keeps a shorter read even if it is not favoured.
constexpr uint64_t kLongReadBlocks = 64;

}  // namespace

Clone::Clone(Library& library, LayerId origin) : library_(library) {
  if (origin == 0) return;
  image_ = library.image_of(origin);
  if (++image_->clones == 1) library.look_soon();
  library.enquire(*image_);
}

Clone::~Clone() {
  if (boot_) boot_->end();
  if (!image_) return;
  --image_->clones;
  image_->used_at = library_.env.now();
}

void Clone::begin_boot() {
  library_.guest_activity.note_boot();
  boot_ = std::make_shared<Boot>(library_, image_);
  library_.tasks.spawn(Boot::watch(boot_));
}

void Clone::note_read(map::BlockRange range) {
  library_.guest_activity.note_read();
  if (!image_) return;
  if (boot_ && boot_->has_ended()) boot_.reset();
  if (!boot_ && (!std::exchange(has_read_, true) || range.first == 0)) begin_boot();
  if (!boot_) return;
  boot_->note_read(range);
  if (image_->clones > 1) library_.loan.note_read();
  const bool was_spent = image_->allowance.left() <= 0;
  image_->allowance.note_read(range);
  if (was_spent) wake_warmer();
  boot_->follower().note_read(library_, image_, range);
  if (boot_->read_ahead().note_read(library_, image_, range)) note_orphan(range);
}

void Clone::note_orphan(map::BlockRange range) {
  if (library_.file_expected && !image_->record.memory_only() &&
      image_->orphans.size() < kMostOrphans) {
    image_->orphans.push_back(range);
  }
}

void Clone::wake_warmer() {
  if (image_->allowance.left() > 0 && !image_->loading.is_through(image_->wanted())) {
    library_.changed.notify_all();
  }
}

pool::Favour Clone::note_miss(map::BlockRange range) {
  if (!boot_ || (!image_->is_image() && image_->clones < 2)) return pool::Favour::kNo;
  if (image_->clones > 1) library_.loan.note_miss();
  if (const std::optional<uint32_t> place = image_->wanted().place_of(range.first);
      place && !image_->whole) {
    if (boot_->follower().note_miss(library_, image_, range, *place)) {
      image_->loading.jump_to(*place + 1);
    }
    if (Boot::is_set_known(library_, *image_)) {
      image_->allowance.note_missed_chance(range.count);
      image_->overtaken = true;
      wake_warmer();
    }
    return pool::Favour::kYes;
  }
  note_orphan(range);
  if (image_->is_image()) boot_->read_ahead().note_miss(library_, image_);
  // While the set is being learnt, this is most likely a part of it that is yet to be reported.
  if (range.count < kLongReadBlocks ||
      !Boot::is_needed(image_->record, library_.env.unix_seconds())) {
    return pool::Favour::kNo;
  }
  library_.favours_outdated = true;
  return pool::Favour::kYes;
}

}  // namespace millpond::cache
