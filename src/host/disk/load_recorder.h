// Counts each disk's requests for its history, a period at a time. It has no task, and nothing for
// a disk that has had no request in two periods. Owned by the host's thread.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>

#include "protocol/control/load.h"
#include "runtime/base/ids.h"
#include "runtime/io/env.h"

namespace millpond::disk {

class LoadRecorder {
 public:
  explicit LoadRecorder(const Env& env) : env_(env) {}

  // True if blame() is to be told what this request waited for. It then stands for all the disk's
  // slow time since the last such, which is at least an eighth of that before. So each period has
  // few of them, and a request's chance to be one goes with its length.
  bool count(DiskId disk, bool write, uint64_t bytes, Duration took, bool slow, Time now);
  // An empty `machine` is this host.
  void blame(DiskId disk, bool write, std::string_view cause, std::string_view machine);
  // What a node has said of some wait for it. That stands in for kNodeCause in this period.
  void note_finding(std::string_view machine, bool write, std::string_view cause, Duration time);

  pb::LoadBatches batches(std::string_view host, SessionId session);

 private:
  using ByCause = std::array<Duration, control::kCauses.size()>;
  struct Blame {
    uint8_t cause;
    bool write;
    uint32_t machine;
    Duration time;
  };
  struct Tally {
    std::array<uint64_t, 2> requests{};
    std::array<uint64_t, 2> bytes{};
    Duration blamed{};
    Duration unblamed{};
    uint8_t slowest = 0;
    std::vector<Blame> blames;
    std::array<std::array<uint32_t, control::kGrades>, 2> grades{};
  };
  struct Period {
    uint8_t cause_of(const Blame& blame) const;
    control::LoadRow row_of(const Tally& tally) const;

    int64_t start = 0;
    Time opened;
    Time ends = Time::min();
    absl::node_hash_map<DiskId, Tally> disks;
    absl::flat_hash_map<std::pair<uint32_t, bool>, ByCause> findings;
  };

  void turn_over(Time now);

  const Env& env_;
  Period present_;
  Period last_;
};

}  // namespace millpond::disk
