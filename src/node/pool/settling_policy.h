// When and how fast a pool settles. It only decides, from what it is told.
//
// A log that holds the storm is settled afterwards. If it does not, either the node reads the
// blocks from its log, at random, or hosts send them again. The node does it, unless that proves to
// burden its drive while the links have room. A want of cores is no reason to stop, since sending
// again takes more of them. journal/settling-under-pressure.md has both costs.
#pragma once

#include "node/log/lender.h"
#include "storage/admission/flow.h"

namespace millpond::poolstore {

class SettlingPolicy {
 public:
  enum class Mode : uint8_t {
    kWaiting,     // guests are busy: only what has outlasted any storm
    kQuiet,       // all but the newest, at full speed once no guest writes
    kPressed,     // all, in time for the log to go on lending
    kRetreating,  // slowly, until the log has the room that it needs to do without lending
  };

  struct Progress {
    uint64_t unsettled_bytes = 0;
    uint64_t settled_bytes = 0;  // ever
    // Recent means.
    Duration write_wait{};   // for the pool's drive to take a piece of a segment
    Duration thread_wait{};  // for a call from the pool's thread to the log's, and its answer
  };

  explicit SettlingPolicy(Time now) : intake_(now), filling_(now), updated_at_(now) {}

  // Many times a second, while anything is unsettled or the mode is kPressed.
  void update(Time now, const logstore::Lender::Demand& log, const Progress& pool);

  Mode mode() const { return mode_; }
  // Whether the log needs its room, even if it is quiet.
  bool is_urgent() const { return is_urgent_; }
  // In bytes a second. Zero for no limit.
  uint64_t speed() const { return speed_; }
  // Whether the log can count on having its pins back soon.
  bool keeps_up() const { return (mode_ == Mode::kPressed && is_proven_) || needs_no_proof_; }

 private:
  void follow_cores(Time now, const logstore::Lender::Demand& log, const Progress& pool);
  void follow_progress(Time now, const logstore::Lender::Demand& log, const Progress& pool);
  bool is_quiet(Time now, const logstore::Lender::Demand& log);
  Mode busy_mode(Time now, const logstore::Lender::Demand& log, double filling);

  Mode mode_ = Mode::kWaiting;
  bool is_urgent_ = false;
  uint64_t speed_ = 0;
  admission::Flow intake_;
  admission::Flow filling_;
  uint64_t filled_at_first_ = UINT64_MAX;
  Time updated_at_;
  Time full_since_ = kNever;  // the log has had no headroom
  uint64_t last_stored_ = 0;  // by the log
  Time last_stored_at_{};
  Duration unpressed_wait_{};  // for the log's drive
  uint64_t last_settled_ = 0;
  double asked_ = 0;    // bytes, by the speed, since it was first pressed
  double arrears_ = 0;  // those of them that are not settled
  bool is_behind_ = false;
  Time pressed_since_ = kNever;
  bool is_proven_ = false;  // it has reached its speed, and not fallen behind since
  bool needs_no_proof_ = false;
  Duration thread_wait_{};  // its recent peak
  Time cores_short_at_ = Time::min();
  bool lacks_only_cores_ = false;  // so neither arrears nor waits for credits tell of the drives
  Time spared_until_ = Time::min();
};

}  // namespace millpond::poolstore
