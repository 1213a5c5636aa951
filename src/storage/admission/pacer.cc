#include "storage/admission/pacer.h"

#include <algorithm>

#include "runtime/base/probe.h"

namespace millpond::admission {
namespace {

constexpr double kBehindFrom = 0.2;
constexpr double kTargetFill = 0.45;
constexpr double kMemory = 0.8;  // for each batch

}  // namespace

void Pacer::note_destaged(Seq destaged, double tail_fill) {
  const Time now = env_.now();
  const auto records = static_cast<double>(destaged - std::exchange(destaged_, destaged));
  const Time began = std::exchange(behind_since_, tail_fill < kBehindFrom ? kNever : now);
  if (began == kNever || behind_since_ == kNever) {
    records_ = seconds_ = 0;
    lift();
    return;
  }
  records_ = records_ * kMemory + records;
  seconds_ = seconds_ * kMemory + std::chrono::duration<double>(now - began).count();
  if (records_ == 0 || seconds_ == 0) return;
  probe("admission.paced");
  const double speed = records_ / seconds_ * (1 + kTargetFill - std::min(tail_fill, 1.0));
  limiter_.set_limits(static_cast<uint64_t>(speed) + 1, 0);
}

}  // namespace millpond::admission
