// The file under a log or a pool, with a watch on whether it still works. Belongs to one thread.
//
// A drive that hangs gives no error, and an idle one gives no sign at all. So every write and sync
// is timed, and in a second that has none the watch writes a block itself. It also reads one.
#pragma once

#include <functional>
#include <memory>
#include <set>
#include <string>

#include "node/drive/waits.h"
#include "protocol/cluster/cluster.pb.h"
#include "protocol/cluster/echo.pb.h"
#include "runtime/io/env.h"
#include "runtime/io/task_group.h"

namespace millpond::drive {

// The watch writes zeros here. Neither a log nor a pool keeps anything in this block.
inline constexpr uint64_t kTrialBlock = 1;
// Nor in this one, which is for keep_note.
inline constexpr uint64_t kNoteBlock = 2;

class WatchedFile final : public File {
 public:
  // `in_use` gives how many of its bytes hold data, which is more than they take if compressed.
  WatchedFile(
      Env& env, std::unique_ptr<File> file, std::function<uint64_t()> in_use = [] { return 0; })
      : env_(env),
        file_(std::move(file)),
        in_use_(std::move(in_use)),
        writes_(env),
        real_writes_(env),
        reads_(env),
        segments_(env),
        tasks_(env) {}

  // Begins the trials. The file must be known to hold a log or a pool.
  void watch();

  // Writes from that block on, durably, as a trial does: it throws nothing, and may set failure().
  Task<bool> try_write(uint64_t block, Bytes bytes);
  // Likewise, and it waits for room as rewrite() does, but only so long.
  Task<bool> try_rewrite(uint64_t block, Bytes bytes, Duration patience);
  // As try_write(), kNoteBlock.
  Task<bool> keep_note(ByteSpan note);

  // Answers cluster::kTryDrive.
  Task<pb::Echo> try_now(pb::Echo request);

  // Whether it takes a write and can be read to its end, whatever has failed before.
  Task<bool> works_again();

  bool is_stalled() const;
  // Why a trial write failed. It may have taken the error of an earlier write, so from then on
  // every write and sync fails too.
  const std::string& failure() const { return failure_; }
  bool file_system_is_full() const { return file_system_is_full_; }
  // While the file has holes: the bytes that it has, and those that its file system can give it.
  std::optional<uint64_t> confined_to() const { return confined_to_; }
  // For blocks that have been written before. A file system that copies on write needs room even
  // for those, and this waits until it has some.
  Task<> rewrite(uint64_t offset, Bytes bytes, Durability durability);
  bool awaits_room() const { return awaiting_room_ > 0; }
  // For a pool to time whole segments by, with the queue that they wait in.
  Waits& segments() { return segments_; }
  pb::Vitals vitals() const;

  uint64_t size() const override { return file_->size(); }
  Task<Bytes> read(uint64_t offset, size_t size) override { return file_->read(offset, size); }
  Task<> read_into(uint64_t offset, Bytes buffer) override {
    return file_->read_into(offset, std::move(buffer));
  }
  Task<> write(uint64_t offset, Bytes bytes, Durability durability) override {
    return timed(file_->write(offset, std::move(bytes), durability));
  }
  Bytes write_buffer(size_t size) override { return file_->write_buffer(size); }
  Task<> sync() override { return timed(file_->sync()); }
  Task<> discard(uint64_t offset, uint64_t size) override { return file_->discard(offset, size); }
  Task<> allocate(uint64_t offset, uint64_t size) override { return file_->allocate(offset, size); }
  Task<std::optional<Footprint>> footprint() override { return file_->footprint(); }

 private:
  Task<> timed(Task<> operation);
  Task<bool> write_on_trial(uint64_t block, Bytes bytes);
  Task<> keep_trying_writes();
  Task<> keep_trying_reads();
  Task<> keep_time();
  Task<> measure_room();

  Env& env_;
  std::unique_ptr<File> file_;
  std::function<uint64_t()> in_use_;
  Waits writes_;
  // A trial is too small to show that a drive has its speed back. So the writes without the trials
  // can keep the figure as high as it has ever been found, though they cannot raise it.
  Waits real_writes_;
  Duration found_{};
  Waits reads_;
  Waits segments_;
  bool written_ = false;  // by its owner, since the last trial was due
  bool refused_ = false;  // the owner's last write failed, and the owner decides what that means
  uint64_t next_trial_ = 0;
  std::set<uint64_t> trying_;  // the trials that are under way
  Condition tried_;
  uint32_t failed_reads_ = 0;  // in a row
  std::string failure_;
  bool file_system_is_full_ = false;
  std::optional<uint64_t> confined_to_;
  int awaiting_room_ = 0;
  TaskGroup tasks_;
};

}  // namespace millpond::drive
