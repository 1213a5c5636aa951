// What a disk can do while its tail belongs to snapshots that a rollback has left behind.
#include "host/disk/disk.h"

namespace millpond::disk {

const pb::Cut* Disk::cut_of(LayerId layer) const {
  const auto cut = std::ranges::find(record().cuts(), layer, &pb::Cut::layer);
  return cut == record().cuts().end() ? nullptr : &*cut;
}

// The disk is the layer that it was rolled back to, less what it has trimmed since.
Task<std::unique_ptr<SnapshotReader>> Disk::open_past_detour() {
  ownership_.check();
  tail_.hide([this](Seq seq) {
    const auto cut = std::ranges::lower_bound(record().cuts(), seq, {}, &pb::Cut::through);
    return cut != record().cuts().end() && !stack_.is_shown(cut->layer());
  });
  const LayerId layer = stack_.below_detour();
  if (cut_of(layer) != nullptr) {
    shown_cut_ = layer;
    co_return nullptr;
  }
  const auto while_ours = [](Ownership& ownership) -> Task<meta::Reader> {
    const Ownership::Lock lock = co_await ownership.lock();
    co_return co_await ownership.refresh(lock);
  };
  auto reader = std::make_unique<SnapshotReader>(context_, layer,
                                                 std::bind_front(while_ours, std::ref(ownership_)));
  co_await reader->open();
  co_return reader;
}

Task<> Disk::admit_past_detour(uint64_t length, admission::Position position) {
  if (length > 0) co_await admission_gate_.admit_read(length, position);
  co_await appender_->wait_for_lease();
  ownership_.check();
}

Task<> Disk::refuse_on_detour() {
  for (;; co_await progress_.wait_until(context_.env.now() + 500ms)) {
    ownership_.check();
    const std::optional<Error> obstacle = destager_.obstacle();
    if (obstacle && obstacle->code() == Code::kNoSpace) throw Error(*obstacle);
  }
}

}  // namespace millpond::disk
