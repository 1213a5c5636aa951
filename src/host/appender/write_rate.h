// Tells a host's light disks from its heavy ones. Owned by the host's thread.
#pragma once

#include <algorithm>
#include <cmath>
#include <utility>

#include "runtime/io/scheduler.h"

namespace millpond::appender {

// About how many bytes one disk has written in the last second.
class WriteRate {
 public:
  double add(Time now, double bytes) {
    return lately_ = lately_ * std::exp(-in_seconds(now - std::exchange(noted_, now))) + bytes;
  }

 private:
  Time noted_;
  double lately_ = 0;
};

class WriteRates {
 public:
  // Whether the disk that writes this record writes under half as much as those that most of the
  // host's bytes come from.
  bool is_light(WriteRate& disk, Time now, uint64_t data_bytes) {
    const auto bytes = static_cast<double>(std::max(data_bytes, kBlockBytes));
    const double own = disk.add(now, bytes);
    usual_ += (own - usual_) * bytes / std::max(all_.add(now, bytes) / 4, bytes);
    return own < usual_ / 2;
  }

 private:
  WriteRate all_;
  double usual_ = 0;
};

}  // namespace millpond::appender
