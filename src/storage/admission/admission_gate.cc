#include "storage/admission/admission_gate.h"

#include <absl/cleanup/cleanup.h>

namespace millpond::admission {
namespace {

// The records of a long write are paid for together, up to this much. Paid for one by one, like
// writes that began together would go on finishing together, in waves.
constexpr uint64_t kPaidAtOnce = 4 * log::kMaxRecordBytes;
constexpr Duration kNoWait = 500us;
constexpr Duration kQuietAfter = 1s;

uint64_t room_for(const log::RecordHeader& header) {
  if (header.kind == log::Kind::kPieces) {
    return pool_bytes_for_pieces(header.offset, header.length, header.packed_bytes);
  }
  return pool_bytes_for(header.offset, header.length, header.kind == log::Kind::kZero);
}

uint64_t credits_for_run(std::span<const log::Record> run) {
  uint64_t credits = 0;
  for (const log::Record& record : run) credits += credits_for(record.header.unpacked_bytes());
  return credits;
}

}  // namespace

void AdmissionGate::set_limits(const pb::Limits& limits) {
  limits_ = limits;
  apply_limits();
  account_.set_weight(limits.weight());
}

void AdmissionGate::set_tenant(uint32_t tenant, TenantTerms terms) {
  account_.set_tenant(tenant, terms.weight);
  if (std::exchange(terms_, terms) != terms) apply_limits();
}

void AdmissionGate::apply_limits() {
  const auto lower = [](uint64_t a, uint64_t b) {
    return a == 0 || b == 0 ? a + b : std::min(a, b);
  };
  limiter_.set_limits(lower(limits_.operations_per_second(), terms_.operations_per_second),
                      lower(limits_.bytes_per_second(), terms_.bytes_per_second));
}

void AdmissionGate::close() {
  limiter_.set_limits(0, 0);
  pacer_.lift();
  account_.close();
  redeem(unlogged_);
}

bool AdmissionGate::try_take(uint64_t pool_bytes, Need need) {
  if (!room_.try_take(pool_bytes, need, env_.now() >= quiet_from_)) return false;
  unlogged_ += pool_bytes;
  return true;
}

void AdmissionGate::redeem(uint64_t pool_bytes) {
  CHECK(pool_bytes <= unlogged_);
  unlogged_ -= pool_bytes;
  if (pool_bytes > 0) room_.redeem(pool_bytes);
}

void AdmissionGate::hold_room(const log::RecordHeader& header) {
  try_take(room_for(header), Need::kNone);
}

// A pointer's blocks are in the pool already.
void AdmissionGate::note_logged(const log::RecordHeader& header) {
  if (header.kind != log::Kind::kPointer) redeem(room_for(header));
}

bool AdmissionGate::try_take_room(const log::RecordHeader& header, Need need) {
  if (!try_take(room_for(header), need)) return false;
  account_.note_write(credits_for(header.unpacked_bytes()));
  return true;
}

bool AdmissionGate::try_take_room(std::span<const log::Record> run) {
  uint64_t room = 0;
  for (const log::Record& record : run) room += room_for(record.header);
  if (!try_take(room, Need::kData)) return false;
  account_.note_write(credits_for_run(run));
  return true;
}

Task<> AdmissionGate::admit_read(uint64_t bytes, Position position) {
  const TimedWait wait = timed(Queue::kLimit);
  co_await limiter_.pass(Limiter::kRead, position.before == 0 ? 1 : 0, bytes);
}

Task<> AdmissionGate::pass(log::RecordHeader header, Position position) {
  {
    const TimedWait wait = timed(Queue::kLimit);
    co_await limiter_.pass(Limiter::kWrite, position.before == 0 ? 1 : 0, header.unpacked_bytes());
  }
  const uint64_t bytes = std::min(header.unpacked_bytes() + position.after, kPaidAtOnce);
  co_await pace_and_pay(1, position.before % kPaidAtOnce == 0 ? credits_for(bytes) : 0,
                        header.kind == log::Kind::kZero);
}

Task<> AdmissionGate::pass(std::span<const log::Record> run) {
  return pace_and_pay(run.size(), credits_for_run(run), /*is_zero=*/false);
}

Task<> AdmissionGate::pace_and_pay(uint64_t records, uint64_t credits, bool is_zero) {
  {
    const TimedWait wait = timed(Queue::kPace);
    co_await pacer_.pass(records);
  }
  // Logs that the pool cannot empty grant next to nothing, and it takes trims to make room.
  const auto gives_up = [this, is_zero] {
    return is_zero ? room_.is_closed() || credits_.is_lowest(Credits::kRoom) : room_.refuses();
  };
  if (credits > 0 && !gives_up()) {
    const TimedWait wait =
        timed(credits_.is_lowest(Credits::kRoom) ? Queue::kRoom : Queue::kCredits);
    const Time asked = env_.now();
    co_await account_.spend(credits, gives_up);
    if (env_.now() > asked + kNoWait) quiet_from_ = env_.now() + kQuietAfter;
  }
}

Task<> AdmissionGate::await_room(Need need) {
  const TimedWait wait = timed(Queue::kRoom);
  quiet_from_ = kNever;
  const absl::Cleanup over = [this] { quiet_from_ = env_.now() + kQuietAfter; };
  co_await room_.await_room(need);
}

}  // namespace millpond::admission
