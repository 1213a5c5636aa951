// The bytes that wait to be sent on a socket. Only small ones are copied.
#pragma once

#include <sys/socket.h>

#include <vector>

#include "runtime/base/bytes.h"

namespace millpond::os {

class Outbox {
 public:
  size_t size() const { return size_; }
  void push(Bytes bytes);
  void push_copy(ByteSpan bytes);

  // Describes the first bytes, as many as one call should send. They and the description stay
  // valid until pop().
  const msghdr& offer();
  size_t offered() const { return offered_; }
  void pop(size_t count);

 private:
  std::vector<Bytes> pieces_;
  size_t first_ = 0;  // those before it are sent
  size_t size_ = 0;
  std::vector<iovec> vectors_;
  msghdr message_{};
  size_t offered_ = 0;
  Bytes gathering_;  // the buffer that small pieces are copied into
  size_t gathered_ = 0;
  bool last_may_grow_ = false;  // the last piece ends at `gathered_`, and has not been offered
};

}  // namespace millpond::os
