// A disk's records that are acknowledged and not yet destaged. Their data stays in memory while the
// host has room for it, and must otherwise be read from the log.
#pragma once

#include <deque>
#include <functional>

#include "host/disk/context.h"
#include "host/disk/overlay.h"
#include "runtime/base/checksum.h"

namespace millpond::disk {

struct TailRecord {
  Piece range;
  bool zero = false;
  bool is_packed = false;   // its data is pieces
  uint32_t checksum = 0;    // of its data, as in its header
  uint32_t data_bytes = 0;  // in the log
  log::EpochId epoch = 0;
  appender::MemberSet holders;  // those of the epoch that were sent it
  appender::MemberSet durable;  // those that have acknowledged it
  Bytes data;
  std::shared_ptr<const map::Extents> pointed;  // a pointer has these, and no data

  bool only_in_log() const { return !zero && !pointed && data.empty(); }
  bool is_spoiled() const { return !data.empty() && log::data_checksum_of(data) != checksum; }
  uint64_t block_bytes() const { return zero || pointed ? 0 : round_up(range.length, kBlockBytes); }
};

class Tail {
 public:
  Tail(TailMemory& memory, Seq destaged) : memory_(memory), destaged_(destaged) {}
  Tail(Tail&&) = default;
  ~Tail();

  Seq destaged() const { return destaged_; }
  Seq last() const { return destaged_ + records_.size(); }
  size_t size() const { return records_.size(); }
  uint64_t written_bytes() const { return written_bytes_; }
  uint64_t block_bytes() const { return block_bytes_; }  // each write rounded up to whole blocks
  uint64_t zeroed_bytes() const { return zeroed_bytes_; }
  // The host is short of memory, and this disk holds at least its share.
  bool crowds_memory() const;
  // Data can be left to the log, but not the records' entries: this disk must make no more of them.
  // `spare` raises the whole host's bound.
  bool has_too_many_records(size_t spare = 0) const;

  const TailRecord& at(Seq seq) const { return records_.at(seq - destaged_ - 1); }
  Pieces find(uint64_t offset, uint64_t length) const;
  // Whether `find` has found something lately, or the guest has written too little to tell.
  bool is_read_back() const;

  // The next record in the sequence. A write may come without its data, unlike a pointer. Any
  // member may hold one that a takeover has found, and none is sure to.
  void add(log::Record record,
           appender::Holders holders = {.sent = appender::MemberSet().set(), .durable = {}});
  // Freeing thousands of records at once would hold up the loop. So all but a few become leftovers,
  // which no call sees but which still count as memory. Each record that is added frees one, and
  // usually takes its buffer.
  void drop_through(Seq seq);
  bool has_leftovers() const { return !leftovers_.empty(); }
  void free_some_leftovers();
  // From now on `find` gives what it would if these of its present records were not there.
  void hide(const std::function<bool(Seq)>& is_hidden);
  // Leaves to the log whatever data is spoiled, and says whether any was. Slow.
  bool drop_spoiled_data();

 private:
  struct Leftover {
    Piece range;
    Bytes data;
  };

  void free_leftovers(size_t most);
  void hold(uint64_t bytes);

  TailMemory& memory_;
  Seq destaged_;
  std::deque<TailRecord> records_;
  std::vector<Leftover> leftovers_;
  Overlay overlay_;  // with the leftovers
  uint64_t written_bytes_ = 0;
  uint64_t block_bytes_ = 0;
  uint64_t zeroed_bytes_ = 0;
  uint64_t held_bytes_ = 0;
  mutable Seq read_back_at_ = destaged_;
  // The plain records of a long write share one buffer, and any that is kept keeps all of it. So
  // once one has not fitted, none is kept until the next destage.
  bool leaving_data_ = false;
};

}  // namespace millpond::disk
