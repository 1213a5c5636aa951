#include "runtime/base/bytes.h"

#include <algorithm>
#include <new>

namespace millpond {

// The count and the bytes in one allocation.
struct alignas(std::max_align_t) Bytes::Inline final : Lender {
  explicit Inline(size_t bytes) : size(bytes) {}
  void returned() override { spares::give(this, sizeof(Inline) + size); }
  size_t size;
};

Bytes Bytes::allocate(size_t size) {
  Bytes bytes;
  if (size == 0) return bytes;
  CHECK(size <= PTRDIFF_MAX);
  auto* buffer = new (spares::take(sizeof(Inline) + size)) Inline(size);
  buffer->references_.store(1, std::memory_order_relaxed);
  bytes.lender_ = buffer;
  bytes.data_ = reinterpret_cast<uint8_t*>(buffer) + sizeof(Inline);
  bytes.size_ = size;
  return bytes;
}

// The heap is slow to find aligned memory, so small sizes come from a larger spare.
Bytes Bytes::allocate_aligned(size_t size, size_t alignment) {
  if (size + alignment <= 64 * kKiB) {
    const Bytes room = allocate(size + alignment);
    return room.slice(-reinterpret_cast<uintptr_t>(room.data()) % alignment, size);
  }
  const std::align_val_t boundary{alignment};
  auto* data = static_cast<uint8_t*>(::operator new(size, boundary));
  return borrow({data, size}, [data, boundary] { ::operator delete(data, boundary); });
}

void Bytes::let_go(Lender& lender) noexcept {
  if (lender.references_.fetch_sub(1, std::memory_order_acq_rel) == 1) lender.returned();
}

Bytes Bytes::zeros(size_t size) {
  const auto make = [](size_t length) {
    Bytes bytes = allocate_aligned(length);
    std::memset(bytes.mutable_data(), 0, length);
    return bytes;
  };
  static const Bytes shared = make(kMiB);
  return size <= shared.size() ? shared.slice(0, size) : make(size);
}

Bytes Bytes::copy(ByteSpan from) {
  Bytes bytes = allocate(from.size());
  std::copy_n(from.data(), from.size(), bytes.mutable_data());
  return bytes;
}

Bytes Bytes::copy(std::string_view from) { return copy(bytes_in(from)); }

size_t total_size(const Rope& rope) {
  size_t size = 0;
  for (const Bytes& piece : rope) size += piece.size();
  return size;
}

Bytes flatten(const Rope& rope) {
  if (rope.size() == 1) return rope.front();
  Bytes whole = Bytes::allocate(total_size(rope));
  uint8_t* at = whole.mutable_data();
  for (const Bytes& piece : rope) at = std::copy_n(piece.data(), piece.size(), at);
  return whole;
}

}  // namespace millpond
