// Moves a disk's tail into its layers, in batches, and decides when.
//
// The order is: every copy durable; commit; switch the view and drop the tail, in one step. The
// commit releases the log. A disk that is behind writes one batch's segments while the batch before
// it waits for its syncs and its commit. Batches commit in order, and none after one that failed.
//
// While the tail does not fit, its trims go into the map ahead of their turn, to make room. They
// stay in the tail, where they hide that from reads, and are applied again in order.
//
// A batch that nobody awaits is committed at leisure, until somebody does.
//
// A batch that waits for nodes which are away gives the host's memory back, so that other disks go
// on. For their sake too, a disk takes no writes while its destage lacks a page of its map: its
// records would stay in the logs that all share.
#pragma once

#include <deque>
#include <functional>
#include <map>

#include "host/disk/batch.h"
#include "host/disk/stack.h"
#include "host/disk/straight.h"
#include "storage/pool/origin.h"
#include "storage/pool/trickle.h"
#include "storage/pool/writer.h"

namespace millpond::disk {

// The tail is as long as a takeover, or the host's memory, can afford: writes must wait.
bool is_full(const Tail& tail, bool metadata_is_away);

class Destager {
 public:
  // `on_progress` runs after each batch, and each try that lacks room.
  Destager(Context& context, Ownership& ownership, Stack& stack, Tail& tail, Straight& straight,
           std::function<void()> on_progress);

  // Runs until the ownership ends.
  Task<> run();

  // Everything acknowledged so far is to be destaged without delay.
  void hurry();
  // Likewise, but only in the room that guests leave on the links, while it `may_yield` and nothing
  // else waits for it.
  void trickle(std::function<bool()> may_yield);
  // Until then, neither its age nor its guest's rest makes the tail due.
  void put_off(Time until) { put_off_until_ = until; }
  // Up to this record, parts of any frozen layer's blocks become patches, as an image's always do.
  void patch_through(Seq seq) { patched_through_ = seq; }
  // No later record has it.
  void retire_first_key(Seq through);
  void on_log_asks();
  void on_record();
  void on_cut() { wake_.notify_all(); }
  bool tail_is_full(log::Kind next) const;
  // How full the tail is, for pacing its guest.
  double backlog() const;
  bool has_work() const { return tail_.size() > 0 || !ownership_.record().cuts().empty(); }

  // Why destage has failed or waited for seconds, if that is for want of room or of a readable
  // block.
  std::optional<Error> obstacle() const;
  // Throws kDamaged once a page of the map has long been lost, and no node that may have it is
  // awaited. Reads there fail by the same rule.
  void check_map() const;
  bool is_failing() const { return failure_.has_value(); }

  // Keeps batches out while somebody else writes segments for the filling layer.
  Task<Semaphore::Permit> exclude();

 private:
  static constexpr size_t kMostFlights = 2;

  // A batch on its way.
  struct Flight {
    Seq after = 0;
    std::optional<Seq> end;  // chosen once it has its memory
    uint32_t floor = 0;      // none of its segments has a lower counter
    Promise<> earlier;       // the commit of everything through `after`
    Promise<> committed;
    map::Extents pointed;  // what its pointers add to the map
    Seq trimmed = 0;  // if it is only trims ahead of their turn, the last record that it looked at
    Time reading_since = kNever;  // while it reads what lies under its partial blocks
    Time mapping_since = kNever;  // while it reads pages of the map
    bool is_probe = false;  // it is small, takes none of the host's memory, and may wait for ever
  };

  struct Built {
    Batch batch;
    pool::Origin origin{};
    std::vector<std::vector<pool::Block>> segments{};
  };

  void want(Seq through);
  bool lacks_room() const;
  bool is_pressing() const;
  bool is_pressing_unasked() const;
  bool is_awaited() const;
  Duration failing_for() const;
  Time due_at() const;
  bool has_batch_to_follow() const;
  Seq batch_end(Seq after, uint64_t most_bytes) const;

  Task<> keep_freeing();
  void sample_map();
  Task<> look_up_sample();
  bool fills_snapshot() const;
  Task<> look_for_needless_cuts();
  Task<> run_flights(bool overlap);
  void launch(TaskGroup& tasks);
  Task<> fly(Flight& flight);
  Task<> destage(Flight& flight);
  Task<Built> build_in_time(Flight& flight, uint64_t share);
  Task<Built> build(Flight& flight, uint64_t share);
  Task<std::vector<TailRecord>> records_of(const Flight& flight) const;
  std::optional<Batch> trims_ahead(Flight& flight);
  Task<> publish(Flight& flight, map::Extents changes, pool::Writer& writer, TaskGroup& holder);
  Task<std::vector<Remains>> read_below(std::span<const uint64_t> blocks);
  Task<std::vector<pool::Address>> write(Built& built, pool::Writer& writer);
  Task<> remember(const Batch& batch, const std::vector<pool::Address>& segments);
  Task<bool> commit(const Flight& flight, const map::LayerMap& map, const pool::Writer& writer,
                    TaskGroup& holder);

  Context& context_;
  Ownership& ownership_;
  Stack& stack_;
  Tail& tail_;
  Straight& straight_;
  std::function<void()> on_progress_;

  Semaphore writing_{kMostFlights};
  pool::Trickle trickle_{context_.env, context_.delays};
  std::deque<Flight> flights_;
  Seq first_key_through_ = std::numeric_limits<Seq>::max();
  Seq patched_through_ = 0;
  Seq wanted_ = 0;
  Seq awaited_ = 0;  // no later than that
  int excluding_ = 0;
  Seq trimmed_ = 0;           // the map has had all trims up to here
  LayerId needless_cut_ = 0;  // no snapshot or clone needs it, or any before it
  Time next_look_at_cuts_;
  // Zero once a batch has been held up by its reads. It then doubles with each that succeeds.
  uint64_t most_share_ = context_.budget.batch;
  bool missed_page_ = false;     // of the map, by the last try or a sample
  std::optional<Piece> sample_;  // a write whose pages of the map are not in memory
  std::optional<Error> failure_;
  std::map<Code, Time> failing_since_;  // each kind of failure since the last success
  Time oldest_due_ = kNever;
  Time put_off_until_ = Time::min();
  Time floor_due_;
  Time oldest_record_;
  Time last_record_;
  Time log_is_short_until_ = Time::min();
  Condition wake_;
  Condition dropped_;  // records have left the tail
};

}  // namespace millpond::disk
