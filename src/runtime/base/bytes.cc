#include "runtime/base/bytes.h"

#include <algorithm>
#include <new>

namespace millpond {

Bytes Bytes::allocate(size_t size) {
  if (size == 0) return {};
  return {std::make_shared_for_overwrite<uint8_t[]>(size), size};
}

Bytes Bytes::allocate_aligned(size_t size, size_t alignment) {
  const std::align_val_t boundary{alignment};
  auto* data = static_cast<uint8_t*>(::operator new(size, boundary));
  return {{data, [boundary](uint8_t* unused) { ::operator delete(unused, boundary); }}, size};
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
  std::ranges::copy(from, bytes.mutable_data());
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
