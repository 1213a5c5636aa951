// What a disk can do while its tail belongs to snapshots that a rollback has left behind.
#include "host/disk/disk.h"

namespace millpond::disk {

const pb::Cut* Disk::cut_of(LayerId layer) const {
  const auto cut = std::ranges::find(record().cuts(), layer, &pb::Cut::layer);
  return cut == record().cuts().end() ? nullptr : &*cut;
}

// Nothing has been written since the rollback, so the disk is the layer that it was rolled back to.
Task<std::unique_ptr<SnapshotReader>> Disk::open_past_detour() {
  tenure_.check();
  const LayerId layer = stack_.below_detour();
  if (const pb::Cut* cut = cut_of(layer)) {
    shown_cut_ = layer;
    tail_.hide_after(cut->through());
    co_return nullptr;
  }
  const auto while_ours = [](Tenure& tenure) -> Task<meta::Reader> {
    const Tenure::Lock lock = co_await tenure.lock();
    co_return co_await tenure.refresh(lock);
  };
  auto reader = std::make_unique<SnapshotReader>(context_, layer,
                                                 std::bind_front(while_ours, std::ref(tenure_)));
  co_await reader->open();
  co_return reader;
}

Task<> Disk::admit_past_detour(uint64_t length, admission::Position position) {
  if (length > 0) co_await turnstile_.admit_read(length, position);
  co_await appender_->wait_for_lease();
  tenure_.check();
}

Task<> Disk::refuse_on_detour() {
  for (;; co_await progress_.wait_until(context_.env.now() + 500ms)) {
    tenure_.check();
    const std::optional<Error> obstacle = destager_.obstacle();
    if (obstacle && obstacle->code() == Code::kNoSpace) throw Error(*obstacle);
  }
}

}  // namespace millpond::disk
