#include "tools/offsite/job_queue.h"

#include <ranges>

namespace millpond::offsite {

JobQueue::Rank JobQueue::rank_of(const Job& job) {
  const pb::BackupJob& record = job.record;
  return {!record.trouble().empty(), !record.schedule().empty(), record.created(), job.first_seen,
          record.layer()};
}

void JobQueue::put(const pb::BackupJob& record, Revision revision) {
  Job& job = jobs_.try_emplace(record.layer(), Job{record, revision, env_->now()}).first->second;
  order_.erase(rank_of(job));
  // It has moved on, or an operator has asked for it again.
  if (record.trouble().empty() && !job.record.trouble().empty()) {
    job.not_before = {};
    job.failures = 0;
    job.asked = env_->now();
  }
  job.record = record;
  order_.insert(rank_of(job));
}

void JobQueue::add(const pb::BackupJob& record) {
  if (!jobs_.contains(record.layer())) put(record, 0);
}

void JobQueue::erase(LayerId layer) {
  if (const auto gone = jobs_.extract(layer)) order_.erase(rank_of(gone.mapped()));
}

Task<> JobQueue::refresh(meta::Client meta) {
  const std::string prefix = meta::backup_jobs().text;
  std::set<LayerId> unseen;
  for (const auto& [layer, job] : jobs_) unseen.insert(unseen.end(), layer);
  const auto take = [&](const pb::Entry& entry) {
    const LayerId layer = std::strtoull(entry.key().c_str() + prefix.size(), nullptr, 16);
    if (entry.revision() == 0) return erase(layer);
    pb::BackupJob record;
    meta::decode_value(entry, record);
    put(record, entry.revision());
    unseen.erase(layer);
  };
  // A short listing is cheaper than asking every manager what has changed.
  if (jobs_.size() < 100) read_at_ = {};
  meta::Reader reader(meta);
  if (!co_await reader.follow(prefix, read_at_, [] {}, take)) co_return;
  for (const LayerId layer : unseen) erase(layer);
}

void JobQueue::visit_due(Time now, const std::function<bool(Job&)>& visit) {
  for (const Rank& rank : order_) {
    Job& job = jobs_.at(std::get<4>(rank));
    if (now >= job.not_before && !jobs_.contains(job.awaited_image) && !visit(job)) return;
  }
}

pb::BackupTrouble JobQueue::trouble() const {
  pb::BackupTrouble trouble;
  for (const Rank& rank : order_ | std::views::reverse) {
    if (!std::get<0>(rank)) break;
    *trouble.mutable_first() = jobs_.at(std::get<4>(rank)).record;
    trouble.set_jobs(trouble.jobs() + 1);
  }
  return trouble;
}

}  // namespace millpond::offsite
