#include "host/disk/straight_floor.h"

#include <algorithm>

#include "protocol/log/record.h"
#include "runtime/base/probe.h"

namespace millpond::disk {

void StraightFloor::note_destaged(Seq seq) {
  while (!pointers_.empty() && pointers_.front().seq <= seq) pointers_.pop_front();
}

void StraightFloor::raise(const pb::Disk& disk, pb::Layer& filling, uint32_t next) const {
  // While an earlier owner's epoch is open, another takeover may find more of its records.
  const auto may_hold_more = [&](const pb::Epoch& epoch) {
    return !epoch.has_end() && log::term_of(epoch.id()) != disk.term();
  };
  if (disk.destaged() < inherited_ || std::ranges::any_of(disk.epochs(), may_hold_more)) {
    probe("straight.floor_held");
    return;
  }
  uint32_t floor = writing_.empty() ? next : *writing_.begin();
  for (const auto& [seq, counter] : pointers_) {
    if (seq > disk.destaged()) floor = std::min(floor, counter);
  }
  filling.set_straight_term(filling.term());
  filling.set_straight_floor(floor);
}

}  // namespace millpond::disk
