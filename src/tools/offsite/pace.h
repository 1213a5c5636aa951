// How fast backups may go: as fast as they can, except in a boot storm. A manager sees one in the
// hosts' heartbeats. journal/backup-jobs.md has the measurements behind the numbers.
#pragma once

#include <deque>
#include <map>

#include "manager/commands/context.h"

namespace millpond::offsite {

class Pace {
 public:
  explicit Pace(const manager::Context& context) : context_(context) {}

  // To be called at least once a second.
  void observe();
  // Both are for the whole cluster. Zero bytes means no limit.
  uint64_t bytes_per_second() const;
  size_t most_jobs(size_t hosts) const;

 private:
  bool is_storm() const { return context_.env().now() < storm_until_; }

  const manager::Context& context_;
  std::map<SessionId, uint64_t> counted_;
  std::deque<std::pair<Time, uint64_t>> recent_boots_;
  Time storm_until_ = Time::min();
};

}  // namespace millpond::offsite
