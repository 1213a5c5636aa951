// Moves a disk's tail into its layers, one batch at a time, and decides when.
//
// The order is: every copy durable; commit; switch the view and drop the tail, in one step. The
// commit releases the log.
#pragma once

#include <functional>

#include "disk/batch.h"
#include "disk/stack.h"

namespace millpond::disk {

class Destager {
 public:
  // `on_progress` runs after each batch.
  Destager(Context& context, Tenure& tenure, Stack& stack, Tail& tail,
           std::function<void()> on_progress);

  // Runs until the tenure ends.
  Task<> run();

  // Everything acknowledged so far is to be destaged without delay.
  void hurry();
  void on_record();
  void on_cut() { wake_.notify_all(); }
  // The tail is as long as a takeover, or the host's memory, can afford: writes must wait.
  bool tail_is_full() const { return tail_fill() >= 1 || tail_.has_too_many_records(); }
  double tail_fill() const;
  bool has_work() const { return tail_.size() > 0 || !tenure_.record().cuts().empty(); }

  // Keeps batches out while somebody else writes segments for the filling layer.
  Task<Semaphore::Permit> exclude() { return writing_.acquire(); }

 private:
  bool is_pressing() const;
  Time due_at() const;
  Seq batch_end(uint64_t most_bytes) const;

  Task<> destage();
  Task<Batch> build(Seq end);
  Task<std::vector<pool::Address>> write(const Batch& batch, pool::SegmentSink& sink);
  Task<> remember(const Batch& batch, const std::vector<pool::Address>& segments);
  Task<bool> commit(Seq end, const map::LayerMap& map, const pool::Writer& writer);

  Context& context_;
  Tenure& tenure_;
  Stack& stack_;
  Tail& tail_;
  std::function<void()> on_progress_;

  Semaphore writing_;
  Seq wanted_ = 0;
  Time oldest_due_ = kNever;
  Time last_record_;
  Condition wake_;
};

}  // namespace millpond::disk
