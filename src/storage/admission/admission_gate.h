// All that one disk's requests must pass before they start: the operator's limits, the pace of
// its destage, the logs' credits and the room in the pool. Owned by the host's thread.
//
// Only guests come through here. Takeovers, destage, snapshots and cleaning never wait for it.
#pragma once

#include "protocol/log/record.h"
#include "storage/admission/credits.h"
#include "storage/admission/limiter.h"
#include "storage/admission/pacer.h"
#include "storage/admission/room_ledger.h"

namespace millpond::admission {

// Where a record lies in its request, by the bytes of the request's other records.
struct Position {
  uint64_t before = 0;
  uint64_t after = 0;
};

// As in pb::Tenant.
struct TenantTerms {
  uint32_t weight = 0;
  uint64_t operations_per_second = 0;
  uint64_t bytes_per_second = 0;

  bool operator==(const TenantTerms&) const = default;
};

class AdmissionGate {
 public:
  AdmissionGate(Env& env, Credits& credits, RoomLedger& room, DiskId disk)
      : env_(env), disk_(disk), limiter_(env), pacer_(env), credits_(credits), room_(room) {}
  ~AdmissionGate() { redeem(unlogged_); }

  // Of the disk's own limits and its tenant's, the lower ones hold.
  void set_limits(const pb::Limits& limits);
  void set_tenant(uint32_t tenant, TenantTerms terms);
  const Weights& weights() const { return account_.weights(); }
  void note_destaged(Seq destaged, double tail_fill) { pacer_.note_destaged(destaged, tail_fill); }
  // The disk has stopped: whoever waits for a limit or a credit is let through to find that out.
  void close();

  bool reads_are_free() const { return limiter_.is_free(); }
  Task<> admit_read(uint64_t bytes, Position position = {});

  // Each record of a write passes first, unless writes are free. A request counts as one operation,
  // with its first record.
  bool writes_are_free() const {
    return limiter_.is_free() && pacer_.is_free() && account_.is_free();
  }
  Task<> pass(log::RecordHeader header, Position position);
  // Short writes may pass together, unless there are limits, which must let them through evenly.
  bool takes_runs() const { return limiter_.is_free(); }
  Task<> pass(std::span<const log::Record> run);
  // It then takes its room, in the moment that it is numbered, and holds it until it is logged.
  bool try_take_room(const log::RecordHeader& header, Need need = Need::kData);
  // For all the records of a run, or for none.
  bool try_take_room(std::span<const log::Record> run);
  // Likewise for a record whose room has been pledged, though perhaps not for so long.
  void hold_room(const log::RecordHeader& header);
  void note_logged(const log::RecordHeader& header);
  // May throw kNoSpace.
  Task<> await_room(Need need);

 private:
  void apply_limits();
  bool try_take(uint64_t pool_bytes, Need need);
  void redeem(uint64_t pool_bytes);
  Task<> pace_and_pay(uint64_t records, uint64_t credits, bool is_zero);
  TimedWait timed(Queue queue) { return {env_, {.queue = queue, .disk = disk_}}; }

  Env& env_;
  const DiskId disk_;
  Limiter limiter_;
  Pacer pacer_;
  Credits& credits_;
  Account account_{credits_};
  RoomLedger& room_;
  uint64_t unlogged_ = 0;          // the room of the records that have yet to be acknowledged
  Time quiet_from_ = Time::min();  // a while after it has last waited for credits or room
  pb::Limits limits_;
  TenantTerms terms_;
};

}  // namespace millpond::admission
