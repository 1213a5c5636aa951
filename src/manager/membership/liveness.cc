#include "manager/membership/liveness.h"

#include <absl/hash/hash.h>

#include <algorithm>
#include <vector>

#include "protocol/cluster/methods.h"

namespace millpond::manager {
namespace {

// Two heartbeats in a row were missed.
constexpr Duration kGap = 3 * cluster::kPulseInterval;
constexpr Duration kFaintness = 5s;
constexpr Duration kMemory = 10min;

template <class Table, class Key, class Report>
void note(Table& all, const Key& key, Report report, Time now, Duration gap = kGap) {
  const auto [place, is_new] = all.try_emplace(key);
  Heard<Report>& heard = place->second;
  if (is_new || now - heard.last > gap) heard.since = now;
  heard.last = now;
  heard.report = std::move(report);
}

template <class Table, class Key>
const Table::mapped_type* find_in(const Table& all, const Key& key) {
  const auto found = all.find(key);
  return found == all.end() ? nullptr : &found->second;
}

}  // namespace

bool Liveness::was_paused() const { return clock_.now() - ticked_ > kGap; }

void Liveness::tick() {
  if (was_paused()) started_ = clock_.now();
  ticked_ = clock_.now();
}

uint64_t Liveness::hear(pb::Heartbeat heartbeat, uint64_t number) {
  const Time now = clock_.now();
  uint64_t highest = 0;
  if (heartbeat.has_log()) *heartbeat.add_more_logs() = std::move(*heartbeat.mutable_log());
  for (pb::LogReport& log : *heartbeat.mutable_more_logs()) {
    const LogKey key = absl::HashOf(log.boot());
    for (const pb::Renewal& renewal : log.renewals()) {
      Renewals& known =
          renewals_.try_emplace(renewal.session(), Renewals{.first = now}).first->second;
      const Time renewed = now - renewal.age_ms() * Duration(1ms);
      const auto place = std::ranges::find(known.last, key, &std::pair<LogKey, Time>::first);
      (place == known.last.end() ? known.last.emplace_back() : *place) = {key, renewed};
      known.latest = std::max(known.latest, renewed);
      if (renewal.stranded()) known.stranded = now;
    }
    if (const auto node = nodes_.find(log.node()); node != nodes_.end()) node->second.log = key;
    log.mutable_renewals()->DeleteSubrange(0, log.renewals_size());
    note(logs_, key, std::move(log), now);
    uint64_t& own_highest = logs_.at(key).highest_number;
    own_highest = std::max(own_highest, number);
    highest = std::max(highest, own_highest);
  }
  if (heartbeat.has_pool()) *heartbeat.add_more_pools() = std::move(*heartbeat.mutable_pool());
  for (pb::PoolReport& pool : *heartbeat.mutable_more_pools()) {
    const BootId boot = pool.boot();
    sights_[pool.node()] = pool.sight();
    // One that is not open yet says no more.
    if (boot.empty()) continue;
    last_pool_reports_[pool.node()] = pool;
    note(pools_, boot, std::move(pool), now);
  }
  for (const pb::StoppedDrive& drive : heartbeat.stopped_drives())
    note(stopped_, drive.name(), drive, now);
  if (heartbeat.has_host()) {
    const SessionId session = heartbeat.host().session();
    note(hosts_, session, std::move(*heartbeat.mutable_host()), now, kGap + rest_);
  }
  return highest;
}

void Liveness::set_nodes(std::span<const pb::Node> nodes) {
  std::map<std::string_view, size_t> domains;
  nodes_.clear();
  for (const pb::Node& node : nodes) {
    nodes_[node.id()] = {.domain = domains.try_emplace(node.domain(), domains.size()).first->second,
                         .log = absl::HashOf(node.boot())};
  }
  domains_ = domains.size();
}

void Liveness::forget_others(const std::set<BootId>& boots, const std::set<SessionId>& sessions) {
  const Time horizon = clock_.now() - kMemory;
  const auto old_boot = [&](const auto& each) {
    return each.second.last < horizon && !boots.contains(each.second.report.boot());
  };
  std::erase_if(stopped_, [&](const auto& each) { return each.second.last < horizon; });
  absl::erase_if(logs_, old_boot);
  absl::erase_if(pools_, old_boot);
  std::erase_if(last_pool_reports_,
                [&](const auto& each) { return !pools_.contains(each.second.boot()); });
  absl::erase_if(hosts_, [&](const auto& each) {
    return each.second.last < horizon && !sessions.contains(each.first);
  });
  for (auto& [session, renewals] : renewals_) {
    const auto old =
        std::ranges::remove_if(renewals.last, [&](auto& each) { return each.second < horizon; });
    renewals.last.erase(old.begin(), old.end());
  }
  absl::erase_if(renewals_, [](const auto& each) { return each.second.last.empty(); });
}

const Heard<pb::LogReport>* Liveness::log(const BootId& boot) const {
  return find_in(logs_, absl::HashOf(boot));
}

const Heard<pb::PoolReport>* Liveness::pool(const BootId& boot) const {
  return find_in(pools_, boot);
}

const Heard<pb::HostReport>* Liveness::host(SessionId session) const {
  return find_in(hosts_, session);
}

std::map<std::string, pb::StoppedDrive> Liveness::stopped_drives() const {
  std::map<std::string, pb::StoppedDrive> drives;
  for (const auto& [name, heard] : stopped_) {
    if (fresh(&heard)) drives[name] = heard.report;
  }
  return drives;
}

bool Liveness::node_up(const BootId& boot) const {
  return fresh(log(boot)) && log(boot)->report.failure().empty() && fresh(pool(boot)) &&
         pool(boot)->report.failure().empty();
}

bool Liveness::host_up(SessionId session) const {
  const Heard<pb::HostReport>* heard = host(session);
  const Time horizon = clock_.now() - kSilence;
  return heard != nullptr && heard->last > horizon - rest_ && host_seen_since(session, horizon);
}

bool Liveness::host_seen_since(SessionId session, Time time) const {
  const Heard<pb::HostReport>* heard = host(session);
  if (heard == nullptr || heard->last > time) return heard != nullptr;
  const Renewals* renewals = find_in(renewals_, session);
  return rest_ != 0s && renewals != nullptr && renewals->latest > time;
}

bool Liveness::is_restarting(const pb::Host& host) const {
  return std::ranges::any_of(hosts_, [&](const auto& each) {
    const auto& [session, heard] = each;
    return session != host.session() && clock_.now() - heard.since < kSilence &&
           heard.report.name() == host.name();
  });
}

const Heard<pb::LogReport>* Liveness::reporter(LogKey log) const {
  const Heard<pb::LogReport>* heard = find_in(logs_, log);
  const bool reports = heard != nullptr && clock_.now() - heard->last <= kGap;
  return reports && nodes_.contains(heard->report.node()) ? heard : nullptr;
}

Duration Liveness::reported_for(size_t count) const {
  if (count == 0 || domains_ < count) return 0s;
  std::vector<Duration> runs(domains_);
  for (const auto& [id, node] : nodes_) {
    const Heard<pb::LogReport>* log = reporter(node.log);
    if (log != nullptr) runs[node.domain] = std::max(runs[node.domain], log->last - log->since);
  }
  std::ranges::nth_element(runs, runs.begin() + static_cast<ptrdiff_t>(count - 1), std::greater());
  return runs[count - 1];
}

Liveness::Domains Liveness::unheard_domains() const {
  Domains domains;
  for (const auto& [id, node] : nodes_) {
    if (reporter(node.log) == nullptr) domains.insert(node.domain);
  }
  return domains;
}

Liveness::Testimony Liveness::testimony_on(const Renewals& renewals) const {
  Testimony testimony;
  Time attested = Time::min();  // the latest report of a steady node that has known the host
  bool reports_due = false;     // from a node that may have heard it since
  for (const auto& [key, renewed] : renewals.last) {
    const Heard<pb::LogReport>* heard = find_in(logs_, key);
    const Reporter* node = heard == nullptr ? nullptr : find_in(nodes_, heard->report.node());
    if (node != nullptr && clock_.now() - renewed < kFaintness) {
      testimony.hearers.insert(node->domain);
    }
    if (reporter(key) == nullptr) {
      if (node != nullptr && node->log == key && heard->last - renewed < kSilence &&
          renewals.latest - renewed < kFaintness) {
        testimony.unheard.insert(node->domain);
      }
      continue;
    }
    // A log that the host had already left says nothing of its silence.
    if (heard->last - heard->since >= kSilence && renewals.latest - renewed < kSilence) {
      attested = std::max(attested, heard->last);
    }
    reports_due = reports_due || heard->last - renewed < kGap;
  }
  testimony.known = attested != Time::min();
  testimony.silent = testimony.known && attested - renewals.latest >= kSilence && !reports_due;
  return testimony;
}

bool Liveness::is_loud(SessionId session, size_t copies, Duration ahead) const {
  const Renewals* renewals = find_in(renewals_, session);
  if (renewals == nullptr) return false;
  const Time horizon = clock_.now() + ahead - kSilence;
  return std::cmp_greater_equal(
      std::ranges::count_if(renewals->last, [&](auto& each) { return each.second > horizon; }),
      std::max<size_t>(copies, 1));
}

Liveness::Voice Liveness::voice_of(SessionId session, size_t copies, Duration reported) const {
  if (reported < kSilence || is_loud(session, copies)) return Voice::kHeard;
  const Renewals* renewals = find_in(renewals_, session);
  const Testimony testimony = renewals == nullptr ? Testimony() : testimony_on(*renewals);
  // The host's own word counts where nodes that we do not hear could be serving it.
  const Heard<pb::HostReport>* own = host(session);
  const bool speaks = own != nullptr && clock_.now() - own->last < kSilence + rest_;
  const bool lacks_logs = speaks && own->report.logs() < copies;
  if (testimony.silent) {
    return speaks && !lacks_logs && unheard_domains().size() >= copies ? Voice::kHeard
                                                                       : Voice::kSilent;
  }
  if (!speaks && renewals != nullptr && renewals->stranded > clock_.now() - kGap) {
    return Voice::kFaint;
  }

  Domains possible = unheard_domains();
  possible.insert(testimony.hearers.begin(), testimony.hearers.end());
  const bool too_few = (lacks_logs && testimony.hearers.size() < copies) ||
                       (testimony.known && possible.size() < copies);
  if (too_few) {
    const Time met = renewals == nullptr ? own->since : renewals->first;
    if (std::min(reported, clock_.now() - met) >= kFaintness) return Voice::kFaint;
  }
  if (renewals == nullptr) return Voice::kUnheard;
  // That none of its own log nodes reaches us is no fault of the host's.
  if (testimony.unheard.size() >= copies) return Voice::kHeard;
  const bool lately = clock_.now() - renewals->latest < kFaintness;
  return testimony.known || lately || host_up(session) ? Voice::kHeard : Voice::kUnheard;
}

}  // namespace millpond::manager
