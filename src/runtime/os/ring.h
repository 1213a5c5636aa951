// One io_uring, with the buffers that it lends to receives. It belongs to the thread that made it.
//
// Nothing enters the kernel until enter(), and the kernel does its completion work only there, so
// a running turn is never interrupted.
#pragma once

#include <liburing.h>

#include <memory>
#include <optional>
#include <vector>

#include "runtime/base/bytes.h"
#include "runtime/base/units.h"

namespace millpond::os {

class Ring {
 public:
  // Something in flight. It must live until a completion without IORING_CQE_F_MORE.
  class Operation {
   public:
    virtual void complete(int result, uint32_t flags) = 0;

   protected:
    ~Operation() = default;
  };

  Ring();
  Ring(const Ring&) = delete;
  Ring& operator=(const Ring&) = delete;
  // Cancels what is in flight, and waits for it.
  ~Ring();

  // `prepare(io_uring_sqe*)` describes the operation.
  template <class Prepare>
  void start(Operation& operation, Prepare prepare) {
    io_uring_sqe* entry = next_entry();
    prepare(entry);
    io_uring_sqe_set_data(entry, &operation);
    ++in_flight_;
  }
  void cancel(Operation& operation);
  void submit();

  // Makes a receive take one of the ring's buffers when data arrives.
  static void select_buffer(io_uring_sqe* entry);
  // What such a receive got. It is valid until take_back_buffers().
  ByteSpan borrow(int result, uint32_t flags);
  void take_back_buffers();

  // Submits, waits up to `timeout` for a completion, and delivers all that there are.
  void enter(std::optional<Duration> timeout);

 private:
  struct Unmap {
    void operator()(uint8_t* memory) const;
  };

  io_uring_sqe* next_entry();
  void cancel_matching(Operation* operation, int flags);
  io_uring_buf_ring* buffer_list() const;
  uint8_t* buffer(uint16_t id) const;

  std::unique_ptr<uint8_t, Unmap> memory_;  // the list of buffers, then the buffers
  io_uring ring_{};
  std::vector<uint16_t> borrowed_;
  size_t in_flight_ = 0;
};

}  // namespace millpond::os
