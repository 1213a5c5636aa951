#include "runtime/os/ring.h"

#include <sys/mman.h>

#include <numeric>

#include "runtime/os/descriptor.h"

namespace millpond::os {

namespace {

constexpr unsigned kSubmissions = 256;
constexpr unsigned kCompletions = 1024;

// Each receive takes a whole buffer for a turn, and only the pages that it fills become resident.
constexpr unsigned kBuffers = 128;
constexpr size_t kBufferBytes = 32 * kKiB;
constexpr uint16_t kBufferGroup = 0;
constexpr size_t kListBytes = round_up(kBuffers * sizeof(io_uring_buf), kBlockBytes);
constexpr size_t kMemoryBytes = kListBytes + kBuffers * kBufferBytes;

void check_entered(int result) {
  if (result < 0 && result != -ETIME && result != -EINTR && result != -EAGAIN && result != -EBUSY) {
    panic(failure(-result, "enter", "io_uring").what());
  }
}

}  // namespace

void Ring::Unmap::operator()(uint8_t* memory) const { munmap(memory, kMemoryBytes); }

Ring::Ring() : borrowed_(kBuffers) {
  void* memory =
      mmap(nullptr, kMemoryBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) throw failure(errno, "map", "receive buffers");
  memory_.reset(static_cast<uint8_t*>(memory));
  madvise(memory, kMemoryBytes, MADV_NOHUGEPAGE);
  // The kernel reads the list through a pinned page, which a fork must not move from under it.
  madvise(memory, kMemoryBytes, MADV_DONTFORK);

  io_uring_params parameters{.cq_entries = kCompletions,
                             .flags = IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN |
                                      IORING_SETUP_TASKRUN_FLAG | IORING_SETUP_SUBMIT_ALL |
                                      IORING_SETUP_CQSIZE};
  if (const int result = io_uring_queue_init_params(kSubmissions, &ring_, &parameters)) {
    throw failure(-result, "set up", "io_uring");
  }
  io_uring_buf_reg list{.ring_addr = reinterpret_cast<uintptr_t>(memory),
                        .ring_entries = kBuffers,
                        .bgid = kBufferGroup};
  if (const int result = io_uring_register_buf_ring(&ring_, &list, 0)) {
    io_uring_queue_exit(&ring_);
    throw failure(-result, "give buffers to", "io_uring");
  }
  io_uring_buf_ring_init(buffer_list());
  io_uring_register_ring_fd(&ring_);  // optional: it saves a look-up on each call
  std::iota(borrowed_.begin(), borrowed_.end(), 0);
  take_back_buffers();
}

Ring::~Ring() {
  while (in_flight_ > 0) {
    cancel_matching(nullptr, IORING_ASYNC_CANCEL_ANY);
    enter(10ms);
  }
  io_uring_queue_exit(&ring_);
}

io_uring_sqe* Ring::next_entry() {
  while (io_uring_sq_space_left(&ring_) == 0) submit();
  return io_uring_get_sqe(&ring_);
}

void Ring::submit() { check_entered(io_uring_submit(&ring_)); }

// Entries run in order, so this cannot hit a later operation at the same address.
void Ring::cancel(Operation& operation) { cancel_matching(&operation, 0); }

void Ring::cancel_matching(Operation* operation, int flags) {
  io_uring_sqe* entry = next_entry();
  io_uring_prep_cancel(entry, operation, flags);
  io_uring_sqe_set_data(entry, nullptr);
  entry->flags |= IOSQE_CQE_SKIP_SUCCESS;
}

void Ring::select_buffer(io_uring_sqe* entry) {
  entry->flags |= IOSQE_BUFFER_SELECT;
  entry->buf_group = kBufferGroup;
}

ByteSpan Ring::borrow(int result, uint32_t flags) {
  if ((flags & IORING_CQE_F_BUFFER) == 0) return {};
  borrowed_.push_back(flags >> IORING_CQE_BUFFER_SHIFT);
  return {buffer(borrowed_.back()), static_cast<size_t>(std::max(result, 0))};
}

void Ring::take_back_buffers() {
  int count = 0;
  for (const uint16_t id : borrowed_) {
    io_uring_buf_ring_add(buffer_list(), buffer(id), kBufferBytes, id, kBuffers - 1, count++);
  }
  io_uring_buf_ring_advance(buffer_list(), count);
  borrowed_.clear();
}

io_uring_buf_ring* Ring::buffer_list() const {
  return reinterpret_cast<io_uring_buf_ring*>(memory_.get());
}

uint8_t* Ring::buffer(uint16_t id) const { return memory_.get() + kListBytes + id * kBufferBytes; }

void Ring::enter(std::optional<Duration> timeout) {
  io_uring_cqe* completion = nullptr;
  if (!timeout) {
    check_entered(io_uring_submit_and_wait(&ring_, 1));
  } else if (*timeout <= 0ns) {
    check_entered(io_uring_submit_and_get_events(&ring_));
  } else {
    __kernel_timespec limit{.tv_sec = *timeout / 1s, .tv_nsec = (*timeout % 1s).count()};
    check_entered(io_uring_submit_and_wait_timeout(&ring_, &completion, 1, &limit, nullptr));
  }
  unsigned head = 0;
  unsigned count = 0;
  io_uring_for_each_cqe(&ring_, head, completion) {
    ++count;
    auto* operation = static_cast<Operation*>(io_uring_cqe_get_data(completion));
    if (operation == nullptr) continue;
    if ((completion->flags & IORING_CQE_F_MORE) == 0) --in_flight_;
    operation->complete(completion->res, completion->flags);
  }
  io_uring_cq_advance(&ring_, count);
}

}  // namespace millpond::os
