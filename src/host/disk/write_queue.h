// One connection's short writes to a disk, taken a run at a time. Owned by the disk's thread.
//
// A run is the writes that one turn of the loop has brought, or a part of them. It takes the steps
// of a long write, each once: it passes the admission gate, is packed, takes its room and is
// numbered. A strained loop has workers pack, but runs are numbered in the order of their arrival.
// A write that finds no room leaves its run, and waits as a task of its own.
#pragma once

#include <deque>

#include "host/disk/disk.h"

namespace millpond::disk {

class WriteQueue {
 public:
  // The disk must outlive it.
  explicit WriteQueue(Disk& disk) : disk_(disk), tasks_(disk.context_.env) {}

  // As nbd::Export::try_write.
  bool try_add(uint64_t offset, Bytes& data, nbd::Ticket ticket);
  // Packs what workers still have, and numbers all of it that need not wait for room.
  void flush();
  // The client has left. What has arrived is numbered if it need not wait, and otherwise dropped.
  void close();

 private:
  struct Writer {
    nbd::Ticket ticket;
    Meter::Request request;
    uint32_t length = 0;
    Seq seq = 0;
  };
  struct Run {
    const packing::Key key;
    const packing::Effort effort;
    const Disk::KeyUse key_use;
    const Time arrived;
    log::Records plain{};
    absl::InlinedVector<Writer, 2> writers{};
    uint64_t bytes = 0;
    bool is_open = true;      // to more writes
    bool has_passed = false;  // the admission gate
    std::optional<Result<log::Run>> packed{};

    bool is_full() const;
  };

  static Result<log::Run> pack(const log::Records& plain, const packing::Key& key,
                               packing::Effort effort);
  Task<> carry_out(std::shared_ptr<Run> run);
  void number_packed();
  void number(Run& run);
  Task<> finish_alone(log::Record record, Writer writer, Disk::KeyUse key_use);
  Task<> keep_answering();

  Disk& disk_;
  std::deque<std::shared_ptr<Run>> runs_;  // that have yet to be numbered
  std::deque<Writer> numbered_;
  Condition run_numbered_;
  size_t runs_on_workers_ = 0;
  Condition run_closed_;  // or back from a worker
  TaskGroup tasks_;
};

}  // namespace millpond::disk
