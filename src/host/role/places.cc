#include "host/role/places.h"

#include <tuple>

namespace millpond::host {

Places::Ref::~Ref() {
  if (!places_) return;
  const std::lock_guard lock(places_->mutex_);
  const auto place = places_->places_.find(disk_);
  if (--place->second.refs > 0) return;
  --places_->loops_[place->second.loop].disks;
  places_->places_.erase(place);
}

std::optional<size_t> Places::Ref::loop() const {
  const std::lock_guard lock(places_->mutex_);
  const Place& place = places_->places_.at(disk_);
  return place.is_moving ? std::nullopt : std::optional(place.loop);
}

bool Places::Ref::begin_move(size_t to, size_t refs) const {
  const std::lock_guard lock(places_->mutex_);
  Place& place = places_->places_.at(disk_);
  if (place.refs != refs) return false;
  places_->move(place, to);
  return place.is_moving = true;
}

void Places::Ref::end_move() const {
  const std::lock_guard lock(places_->mutex_);
  places_->places_.at(disk_).is_moving = false;
}

Places::Ref Places::ref(DiskId disk, bool is_for_takeover) {
  const std::lock_guard lock(mutex_);
  Place& place = places_[disk];
  if (place.refs++ == 0) {
    const auto best = std::ranges::min_element(loops_, {}, [&](const Load& load) {
      const bool has_room = load.disks < (is_for_takeover ? 2 : 1) * disks_a_loop_ && !load.is_busy;
      return std::tuple(load.is_given_up, !has_room, load.is_busy, has_room ? 0 : load.disks);
    });
    place.loop = best - loops_.begin();
    ++best->disks;
  }
  return {shared_from_this(), disk};
}

size_t Places::disks_on(size_t loop) {
  const std::lock_guard lock(mutex_);
  return loops_[loop].disks;
}

void Places::set_busy(size_t loop, bool is_busy) {
  const std::lock_guard lock(mutex_);
  loops_[loop].is_busy = is_busy;
}

void Places::give_up(size_t loop) {
  const std::lock_guard lock(mutex_);
  loops_[loop].is_given_up = true;
  for (auto& [disk, place] : places_) {
    if (place.loop == loop) move(place, 0);
  }
}

void Places::move(Place& place, size_t to) {
  --loops_[std::exchange(place.loop, to)].disks;
  ++loops_[to].disks;
}

Places::Ref Here::ref(DiskId disk) const {
  Places::Ref ref = places.ref(disk);
  if (ref.loop() != loop) throw Elsewhere{std::make_shared<Places::Ref>(std::move(ref))};
  return ref;
}

}  // namespace millpond::host
