// Numbers one disk's writes, gets each onto enough logs, and holds the disk's read lease. Owned by
// the host's thread.
//
// A record is acknowledged when `copies` members of the present epoch hold it and every earlier
// record is acknowledged. Once numbered, it is sent again and again until then, or until stop().
#pragma once

#include <deque>
#include <functional>

#include "host/appender/links.h"
#include "protocol/log/run.h"

namespace millpond::appender {

// It closes the client's connection, and the client sends the write again.
inline Error changed_in_memory() {
  return {Code::kUndecided, "a write has changed in this machine's memory"};
}

class Appender : private LeaseHolder {
 public:
  struct Events {
    // In order, before any writer hears of it.
    std::function<void(log::Record, Holders)> acknowledged;
    std::function<void()> fenced;
    // A record has changed in memory, and will never be acknowledged. A takeover finds its copies.
    std::function<void(Error)> spoiled;
    std::function<void()> destage_wanted;
  };

  // The next record gets the number after `acknowledged`.
  Appender(Links& links, DiskId disk, const pb::Epoch& epoch, Seq acknowledged, Events events);
  ~Appender() override;

  // From now on its records take turns with other disks' in the loop's fair queue.
  void share_by(const admission::Weights& weights) { flow_.emplace(links_.write_queue(), weights); }

  Seq acknowledged() const { return acknowledged_; }
  Seq numbered() const { return acknowledged_ + pending_.size(); }
  Seq& inherited_or_destaged() { return inherited_or_destaged_; }
  const pb::Epoch& epoch() const { return epoch_; }

  // Whether the epoch should be replaced. Links::log_set_changed() is notified when it should.
  bool wants_new_epoch() const;
  // From now on only the replies of `epoch` count, and what is unacknowledged is sent again in it.
  void use_epoch(const pb::Epoch& epoch);

  // The most unacknowledged bytes that the epoch's logs want of a disk.
  uint64_t window() const;
  // Whether the unacknowledged records are within the bounds that keep a takeover and the queues
  // short, and would be after `ahead`.
  bool has_room(std::span<const log::Record> ahead = {}) const;
  // Whether enough logs have promised room for a record with so much data. If not, they are asked,
  // and Links::room_promised() is notified of their answers.
  bool find_log_room(uint64_t data_bytes);
  // Takes the kind, the range, `recovery`, the data and its checksum from `record`, and returns its
  // number.
  Seq append(log::Record record);
  // The same for each record, with one message to each log if that can be.
  void append(log::Run run);

  // These throw kFenced once stopped.
  Task<> wait_for(Seq seq);
  Task<> wait_for_lease(uint64_t least_renewal);
  Task<> wait_for_lease() { return wait_for_lease(ask_to_confirm()); }
  bool has_lease() const { return !stopped_ && links_.env().now() < lease_.until; }
  // Gives the renewal that must be granted before a read that has just come is answered.
  uint64_t ask_to_confirm();
  bool is_granted(uint64_t renewal) const final { return lease_.renewal >= renewal; }

  bool is_running() const { return !stopped_; }
  // Gives up the unacknowledged records and the lease, for good.
  void stop();

 private:
  struct Member {
    std::shared_ptr<NodeLink> link;
    BootId boot;
    Lease lease;

    bool may_be_same_boot() const { return link->boot().empty() || link->boot() == boot; }
    bool reachable() const { return link->connected() && may_be_same_boot(); }
  };

  struct Pending {
    log::Record record;
    MemberSet sent;  // and not refused
    MemberSet durable;
    MemberSet first_choices;
    bool is_fresh = false;  // nothing has waited since it was checked
    bool is_held = false;   // it has yet to get a place in the fair queue
    bool is_light = false;
    bool passes_queue = false;  // so its time says nothing of the queue
    bool was_judged = false;
    Time appended_at;
    Time sent_at;  // in this epoch
    Time hedge_at;
    Duration first_copy_took;
    admission::FairQueue::Place place;
    Condition done;
  };

  uint32_t term() const override { return log::term_of(epoch_.id()); }
  bool uses(const NodeLink& link) const override { return index_of(link) < members_.size(); }
  Logs logs() const override;
  std::optional<pb::Mark> mark() const override;
  uint64_t on_the_way_to(const NodeLink& link) const override;
  void on_lease(const NodeLink& link, Lease lease) override;
  void on_fenced() override;
  void on_ack(NodeLink& link, const log::Ack& ack, Time now) override;
  void on_reconnect(const NodeLink& link) override;
  void on_destage_wanted() override { events_.destage_wanted(); }
  void on_destaged(Seq through) override {
    inherited_or_destaged_ = std::max(inherited_or_destaged_, through);
  }

  size_t index_of(const NodeLink& link) const;
  void update_lease();
  void begin_appending();
  Pending& number(log::Record record, Time now);
  void prepare(Pending& pending, Time now);
  void launch(Pending& pending);
  bool must_hold() const { return held_ > 0 || (flow_ && !flow_->is_free()); }
  Task<> launch_held();
  MemberSet choose(MemberSet sent, size_t wanted, Time now) const;
  bool is_sound(Pending& pending);
  void send_until(Pending& pending, size_t wanted);
  void note_front_refused();
  void advance();
  void judge(Pending& pending);
  bool awaits_a_silent_log(const Pending& pending, Time now) const;
  bool is_worth_a_hedge(const Pending& pending, Time now) const;
  Task<> keep_hedging();
  void check_running() const;

  Links& links_;
  const DiskId disk_;
  const size_t copies_;
  Events events_;
  pb::Epoch epoch_;
  std::vector<Member> members_;

  Seq inherited_or_destaged_;  // the records up to here were inherited, or have been destaged
  Seq acknowledged_;
  std::deque<Pending> pending_;  // numbered from acknowledged_ + 1
  uint64_t pending_bytes_ = 0;
  size_t held_ = 0;  // the last of those
  std::optional<admission::FairQueue::Flow> flow_;
  WriteRate write_rate_;
  Condition busy_or_idle_;
  Time front_refused_since_ = kNever;
  bool wedged_ = false;
  bool spoiled_ = false;

  Lease lease_;
  Condition leased_;
  bool stopped_ = false;

  TaskGroup tasks_;
};

}  // namespace millpond::appender
