// A host's link to one node's log, shared by all its disks and owned by the host's thread.
//
// Appends and renewals use separate connections, so that a deep queue of writes cannot cost a
// lease or make the host look silent. While the host is crowded, its light disks get a connection
// of their own too, and so pass that queue.
#pragma once

#include <functional>
#include <optional>
#include <string>

#include "host/appender/lease_holder.h"
#include "host/appender/line.h"
#include "host/appender/log_room.h"
#include "host/appender/window.h"
#include "protocol/cluster/directory.h"
#include "protocol/log/confirmation.h"
#include "runtime/io/standing.h"
#include "runtime/io/task_group.h"
#include "runtime/rpc/network.h"
#include "storage/admission/credits.h"

namespace millpond::appender {

// Throws kUnavailable if the directory does not know the node.
std::string log_address(const cluster::Directory& directory, NodeId node);

// For the mean time of reads that miss the cache: see FairQueue::steer.
inline constexpr Duration kTolerableRead = 7ms;

class NodeLink {
 public:
  struct Shared {
    rpc::Network& network;
    cluster::Directory& directory;
    SessionId session;
    Ticks ticks;
    admission::Credits credits{network.env()};
    LeaseHolders holders;
    LeaseHolders appending;  // those that have records unacknowledged
    admission::FairQueue writes{network.env(), pb::TenantLoad::WRITES};
    admission::FairQueue reads{network.env(), pb::TenantLoad::READS, kTolerableRead};
    Window window{&writes};
    NodeId ailing_spare = 0;  // it gets only hedges, so its grant holds no disk back
    NodeId lossy = 0;         // it is asked last, even before it is left
    uint64_t renewals = 0;    // that have been sent
    Condition news;           // a node has been heard from after a silence, or under a new boot id
    Condition room_promised;
    bool lacks_logs = false;
    bool confirms_reads = true;
    std::function<bool()> reaches_pool = [] { return true; };
    // Since when a segment has waited with none stored; kNever if none waits.
    std::function<Time()> pool_stalled_since = [] { return kNever; };
    std::function<bool()> are_reads_queueing = [] { return false; };
  };

  NodeLink(Shared& shared, NodeId node);
  ~NodeLink();

  NodeId node() const { return node_; }
  // Empty until the node first answers.
  const BootId& boot() const { return boot_; }
  uint32_t log_id() const { return log_id_; }

  // The most unacknowledged bytes that a disk should have in this log.
  uint64_t window() const { return window_; }
  // Of the room that the log has promised. The last two ask for more as that runs short.
  bool has_room(uint64_t data_bytes) const { return room_.has(log::room_for(data_bytes)); }
  void take_room(uint64_t data_bytes);
  void want_room(uint64_t data_bytes);
  // The node has answered lately, and its log works.
  bool alive() const;
  // Too new to tell whether it is alive.
  bool untried() const;
  bool connected() const { return line_.connected(); }
  const Line& line() const { return line_; }
  // It has been late or slow recently, or is silent, or is behind on a jittery network.
  bool lagging(Time now, Duration patience) const;
  bool is_silent(Time now, Duration patience) const;
  // Of the records for which it has lately been a first choice.
  double late_share() const { return late_share_; }
  void note_timeliness(bool is_late, double rival_late_share);
  // Makes it lag for a while: for longer if this keeps happening.
  void mark_late();
  // It has made a copy of a record, whose first copy took `rival`.
  void note_copy(Time now, Duration took, Duration rival);

  // `preamble` is the boot id and the first record's header. Returns whether the records pass the
  // queue of the others, as only a light disk's may.
  bool append(ByteSpan preamble, const Bytes& rest, size_t records, bool is_light);
  void release(const pb::Release& release) { line_.release(release); }
  void renew_now();
  // Has it answered by a renewal of those disks alone, as any release can.
  Task<log::Confirmation> confirm_by_call(log::Confirmation asked);
  // The connection of its renewals, while that is open.
  rpc::Connection* renewing_on() const {
    return renewing_on_ && renewing_on_->is_open() ? renewing_on_.get() : nullptr;
  }
  // Null unless the disk is held in that very term.
  LeaseHolder* holder_of(DiskId disk, uint32_t term) const;

 private:
  Env& env() const { return shared_.network.env(); }
  std::string address() const { return log_address(shared_.directory, node_); }

  Task<> keep_renewing();
  Task<> renew();
  Task<> keep_asking_for_room();
  pb::RenewRequest empty_request() const;
  uint64_t& stranded();
  Task<pb::RenewReply> call(pb::RenewRequest& request);
  void share_queues(const pb::RenewRequest& request, const pb::RenewReply& reply);
  void grant(const pb::RenewRequest& request, const pb::RenewReply& reply, Lease lease);
  Line::Events events(std::function<void()> reconnected);
  void on_ack(const log::Ack& ack, Time now);
  void on_reconnect();

  Shared& shared_;
  const NodeId node_;
  const Time created_;
  const uint64_t id_ = env().random();

  BootId boot_;
  uint32_t log_id_ = 0;
  uint64_t window_ = UINT64_MAX;
  Time heard_ = Time::min();
  bool accepting_ = false;
  bool has_tenants_ = false;
  bool tried_ = false;
  bool renewal_wanted_ = false;
  Condition renewal_due_;
  std::shared_ptr<rpc::Connection> renewing_on_;
  LogRoom room_;
  Condition room_due_;
  Time stall_ = kNever;
  uint64_t stranded_ = 0;  // in that stall of the pool

  double late_share_ = 0;
  Standing standing_{50ms, 10s};

  Line line_;
  std::optional<Line> express_;
  TaskGroup tasks_;
};

}  // namespace millpond::appender
