// Each disk's history. Hosts count, every manager asks them and keeps its own copy, and a question
// is answered from all the managers' copies together. See docs/dev/formats/disk-history.md.
#pragma once

#include <algorithm>
#include <array>
#include <bit>

#include "protocol/control/load.pb.h"
#include "runtime/base/checksum.h"
#include "runtime/base/units.h"
#include "runtime/rpc/method.h"

namespace millpond::control {

// A host's present period, and the one before.
inline constexpr rpc::Method<pb::LoadPoll, pb::LoadBatches> kLoadBatches{0x0541, rpc::kToHosts};
// One manager's rows of a disk.
inline constexpr rpc::Method<pb::LoadRowsQuery, pb::LoadRows> kLoadRows{0x06d0};
// For admin::Client.
inline constexpr rpc::Method<pb::DiskHistoryQuery, pb::DiskHistory> kDiskHistory{0x06d1};

inline constexpr int64_t kPeriodSeconds = 300;

// Some node, of which no more was found out.
inline constexpr std::string_view kNodeCause = "node";
// The queues of docs/monitoring.md. Their places are stored: only add to the end.
inline constexpr auto kCauses = std::to_array<std::string_view>(
    {"", "busy thread", "no CPU", "drive read", "drive write", "pool", "network", "lease", "limit",
     "pace", "credits", "room", "backlog", "image fetch", "short waits", "no answer", "metadata",
     kNodeCause});

// A time in one byte, with eight grades to each doubling of microseconds.
constexpr uint8_t grade_of(Duration time) {
  const auto us = static_cast<uint32_t>(std::clamp<int64_t>(time / 1us, 0, UINT32_MAX));
  const int shift = std::max(0, static_cast<int>(std::bit_width(us)) - 4);
  return static_cast<uint8_t>((shift << 3) + (us >> shift));
}
inline constexpr size_t kGrades = grade_of(Duration::max()) + 1;
constexpr uint64_t top_us_of(uint8_t grade) {
  const int shift = std::max(grade >> 3, 1) - 1;
  return static_cast<uint64_t>(grade - (shift << 3) + 1) << shift;
}

// What stands for a machine's name in a row.
inline uint32_t machine_tag(std::string_view name) { return checksum(bytes_in(name)); }

// One disk on one of a host's loops, in one period.
struct LoadRow {
  uint32_t sum() const { return checksum(bytes_of(*this).first(offsetof(LoadRow, check))); }

  uint64_t disk = 0;
  uint32_t start = 0;
  uint32_t source = 0;  // of rows that agree so far, the one with the most requests is the last
  uint32_t host = 0;
  uint32_t machine = 0;                // that had the cause
  std::array<uint32_t, 2> requests{};  // these three are of reads, and of writes
  std::array<uint32_t, 2> kib{};
  std::array<uint8_t, 2> p99{};
  uint8_t slowest = 0;
  uint8_t cause = 0;
  uint32_t check = 0;
};
static_assert(sizeof(LoadRow) == 48);

inline void append(std::string& rows, const LoadRow& row) {
  rows.append(reinterpret_cast<const char*>(&row), sizeof row);
}

}  // namespace millpond::control
