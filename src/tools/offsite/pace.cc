#include "tools/offsite/pace.h"

namespace millpond::offsite {
namespace {

constexpr size_t kJobsForAHost = 12;
// More would only queue for the one manager's thread, and for the bucket.
constexpr size_t kMostJobs = 256;

// A storm is that many boots for each host within the window, and lasts while they would.
constexpr uint64_t kBootsForAHost = 2;
constexpr Duration kBootWindow = 10s;
constexpr Duration kBootTime = 30s;
constexpr uint64_t kStormBytesForADrive = 4 * kMiB;

}  // namespace

void Pace::observe() {
  const Time now = context_.env().now();
  if (!recent_boots_.empty() && now < recent_boots_.back().first + 100ms) return;
  std::map<SessionId, uint64_t> counted;
  uint64_t boots = 0;
  for (const pb::Host* host : context_.hosts.serving()) {
    const auto* heard = context_.liveness.host(host->session());
    if (heard == nullptr) continue;
    const uint64_t count = counted[host->session()] = heard->report.cache().boots();
    if (const auto before = counted_.find(host->session()); before != counted_.end()) {
      boots += count - std::min(count, before->second);
    }
  }
  counted_ = std::move(counted);
  recent_boots_.emplace_back(now, boots);
  while (recent_boots_.front().first < now - kBootWindow) recent_boots_.pop_front();
  uint64_t recent = 0;
  for (const auto& [when, count] : recent_boots_) recent += count;
  if (boots > 0 && recent >= kBootsForAHost * counted_.size()) storm_until_ = now + kBootTime;
}

uint64_t Pace::bytes_per_second() const {
  return is_storm() ? kStormBytesForADrive * context_.roster.records().nodes.size() : 0;
}

size_t Pace::most_jobs(size_t hosts) const {
  return std::min(kMostJobs, is_storm() ? hosts : hosts * kJobsForAHost);
}

}  // namespace millpond::offsite
