// One attached disk, for one ownership. Owned by the host's thread.
//
// Reads and writes may be cancelled. Every other call commits, and must be left to finish unless
// the Disk is destroyed. Once the ownership has ended, every call throws.
#pragma once

#include "host/appender/appender.h"
#include "host/disk/arrival.h"
#include "host/disk/destager.h"
#include "host/disk/epochs.h"
#include "host/disk/reading.h"
#include "host/disk/shared_cut.h"
#include "host/disk/snapshot_reader.h"
#include "host/disk/takeover.h"
#include "host/disk/takeover_times.h"
#include "host/disk/transit.h"
#include "protocol/meta/withdrawal.h"
#include "storage/admission/admission_gate.h"
#include "storage/cleaner/cleaner.pb.h"

namespace millpond::disk {

class Disk {
 public:
  Disk(Context& context, Claim claim, std::optional<Tail> tail = std::nullopt);
  // One from another loop. It is open.
  Disk(Context& context, Transit transit, const Expected& expected);

  // Recovers the log and loads the chain. Nothing else may be called before it returns.
  Task<> open(bool accept_loss, meta::Era era, TakeoverTimes::Stopwatch& stopwatch, Pause pause);

  // The last record of its history, while its takeover pauses.
  Seq recovered_through() const { return tail_.last(); }
  // Until then, opening it has accepted no loss.
  bool has_recovered() const { return has_recovered_; }
  const pb::Disk& record() const { return ownership_.record(); }
  Revision revision() const { return ownership_.revision(); }
  bool has_lease() const { return appender_->has_lease(); }
  // Ends once a read that came now could be answered. A lease alone shows nothing.
  Task<> confirm() { return appender_->wait_for_lease(); }
  // Its tail belongs to snapshots that a rollback has left behind, and the ownership ends once they
  // are destaged. Until then it must serve requests only by the next five calls.
  bool is_on_detour() const { return detour_ != 0; }
  // Gives the disk's contents, but for its trims since. Each use of them must be admitted. Gives
  // null if they are partly in the tail: `read` and `allocation` then serve them, until they are
  // destaged and the ownership ends.
  Task<std::unique_ptr<SnapshotReader>> open_past_detour();
  Task<> admit_past_detour(uint64_t length, admission::Position position);
  Pieces trimmed_past_detour(uint64_t offset, uint64_t length) const {
    return tail_.find(offset, length);
  }
  // For a write. It always throws: kNoSpace, or why the ownership has ended.
  Task<> refuse_on_detour();
  bool has_ended() const { return ownership_.has_ended(); }
  pb::DiskFigures figures() const { return meter_.figures(); }
  void set_terms(admission::TenantTerms terms) {
    admission_gate_.set_tenant(packing::customer_of(record().tenant()), terms);
  }
  Task<Error> ended() { return ownership_.ended(); }

  // `position` is for a piece of a longer request.
  Task<Rope> read(uint64_t offset, uint64_t length, admission::Position position = {});
  Task<std::vector<nbd::Run>> allocation(uint64_t offset, uint64_t length);
  // It takes its checksums when it is called, however long the task then waits to begin.
  Task<> write(uint64_t offset, const Bytes& data, admission::Position position = {}) {
    return carry_out(Arrival(offset, data), position);
  }
  Task<> zero(uint64_t offset, uint64_t length);
  // What a cancelled write has had numbered still takes effect: by the time of
  // wait_for(numbered()).
  Seq numbered() const { return appender_->numbered(); }
  Task<> wait_for(Seq seq) { return appender_->wait_for(seq); }

  // Throws kStale if it cannot fix the cut before `cut_by`, or `era` is over, and kExists if
  // `layer` is set and is no longer the writable one.
  Task<> snapshot(std::string name, uint64_t intent, bool temporary, meta::Era era, Time cut_by,
                  LayerId layer, LayerId next_id);
  Task<> share_cut(SharedCut cut);
  // Throws kStale unless the order is for the layer that is filling.
  Task<pb::Cleaned> clean(pb::Cleaning order);
  // Picks up the cleaner's changes to frozen layers.
  Task<> catch_up(const std::map<LayerId, Revision>& layers) { return stack_.catch_up(layers); }
  // Picks up an operator's changes to the record, or learns of a takeover.
  Task<> refresh();
  // Commits a change to the record alone. Throws kStale if `era` is over.
  Task<> amend(std::function<void(pb::Disk&)> change, meta::Era era = std::nullopt);
  // As amend, but commits nothing if the record in memory is right already.
  Task<> update(std::function<void(pb::Disk&)> change, meta::Era era = std::nullopt);
  // Destages everything and gives up ownership. From now on writes that have no number yet are
  // refused, and the caller must start no read: another host may be writing before this returns.
  // If `era` is over by then, or the request withdrawn, it throws kStale and the disk serves on.
  // So it does, with kNoSpace, if destage keeps failing. If it is `for_host`, a slow destage is
  // enough for that: the other host then takes the disk over, with its tail.
  Task<> detach(meta::Era era = std::nullopt, meta::Withdrawals withdrawals = std::nullopt,
                bool for_host = false);
  // Destages the pointers that are in its log or on their way there. Throws kBusy if that is slow.
  Task<> map_pointers();
  // Gives cuts a moment to be destaged.
  Task<> await_cuts(Time deadline);
  // Has all destaged that a detach would wait for, and tells whether that is done.
  Task<bool> settle();
  // Stops serving, and records where its log ends, so that a takeover needs no log to prove that.
  // The metadata goes on naming this host.
  Task<> end_epochs();
  // Stops serving, and commits nothing more. The metadata goes on naming this host.
  void abandon() {
    ownership_.end(Error(Code::kStale, "disk {} has been set aside", record().name()));
  }

  // The steps of a move to another loop. The last two need the Quiescence, and no request in
  // flight.
  bool may_move() const;
  const pb::Layer& filling() const { return stack_.filling().record; }
  Task<Quiescence> keep_still();
  bool is_ready_to_move(const pb::Layer& expected) const;
  Transit pack();

 private:
  friend class WriteQueue;
  // Held by a write from when it takes its key until it has its numbers.
  using KeyUse = std::shared_ptr<const void>;

  KeyUse use_key() const { return ownership_.uses_second_key() ? nullptr : first_key_use_; }
  // Whether a write may join a run.
  bool suits_a_run(uint64_t length) const;
  // Takes room for all these writes, which must then be numbered at once. It takes none, and gives
  // false, if append() would wait or throw for any of them.
  bool try_admit(std::span<const log::Record> run);
  Task<> obtain_key();
  Task<> await_key(packing::KeyName name);
  Task<> change_to_second_key();
  packing::Effort effort() const;
  // False if it is a job for the next.
  bool try_pack(Arrival& write) const;
  Task<> pack_on_workers(Arrival& write);
  void begin_serving();
  Task<> carry_out(Arrival write, admission::Position position);
  Task<Seq> append(log::Record record, Meter::Request& request, admission::Position position = {},
                   admission::Need need = admission::Need::kData);
  Task<> zero_sparingly(Piece range, Meter::Request& request);
  Task<> append_zeroing(Piece range, Meter::Request& request, admission::Position position,
                        admission::Need need);
  Task<Seq> append_straight(const Arrival& write, Meter::Request& request,
                            admission::Position position);
  bool is_within_bounds(log::Kind kind) const;
  // A record that has its number cannot be refused, so a write gets one only if logs have room.
  bool can_number(const log::RecordHeader& header);
  // For a write whose client has left.
  bool can_number_unawaited() const;
  Task<> await_number(Meter::Request& request, log::RecordHeader header);
  Task<> fail_after_numbered(Task<> step);
  bool is_drained() const;
  void check_staying(uint64_t bytes_numbered) const;
  Task<> amend(const Ownership::Lock& lock, std::function<void(pb::Disk&)> change, meta::Era era);
  // Of a map that was written while destage was excluded. Throws kStale if `prepared` fails.
  Task<> commit_filling(pb::Layer layer, pool::Writer& writer, meta::Transaction& prepared);
  Task<> store_boot_list(map::BootList list);
  Task<Ownership::Lock> lock_for_cut();
  Task<Seq> pause_writes(const SharedCut& cut);
  Task<> resolve_shared_cut(const Ownership::Lock& lock);
  const pb::Cut* cut_of(LayerId layer) const;
  void on_destaged();
  void on_acknowledged(log::Record record, appender::Holders holders);
  void on_end();

  friend class ReadQueue;

  Context& context_;
  const bool needs_recovery_;
  bool has_recovered_ = false;
  std::optional<meta::Reader> claimed_;  // until it is open
  bool leaving_ = false;
  Time found_slow_to_leave_ = Time::min();
  bool paused_ = false;
  const KeyUse first_key_use_ = std::make_shared<char>();
  admission::AdmissionGate admission_gate_;
  Ownership ownership_;
  Meter meter_;
  Stack stack_;
  const LayerId detour_ = stack_.detour();
  LayerId shown_cut_ = 0;  // the last layer before the detour that reads see, if it is in the tail
  Tail tail_;
  Straight straight_;
  Destager destager_;
  Boots boots_{context_, ownership_, stack_, std::bind_front(&Disk::store_boot_list, this)};
  Reading reading_;
  std::optional<appender::Appender> appender_;
  std::optional<Epochs> epochs_;
  Condition
      progress_;  // a record was acknowledged, a batch destaged, or a pause or the ownership ended
  TaskGroup tasks_;
};

}  // namespace millpond::disk
