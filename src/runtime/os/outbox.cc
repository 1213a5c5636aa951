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
constexpr size_t kGatheredBytes = 160;

}  // namespace

void Outbox::push(Bytes bytes) {
  if (bytes.empty()) return;
  size_ += bytes.size();
  pieces_.push_back(std::move(bytes));
  open_ = {};
}

void Outbox::push_copy(ByteSpan bytes) {
  if (bytes.empty()) return;
  if (open_.empty() || open_.size() - pieces_.back().size() < bytes.size()) {
    open_ = Bytes::allocate(std::max(bytes.size(), kGatheredBytes));
    pieces_.emplace_back();
  }
  Bytes& last = pieces_.back();
  std::ranges::copy(bytes, open_.mutable_data() + last.size());
  last = open_.slice(0, last.size() + bytes.size());
  size_ += bytes.size();
}

const msghdr& Outbox::offer() {
  open_ = {};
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
  open_ = {};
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
