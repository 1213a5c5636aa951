#include "runtime/os/inbox.h"

#include <algorithm>

namespace millpond::os {

Bytes Inbox::take(size_t least, size_t most) {
  const size_t count = std::min(size(), most);
  CHECK(count >= least);
  if (begin_ == 0 && end_ > 0 && least <= kept_.size() && kept_.size() <= count) {
    move_loans(kept_.mutable_data() + end_, kept_.size() - end_);
    end_ = 0;
    return std::exchange(kept_, {});
  }
  Bytes taken = Bytes::allocate(count);
  const size_t from_kept = std::min(count, end_ - begin_);
  move_loans(std::copy_n(kept_.data() + begin_, from_kept, taken.mutable_data()),
             count - from_kept);
  begin_ += from_kept;
  if (begin_ == end_ && !gap_open_) reallocate(0);
  return taken;
}

ByteSpan Inbox::take_in_place(size_t count) {
  if (begin_ != end_ || lent_.empty() || lent_.front().size() < count) {
    return joined_ = take(count, count);
  }
  const ByteSpan taken = lent_.front().first(count);
  lent_bytes_ -= count;
  lent_.front() = lent_.front().subspan(count);
  if (lent_.front().empty()) lent_.erase(lent_.begin());
  return taken;
}

void Inbox::lend(ByteSpan bytes) {
  CHECK(!gap_open_);
  lent_.push_back(bytes);
  lent_bytes_ += bytes.size();
}

void Inbox::keep() {
  if (!joined_.empty()) joined_ = {};
  const size_t count = lent_bytes_;
  if (count == 0) return;
  if (kept_.size() - end_ < count) {
    // Doubling keeps the copying linear while the reader is away.
    reallocate(satisfied() ? size() + (end_ - begin_) : expected_);
  }
  move_loans(kept_.mutable_data() + end_, count);
  end_ += count;
}

std::span<uint8_t> Inbox::open_gap() {
  CHECK(lent_bytes_ == 0 && !satisfied());
  if (begin_ != 0 || kept_.size() != expected_) reallocate(expected_);
  gap_open_ = true;
  return {kept_.mutable_data() + end_, expected_ - end_};
}

void Inbox::close_gap(size_t filled) {
  gap_open_ = false;
  end_ += filled;
}

void Inbox::reallocate(size_t capacity) {
  Bytes moved = Bytes::allocate(capacity);
  std::copy_n(kept_.data() + begin_, end_ - begin_, moved.mutable_data());
  kept_ = std::move(moved);
  end_ -= std::exchange(begin_, 0);
}

void Inbox::move_loans(uint8_t* to, size_t size) {
  lent_bytes_ -= size;
  auto* loan = lent_.begin();
  while (size > 0) {
    const size_t count = std::min(size, loan->size());
    to = std::copy_n(loan->data(), count, to);
    size -= count;
    *loan = loan->subspan(count);
    if (loan->empty()) ++loan;
  }
  lent_.erase(lent_.begin(), loan);
}

}  // namespace millpond::os
