// One connection's usual reads, with no task of their own: those that nothing holds back, and whose
// blocks the maps in memory locate. Blocks that memory lacks come with those of the turn's other
// reads. A read that does not get them that way goes on in a task, as any other.
#pragma once

#include "host/disk/disk.h"
#include "host/nbd/export.h"

namespace millpond::disk {

class ReadQueue {
 public:
  explicit ReadQueue(Disk& disk);
  ReadQueue(const ReadQueue&) = delete;
  ~ReadQueue() { close(); }

  // False if it has done nothing, and the read is a job for Disk::read.
  bool try_add(uint64_t offset, uint32_t length, nbd::Ticket ticket);
  // Cancels the reads that are not yet answered.
  void close();

 private:
  struct Read;
  using Owned = std::unique_ptr<Read>;

  static Owned take_first(Link& list);
  pool::Favour favour_for(const Read& read, pool::Favour by_cache);
  void on_gathered(Owned read);
  Task<> read_slowly(Owned read, std::optional<pool::Favour> favour);
  void conclude(Owned read);
  Task<> await_grants();

  Disk& disk_;
  // These own their reads.
  Link gathering_;
  Link unconfirmed_;
  size_t gathering_count_ = 0;
  size_t flood_left_ = 0;                // misses that still count as part of one
  uint64_t least_renewal_ = UINT64_MAX;  // of the unconfirmed
  Condition has_unconfirmed_;
  TaskGroup tasks_;
};

}  // namespace millpond::disk
