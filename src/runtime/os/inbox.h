// The bytes that a socket has received and its reader has not taken, in order: first those that it
// keeps, then those that the driver has lent for this turn of the loop.
//
// A reader that keeps up is served straight from the loans, with one copy into a buffer of just the
// size that it asked for. So an idle stream holds no memory, and a message never pins its
// neighbours. For a reader that has to wait, the kept buffer is made the size of its read and then
// handed over, and the kernel may fill it directly.
#pragma once

#include <absl/container/inlined_vector.h>

#include <span>

#include "runtime/base/bytes.h"
#include "runtime/base/units.h"

namespace millpond::os {

class Inbox {
 public:
  size_t size() const { return end_ - begin_ + lent_bytes_; }

  // The size that a waiting reader needs, or zero.
  void expect(size_t size) { expected_ = size; }
  bool satisfied() const { return size() >= expected_; }
  // Needs size() >= least.
  Bytes take(size_t least, size_t most);
  // Needs size() >= count. Valid until the next take, or keep().
  ByteSpan take_in_place(size_t count);

  // `bytes` must stay valid until keep().
  void lend(ByteSpan bytes);
  // Copies what is left of the loans.
  void keep();

  bool has_room() const { return size() < std::max(expected_, kReadAheadBytes); }
  // Whether the reader lacks so much that it pays to receive into its own buffer.
  bool wants_bulk() const { return expected_ >= size() + kBulkBytes; }
  // Space for what the reader lacks. Nothing may be lent from keep() until close_gap().
  std::span<uint8_t> open_gap();
  void close_gap(size_t filled);

 private:
  static constexpr size_t kReadAheadBytes = 64 * kKiB;
  static constexpr size_t kBulkBytes = 64 * kKiB;

  void reallocate(size_t capacity);
  void move_loans(uint8_t* to, size_t size);

  Bytes joined_;  // what was last taken in place, if it did not lie in one loan
  Bytes kept_;
  size_t begin_ = 0;
  size_t end_ = 0;
  bool gap_open_ = false;
  absl::InlinedVector<ByteSpan, 2> lent_;
  size_t lent_bytes_ = 0;
  size_t expected_ = 0;
};

}  // namespace millpond::os
