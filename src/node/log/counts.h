// How a log that has restarted shows that it is no old copy. Belongs to the log's thread.
//
// In each boot a log counts from zero, durably, for as long as hosts use it. They pass its count on
// to their other logs, which store it too. So a copy that is put back has a lower count of that
// boot than the others remember: see host/appender/history.cc.
#pragma once

#include <array>
#include <cstdint>

namespace millpond::logstore {

// Stored as it is, in the log's note. It forgets the boots that rose longest ago.
class Counts {
 public:
  // Zero if none is known. A boot is named by log::short_boot.
  uint64_t of(uint64_t boot) const;
  void raise(uint64_t boot, uint64_t count);

 private:
  struct Count {
    uint64_t boot = 0;
    uint64_t count = 0;
  };

  std::array<Count, 254> counts_{};  // the latest to rise first
};

}  // namespace millpond::logstore
