// The making of one restore point, on a host's loop for backups.
#pragma once

#include "runtime/io/sync.h"
#include "tools/offsite/access.h"
#include "tools/offsite/backup_order.h"
#include "tools/offsite/snapshot_source.h"

namespace millpond::offsite {

// What a host's backups share.
struct WriterTools {
  // Each holds some 20 MiB.
  static constexpr int kMostThreads = 12;

  SourceTools source;
  BucketClient bucket{source.meta.env};
  // Short work has its own, so that it never waits for hours.
  Semaphore threads_of_short{kMostThreads};
  Semaphore threads_of_long{kMostThreads};
  uint64_t bytes_per_second = 0;  // zero for no limit
  Time next_turn{};
  Semaphore waiting_for_turn{};
};

class PointWriter {
 public:
  // It keeps `report` up to date.
  PointWriter(WriterTools& tools, pb::BackupOrder order, pb::BackupReport& report);

  Task<> run();

 private:
  Task<std::vector<pb::BackupBase>> rank_bases();
  // False if the base's point is not there, or not whole.
  Task<bool> write_on(pb::BackupBase base);
  Task<> prefer_last(pb::RestorePoint& point, std::vector<bucket::Change>& changes);
  Task<PackedRanges> fetch(std::vector<bucket::Range> ranges);
  Task<> await_turn(uint64_t bytes);
  static bucket::Source source_for(const Remote<PointWriter>& remote, const std::stop_token& stop,
                                   std::vector<bucket::Change> changes, int threads);

  WriterTools& tools_;
  Env& env_;
  const pb::BackupOrder order_;
  pb::BackupReport& report_;
  SnapshotSource source_;
  const Remote<PointWriter> remote_;
  const Remote<PointWriter>::Home home_{remote_, env_, *this};
};

}  // namespace millpond::offsite
