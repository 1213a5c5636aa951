#include "node/log/marks.h"

#include "runtime/base/probe.h"

namespace millpond::logstore {

void Marks::raise(Key key, Seq seq) {
  Mark& mark = marks_[key];
  mark.is_stated = true;
  if (seq <= mark.seq) return;
  mark.seq = seq;
  due_.insert(key);
}

void Marks::restore(const Listing& listing) {
  const Key key{listing.disk, listing.epoch, listing.entry.torn != 0};
  Mark& mark = marks_[key];
  if (listing.entry.mark < mark.seq) return;
  const uint64_t position = listing.entry.position();
  mark = {listing.entry.mark, space_.layout().chunk_at(position), space_.generation_at(position)};
  due_.erase(key);
}

void Marks::forget_if(DiskId disk, const std::function<bool(log::EpochId, Seq)>& is_spent) {
  for (auto at = marks_.lower_bound({disk}); at != marks_.end() && at->first.disk == disk;) {
    if (is_spent(at->first.epoch, at->second.seq)) {
      due_.erase(at->first);
      at = marks_.erase(at);
    } else {
      ++at;
    }
  }
}

bool Marks::any_due(Generation head) {
  const std::pair now(space_.floor(), head);
  // Each is listed twice. If they filled chunks, writing them would make them due again.
  const bool are_few = 2 * sizeof(Listing) * marks_.size() <= space_.layout().chunk_bytes / 4;
  if (are_few && std::exchange(checked_at_, now) != now) {
    for (const auto& [key, mark] : marks_) {
      const bool is_kept = mark.generation >= space_.floor() &&
                           mark.generation == space_.chunk(mark.chunk).generation;
      if (!is_kept && due_.insert(key).second) probe("log.mark_written_again");
    }
  }
  return !due_.empty();
}

// In turn, so that those which keep rising cannot keep the others out.
Listing Marks::take_due(ChunkId chunk) {
  const auto next = due_.upper_bound(last_taken_);
  const Key key = last_taken_ = next == due_.end() ? *due_.begin() : *next;
  due_.erase(key);
  Mark& mark = marks_.at(key);
  mark.chunk = chunk;
  mark.generation = space_.chunk(chunk).generation;
  return {key.disk, key.epoch, {.mark = mark.seq, .zero = 1, .torn = key.torn}};
}

std::vector<Marks::Key> Marks::keys() const {
  std::vector<Key> keys;
  keys.reserve(marks_.size());
  for (const auto& [key, mark] : marks_) keys.push_back(key);
  return keys;
}

void Marks::describe(DiskId disk, pb::SurveyReply& reply) const {
  for (auto at = marks_.lower_bound({disk}); at != marks_.end() && at->first.disk == disk; ++at) {
    pb::RecordName& last = at->first.torn ? *reply.add_torn() : *reply.add_acknowledged();
    last.set_epoch(at->first.epoch);
    last.set_seq(at->second.seq);
  }
}

std::vector<DiskId> Marks::take_unstated() {
  std::vector<DiskId> disks;
  for (auto& [key, mark] : marks_) {
    const bool is_listed = !disks.empty() && disks.back() == key.disk;
    if (!std::exchange(mark.is_stated, false) && !is_listed) disks.push_back(key.disk);
  }
  return disks;
}

}  // namespace millpond::logstore
