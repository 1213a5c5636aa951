#include "runtime/os/outbox.h"

#include <algorithm>
#include <climits>

#include "runtime/base/units.h"

namespace millpond::os {

namespace {

// The kernel copies a send on the loop's time, while every other stream waits.
constexpr size_t kMaxSendBytes = kMiB;
// An idle stream keeps room for this many pieces, and gives back what a burst added.
constexpr size_t kIdlePieces = 128;
// The buffer for small pieces grows with the number of pieces that wait, between these sizes.
constexpr size_t kLeastGatheredBytes = 160;
constexpr size_t kMostGatheredBytes = 2 * kKiB;
// Copying this much costs less than giving the kernel another piece.
constexpr size_t kMostCopiedBytes = 64;

}  // namespace

void Outbox::push(Bytes bytes) {
  if (bytes.size() <= kMostCopiedBytes && (size_ > 0 || bytes.empty())) return push_copy(bytes);
  size_ += bytes.size();
  pieces_.push_back(std::move(bytes));
  last_may_grow_ = false;
}

void Outbox::push_copy(ByteSpan bytes) {
  if (bytes.empty()) return;
  if (gathering_.size() - gathered_ < bytes.size()) {
    const size_t room = std::min((pieces_.size() + 1) * kLeastGatheredBytes, kMostGatheredBytes);
    gathering_ = Bytes::allocate(std::max(bytes.size(), room));
    gathered_ = 0;
    last_may_grow_ = false;
  }
  std::ranges::copy(bytes, gathering_.mutable_data() + gathered_);
  if (std::exchange(last_may_grow_, true)) {
    const size_t before = pieces_.back().size();
    pieces_.back() = gathering_.slice(gathered_ - before, before + bytes.size());
  } else {
    pieces_.push_back(gathering_.slice(gathered_, bytes.size()));
  }
  gathered_ += bytes.size();
  size_ += bytes.size();
}

const msghdr& Outbox::offer() {
  last_may_grow_ = false;
  vectors_.clear();
  offered_ = 0;
  const size_t last = std::min<size_t>(pieces_.size(), first_ + IOV_MAX);
  for (size_t i = first_; i < last && offered_ < kMaxSendBytes; ++i) {
    const size_t count = std::min(pieces_[i].size(), kMaxSendBytes - offered_);
    vectors_.push_back({pieces_[i].mutable_data(), count});
    offered_ += count;
  }
  message_.msg_iov = vectors_.data();
  message_.msg_iovlen = vectors_.size();
  return message_;
}

void Outbox::pop(size_t count) {
  gathering_ = {};
  gathered_ = 0;
  size_ -= count;
  while (count > 0 && count >= pieces_[first_].size()) {
    count -= std::exchange(pieces_[first_++], {}).size();
  }
  if (count > 0) pieces_[first_] = pieces_[first_].slice(count);
  if (first_ >= pieces_.size() / 2) {
    pieces_.erase(pieces_.begin(), pieces_.begin() + static_cast<ptrdiff_t>(first_));
    first_ = 0;
  }
  if (size_ == 0 && pieces_.capacity() > kIdlePieces) *this = {};
}

}  // namespace millpond::os
