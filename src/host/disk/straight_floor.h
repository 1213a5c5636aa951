// Which straight segments of a disk the sweep must spare, although no map names them: those that a
// takeover could find a pointer to, now or later. Pure logic, for one ownership.
//
// The end of a term does not make such a segment garbage. Only the layer's straight floor does.
#pragma once

#include <algorithm>
#include <deque>
#include <set>

#include "protocol/meta/records.pb.h"
#include "runtime/base/ids.h"

namespace millpond::disk {

class StraightFloor {
 public:
  // The records up to `last` come from a takeover.
  void inherit(Seq last) { inherited_ = last; }
  // The owner before this term of the layer may have left segments unfinished.
  void inherit_unfinished(uint32_t term) { unfinished_before_ = term; }
  bool spares_unfinished(const pb::Layer& filling) const {
    return filling.straight_term() < std::min(unfinished_before_, filling.term());
  }

  // Between these two, a write may make segments from `counter` on, and number a pointer to one.
  void begin_write(uint32_t counter) { writing_.insert(counter); }
  void end_write(uint32_t counter) { writing_.erase(writing_.find(counter)); }
  bool is_writing_below(uint32_t counter) const {
    return !writing_.empty() && *writing_.begin() < counter;
  }
  void note_pointer(Seq seq, uint32_t counter) { pointers_.push_back({seq, counter}); }
  // The last that is not known to be destaged, or zero.
  Seq last_pointer() const { return pointers_.empty() ? 0 : pointers_.back().seq; }
  void note_destaged(Seq seq);

  // For a commit of both records. No write has had the counter `next` yet.
  void raise(const pb::Disk& disk, pb::Layer& filling, uint32_t next) const;

 private:
  struct Pointer {
    Seq seq;
    uint32_t counter;
  };

  Seq inherited_ = 0;
  uint32_t unfinished_before_ = 0;
  std::multiset<uint32_t> writing_;
  std::deque<Pointer> pointers_;
};

}  // namespace millpond::disk
