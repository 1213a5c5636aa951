// A manager's copy of the backup jobs, in the order in which they are to run.
#pragma once

#include <map>
#include <set>

#include "protocol/admin/backups.h"

namespace millpond::offsite {

class JobQueue {
 public:
  struct Job {
    pb::BackupJob record;
    Revision first_seen = 0;
    Time asked{};               // when it was first seen, or had its last attempt
    LayerId awaited_image = 0;  // it is not due while that has a job
    Time not_before{};
    int failures = 0;
    std::string failed_on{};  // a host
  };

  explicit JobQueue(const Env& env) : env_(&env) {}

  Task<> refresh(meta::Client meta);
  // These two are for a change that the caller has just committed.
  void add(const pb::BackupJob& record);
  void erase(LayerId layer);

  bool empty() const { return jobs_.empty(); }
  // It lasts until the caller next suspends.
  Job* find(LayerId layer) { return jobs_.contains(layer) ? &jobs_.at(layer) : nullptr; }
  // Until `visit` returns false: commands' before schedules', and those that have failed last.
  void visit_due(Time now, const std::function<bool(Job&)>& visit);
  pb::BackupTrouble trouble() const;

 private:
  using Rank = std::tuple<bool, bool, int64_t, Revision, LayerId>;
  static Rank rank_of(const Job& job);
  void put(const pb::BackupJob& record, Revision revision);

  const Env* env_;
  meta::Bookmark read_at_;
  std::map<LayerId, Job> jobs_;
  std::set<Rank> order_;
};

}  // namespace millpond::offsite
