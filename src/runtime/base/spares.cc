#include "runtime/base/spares.h"

#include <array>
#include <new>
#include <utility>

#include "runtime/base/units.h"

namespace millpond::spares {
namespace {

// Small sizes are graded finely. The others are whole sectors, and room for the headers that come
// with them, so that data which is kept wastes little.
constexpr size_t kFineStep = 32;
constexpr size_t kFineGrades = 71;
constexpr size_t kFinest = (kFineGrades - 1) * kFineStep;
constexpr size_t kCoarseStep = 512;
static_assert(kFinest % kCoarseStep == 192);
// None under AddressSanitizer, which must see everything die.
constexpr size_t kGrades = __has_feature(address_sanitizer) ? 0 : kFineGrades + 124;
constexpr size_t kKeptBytes = 2 * kMiB;
// For each buffer that finds no room. A destage frees thousands at once, all of one grade.
constexpr size_t kGradesThinned = 8;

constexpr size_t grade_of(size_t size) {
  if (size <= kFinest) return (size + kFineStep - 1) / kFineStep;
  return kFineGrades + (size - kFinest - 1) / kCoarseStep;
}

constexpr size_t size_of(size_t grade) {
  return grade < kFineGrades ? grade * kFineStep
                             : kFinest + (grade - kFineGrades + 1) * kCoarseStep;
}

struct Spare {
  Spare* next;
};

// It has no destructor, since reaching one that has costs a call.
struct Shelves {
  enum class State : uint8_t { kUnused, kOpen, kClosed };

  void* pop(size_t grade) {
    room += size_of(grade);
    return std::exchange(spares[grade], spares[grade]->next);
  }

  size_t room = 0;
  Counts counts;
  State state = State::kUnused;
  size_t next_to_thin = 0;
  std::array<Spare*, kGrades> spares{};
};

constinit thread_local Shelves shelves;

struct Closer {
  ~Closer() {
    for (size_t grade = 0; grade != kGrades; ++grade) {
      while (shelves.spares[grade] != nullptr) ::operator delete(shelves.pop(grade));
    }
    shelves.room = 0;
    shelves.state = Shelves::State::kClosed;
  }
};

// Empties the other grades in turn, so that sizes which are no longer asked for make way.
[[gnu::noinline]] bool make_room(size_t size) {
  if (shelves.state == Shelves::State::kClosed) return false;
  if (std::exchange(shelves.state, Shelves::State::kOpen) == Shelves::State::kUnused) {
    thread_local const Closer closer;
    shelves.room = kKeptBytes;
  }
  size_t& grade = shelves.next_to_thin;
  for (size_t left = kGradesThinned; left > 0 && shelves.room < size; --left) {
    if (shelves.spares[grade] != nullptr && size_of(grade) != size) {
      ::operator delete(shelves.pop(grade));
    } else if (++grade == kGrades) {
      grade = 0;
    }
  }
  return shelves.room >= size;
}

}  // namespace

void* take(size_t size) {
  ++shelves.counts.taken;
  const size_t grade = grade_of(size);
  if (grade < kGrades && shelves.spares[grade] != nullptr) return shelves.pop(grade);
  ++shelves.counts.from_heap;
  return ::operator new(grade < kGrades ? size_of(grade) : size);
}

void give(void* memory, size_t size) {
  const size_t grade = grade_of(size);
  if (grade >= kGrades || (shelves.room < size_of(grade) && !make_room(size_of(grade)))) {
    return ::operator delete(memory);
  }
  shelves.room -= size_of(grade);
  shelves.spares[grade] = new (memory) Spare{shelves.spares[grade]};
}

Counts counts() { return shelves.counts; }

}  // namespace millpond::spares
