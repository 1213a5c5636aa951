// Memory for coroutine frames. A request makes dozens that live for microseconds, so each thread
// keeps those it has freed, by size, and reuses the latest, which is still in its cache.
#pragma once

#include <array>
#include <cstddef>
#include <new>
#include <utility>

namespace millpond::detail {

class FrameCache {
 public:
  ~FrameCache() {
    for (Spare*& spare : spares_) {
      while (spare != nullptr) ::operator delete(std::exchange(spare, spare->next));
    }
    room_ = 0;
  }

  void* take(size_t size) {
    const size_t grade = grade_of(size);
    if (grade >= kGrades) return ::operator new(size);
    if (spares_[grade] == nullptr) return ::operator new(grade * kStep);
    room_ += grade * kStep;
    return std::exchange(spares_[grade], spares_[grade]->next);
  }

  void give(void* frame, size_t size) {
    const size_t grade = grade_of(size);
    if (grade >= kGrades || room_ < grade * kStep) return ::operator delete(frame);
    room_ -= grade * kStep;
    spares_[grade] = new (frame) Spare{spares_[grade]};
  }

 private:
  struct Spare {
    Spare* next;
  };

  static constexpr size_t kStep = 32;
  // None under AddressSanitizer, which must see every frame die.
  static constexpr size_t kGrades = __has_feature(address_sanitizer) ? 0 : 48;
  static size_t grade_of(size_t size) { return (size + kStep - 1) / kStep; }

  std::array<Spare*, kGrades> spares_{};
  size_t room_ = size_t{2} << 20;
};

// The base of a promise type.
struct CachedFrame {
  static void* operator new(size_t size) { return cache.take(size); }
  static void operator delete(void* frame, size_t size) { cache.give(frame, size); }

  static inline thread_local FrameCache cache;
};

}  // namespace millpond::detail
