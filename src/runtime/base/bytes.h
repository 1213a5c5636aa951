// Shared byte buffers.
#pragma once

#include <absl/container/inlined_vector.h>

#include <atomic>
#include <bit>
#include <cstdint>
#include <cstring>
#include <memory>
#include <span>
#include <string_view>
#include <type_traits>
#include <utility>
#include <vector>

#include "runtime/base/error.h"
#include "runtime/base/spares.h"
#include "runtime/base/units.h"

namespace millpond {

using ByteSpan = std::span<const uint8_t>;

inline ByteSpan bytes_in(std::string_view text) {
  return {reinterpret_cast<const uint8_t*>(text.data()), text.size()};
}

// Counts the Bytes that refer to some memory. Derive from it to lend memory of your own, such as a
// part of an arena, with no copy and no allocation. It must outlive those Bytes.
class Lender {
 public:
  Lender() = default;
  Lender(const Lender&) = delete;
  Lender& operator=(const Lender&) = delete;

  // Once this is false, nothing reads the memory any more.
  bool is_lent() const { return references_.load(std::memory_order_acquire) != 0; }

 protected:
  ~Lender() = default;

 private:
  friend class Bytes;

  // Called whenever the last reference goes, on the thread that drops it. It may destroy this.
  virtual void returned() = 0;

  std::atomic<uint32_t> references_ = 0;
};

// A counted reference to a range of a buffer. Whoever allocates a buffer fills it before sharing
// it; from then on it does not change, and may cross threads. A slice keeps its whole buffer alive,
// so anything that holds bytes for long takes a copy().
class Bytes {
 public:
  Bytes() = default;
  Bytes(Lender& lender, ByteSpan memory)
      : Bytes(&lender, const_cast<uint8_t*>(memory.data()), memory.size()) {}
  Bytes(const Bytes& other) : Bytes(other.lender_, other.data_, other.size_) {}
  Bytes(Bytes&& other) noexcept { swap(other); }
  Bytes& operator=(Bytes other) noexcept {
    swap(other);
    return *this;
  }
  ~Bytes() {
    if (lender_ != nullptr) let_go(*lender_);
  }

  static Bytes allocate(size_t size);  // uninitialised
  // Uninitialised, and by default on a block boundary, for direct I/O.
  static Bytes allocate_aligned(size_t size, size_t alignment = kBlockBytes);
  static Bytes zeros(size_t size);  // may be shared: never write to it
  static Bytes copy(ByteSpan from);
  static Bytes copy(std::string_view from);
  // Refers to `memory`, and calls `on_return()` as a Lender's returned() would be called.
  template <class OnReturn>
  static Bytes borrow(ByteSpan memory, OnReturn on_return);

  const uint8_t* data() const { return data_; }
  uint8_t* mutable_data() { return data_; }
  size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }
  // Whether any other Bytes refers to its buffer.
  bool is_shared() const {
    return lender_ != nullptr && lender_->references_.load(std::memory_order_acquire) > 1;
  }
  operator ByteSpan() const { return {data(), size_}; }
  std::string_view text() const { return {reinterpret_cast<const char*>(data()), size_}; }

  Bytes slice(size_t offset, size_t size) const {
    CHECK(offset <= size_ && size <= size_ - offset);
    return {lender_, data_ + offset, size};
  }
  Bytes slice(size_t offset) const { return slice(offset, size_ - offset); }

  friend bool operator==(const Bytes& a, const Bytes& b) { return a.text() == b.text(); }

 private:
  struct Inline;

  Bytes(Lender* lender, uint8_t* data, size_t size) : lender_(lender), data_(data), size_(size) {
    if (lender != nullptr) lender->references_.fetch_add(1, std::memory_order_relaxed);
  }
  static void let_go(Lender& lender) noexcept;
  void swap(Bytes& other) noexcept {
    std::swap(lender_, other.lender_);
    std::swap(data_, other.data_);
    std::swap(size_, other.size_);
  }

  Lender* lender_ = nullptr;
  uint8_t* data_ = nullptr;
  size_t size_ = 0;
};

template <class OnReturn>
Bytes Bytes::borrow(ByteSpan memory, OnReturn on_return) {
  struct Loan final : Lender, spares::Recycled {
    explicit Loan(OnReturn call) : on_return(std::move(call)) {}
    void returned() override {
      on_return();
      delete this;
    }
    OnReturn on_return;
  };
  return {*new Loan(std::move(on_return)), memory};
}

// Pieces that stand for their concatenation.
using Rope = absl::InlinedVector<Bytes, 2>;

size_t total_size(const Rope& rope);
Bytes flatten(const Rope& rope);

// A fixed header, stored and sent as it lies in memory: little-endian, with no padding.
template <class T>
concept Fixed = std::has_unique_object_representations_v<T>;
static_assert(std::endian::native == std::endian::little);

template <Fixed T>
ByteSpan bytes_of(const T& value) {
  return {reinterpret_cast<const uint8_t*>(&value), sizeof value};
}

// Throws kDamaged if `from` is too short.
template <Fixed T>
T load(ByteSpan from, size_t offset = 0) {
  if (offset > from.size() || from.size() - offset < sizeof(T)) {
    throw Error(Code::kDamaged, "a header of {} bytes is cut short", sizeof(T));
  }
  T value;
  std::memcpy(&value, from.data() + offset, sizeof value);
  return value;
}

// Throws kDamaged unless `from` is a whole number of them.
template <Fixed T>
std::vector<T> load_all(ByteSpan from) {
  std::vector<T> items;
  items.reserve(from.size() / sizeof(T));
  for (size_t at = 0; at < from.size(); at += sizeof(T)) items.push_back(load<T>(from, at));
  return items;
}

}  // namespace millpond
