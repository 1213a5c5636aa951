// When the pool's next write may start. For one thread.
//
// Segments come in lumps, and a lump that is written at once holds up every batch of the log behind
// it. So while the log is taking small records, the pool writes at its average speed, and a little
// faster as its backlog grows. Otherwise only the operator's limit applies.
#pragma once

#include "node/pool/pacer.h"
#include "runtime/io/env.h"
#include "storage/admission/flow.h"

namespace millpond::poolstore {

struct Pace {
  uint64_t limit = 0;                       // bytes a second; zero for none
  admission::ByteCount small_records = {};  // as the node's log counts them
};

class Throttle {
 public:
  Throttle(Env& env, Pace pace);

  // These bytes will be passed.
  void expect(uint64_t bytes) { expected_ += bytes; }
  // Settling has set itself this speed, or none.
  void expect_settling(uint64_t bytes_per_second) { settling_ = bytes_per_second; }
  // Gives how long the operator's limit held them back.
  Task<Duration> pass(uint64_t bytes);
  // From the start of one sync to the start of the next, which a guest may be waiting for.
  Duration sync_interval(bool is_awaited);
  bool log_is_busy() { return even_speed() != 0; }

 private:
  // Zero for no limit.
  uint64_t even_speed();

  Env& env_;
  Pace pace_;
  uint64_t expected_ = 0;  // both since the start
  uint64_t passed_ = 0;
  uint64_t settling_ = 0;
  admission::Flow log_flow_;
  admission::Flow pool_flow_;
  Pacer limiter_;
  Pacer smoother_;
};

}  // namespace millpond::poolstore
