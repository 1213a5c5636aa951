#include "admission/turnstile.h"

namespace millpond::admission {

void Turnstile::set_limits(const pb::Limits& limits) {
  limiter_.set_limits(limits.operations_per_second(), limits.bytes_per_second());
  account_.set_weight(limits.weight());
}

void Turnstile::close() {
  limiter_.set_limits(0, 0);
  pacer_.lift();
  account_.close();
}

bool Turnstile::try_admit_write(const log::RecordHeader& header) {
  if (!limiter_.is_free() || !pacer_.is_free() || !account_.is_free()) return false;
  return header.kind == log::Kind::kZero ||
         pool_.try_take(pool_bytes_for(header.offset, header.length, false));
}

Task<> Turnstile::admit_write(log::RecordHeader header, bool starts_request) {
  co_await limiter_.pass(Limiter::kWrite, starts_request ? 1 : 0, header.data_bytes());
  co_await pacer_.pass();
  co_await account_.spend(credits_for(header.data_bytes()));
  // Last, so that the room is used as soon as it is taken.
  if (header.kind == log::Kind::kWrite) {
    co_await pool_.take(pool_bytes_for(header.offset, header.length, false));
  }
}

}  // namespace millpond::admission
