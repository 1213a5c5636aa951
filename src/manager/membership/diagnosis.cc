#include "manager/membership/diagnosis.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <set>

#include "protocol/pool/space.h"
#include "runtime/base/median.h"

namespace millpond::manager {
namespace {

// Nodes are compared, so that a busy cluster is not a slow one. Below its least, a figure is noise.
constexpr int kSlowDriveFactor = 8;
// A drive looks quicker merely because hosts spare it.
constexpr int kQuickerToClearBy = 2;
constexpr Duration kDoubtLasts = 1min;
constexpr Duration kSpeedTakenOver = 2s;
constexpr double kBestSpeedRememberedSeconds = 120;
constexpr double kQuickPartOfBest = 0.4;
// A pool's times are medians, which trail its queue by this much.
constexpr Duration kTimesTrailBy = 4s;
// Each node sums up its times once a second, so in a rush one pool is the first to show it.
constexpr Duration kOthersHeardWithin = 1200ms;
struct Measure {
  const char* what;
  Duration least;
};
constexpr std::array<Measure, 3> kMeasures{{{"a write to its log", 20ms},
                                            {"a write to its pool", 50ms},
                                            {"storing a segment in its pool", 1s}}};
using DriveTimes = std::array<Duration, kMeasures.size()>;

// What the hosts that watch one node say.
struct Testimony {
  uint32_t watchers = 0;
  std::array<uint32_t, pb::Impairment_ARRAYSIZE> votes{};
  std::vector<Duration> round_trips;
  uint32_t late_permille = 0;
  std::vector<uint64_t> narrow_speeds;
};

void hear_host(const pb::HostReport& host, std::map<NodeId, Testimony>& testimonies,
               Diagnoses& diagnoses) {
  const auto cuts =
      std::ranges::count(host.probe_results(), pb::UNREACHABLE, &pb::ProbeResult::impairment);
  // One that misses most nodes has itself to blame.
  const bool credible = 2 * cuts <= host.probe_results_size();
  for (const pb::ProbeResult& probe_result : host.probe_results()) {
    const auto diagnosis = diagnoses.find(probe_result.node());
    if (diagnosis == diagnoses.end() || !pb::Impairment_IsValid(probe_result.impairment()))
      continue;
    const bool cut = probe_result.impairment() == pb::UNREACHABLE;
    if (cut) diagnosis->second.cut_hosts.push_back(host.name());
    if (!credible) continue;
    Testimony& testimony = testimonies[probe_result.node()];
    ++testimony.watchers;
    ++testimony.votes[probe_result.impairment()];
    if (!cut) testimony.round_trips.emplace_back(probe_result.round_trip_microseconds() * 1us);
    if (const uint64_t speed = probe_result.narrow_bytes_per_second())
      testimony.narrow_speeds.push_back(speed);
    testimony.late_permille = std::max(testimony.late_permille, probe_result.late_permille());
  }
}

void find(Diagnosis& diagnosis, pb::Impairment impairment, std::string evidence) {
  if (impairment <= diagnosis.impairment) return;
  diagnosis.impairment = impairment;
  diagnosis.evidence = std::move(evidence);
}

void judge_link(Diagnosis& diagnosis, const Testimony& testimony) {
  if (!testimony.round_trips.empty()) diagnosis.round_trip = median(testimony.round_trips);
  const auto seen_by = [&](pb::Impairment impairment) {
    return fmt::format("{} of the {} hosts that watch it", testimony.votes[impairment],
                       testimony.watchers);
  };
  const auto most_say = [&](pb::Impairment impairment) {
    return 2 * testimony.votes[impairment] > testimony.watchers;
  };
  if (most_say(pb::UNREACHABLE)) {
    find(diagnosis, pb::UNREACHABLE,
         fmt::format("its heartbeats arrive, but {} get no answer", seen_by(pb::UNREACHABLE)));
  } else if (most_say(pb::SLOW_LINK)) {
    find(diagnosis, pb::SLOW_LINK,
         fmt::format("it takes {:.0f} ms to answer a host, many times what other nodes take",
                     in_ms(diagnosis.round_trip.value_or(0ns))));
  } else if (testimony.votes[pb::LOSSY] * 4 >= testimony.watchers) {
    // Loss is a matter of chance, so hosts notice it one by one.
    find(diagnosis, pb::LOSSY,
         fmt::format("{} get up to {:.1f}% of its answers very late", seen_by(pb::LOSSY),
                     testimony.late_permille / 10.0));
  } else if (testimony.narrow_speeds.size() * 4 >= testimony.watchers) {
    // Only those that write to its log have had reason to measure it.
    find(diagnosis, pb::SLOW_LINK,
         fmt::format("its link carries about {:.1f} MiB/s for a host, far less than other nodes'",
                     static_cast<double>(median(testimony.narrow_speeds)) / kMiB));
  }
}

void judge_drives(Diagnosis& diagnosis, const pb::LogReport& log, const pb::PoolReport& pool) {
  constexpr uint64_t kSegmentBytes = pool::kMaxSegmentBlocks * kBlockBytes;
  diagnosis.file_system_full = log.drive().file_system_full() || pool.drive().file_system_full();
  if (log.drive().stalled() || pool.drive().stalled()) {
    find(diagnosis, pb::STALLED,
         fmt::format("the drive of its {} has not answered for seconds",
                     log.drive().stalled() ? "log" : "pool"));
  }
  if (log.drive().unwritable()) {
    find(diagnosis, pb::UNWRITABLE, "its log has no room to take writes");
  }
  const uint64_t limit = pool::fill_limit(pool.capacity_bytes(), pool::Purpose::kDestage);
  if (pool.drive().unwritable() ||
      (pool.drive().file_system_full() && pool.used_bytes() + kSegmentBytes > limit)) {
    find(diagnosis, pb::UNWRITABLE, "its pool cannot grow");
  }
}

// Such a pool's writes take long only because it has been given more than the others. Hosts that
// left it would send everything again, to pools that are just as busy.
void find_quick_pools(Diagnoses& diagnoses) {
  double best = 0;
  for (const auto& [node, diagnosis] : diagnoses) best = std::max(best, diagnosis.pool_speed.best);
  for (auto& [node, diagnosis] : diagnoses) {
    PoolSpeed& speed = diagnosis.pool_speed;
    if (speed.last > kQuickPartOfBest * best) speed.quick_until = speed.noted_at + kTimesTrailBy;
  }
}

void compare_drives(const std::map<NodeId, DriveTimes>& times, Time now, Diagnoses& diagnoses) {
  std::set<NodeId> slow_pools;
  for (size_t i = 0; i < kMeasures.size(); ++i) {
    std::vector<Duration> all;
    all.reserve(times.size());
    for (const auto& [node, own] : times) all.push_back(own[i]);
    // A figure is zero until its node has been measured for a while. Segments go where they are
    // taken, so there zero means that a pool is not behind.
    if (i + 1 != kMeasures.size()) std::erase(all, 0ns);
    const Duration usual = median(std::move(all));
    for (const auto& [node, own] : times) {
      Diagnosis& diagnosis = diagnoses.at(node);
      const bool was_slow = now < diagnosis.doubted_until;
      if (own[i] * (was_slow ? kQuickerToClearBy : 1) <
          std::max(kMeasures[i].least, kSlowDriveFactor * usual))
        continue;
      const bool has_queue = i > 0 && diagnosis.pool_speed.has_queue;
      if (has_queue && !was_slow && now < diagnosis.pool_speed.quick_until) continue;
      if (i > 0) {
        slow_pools.insert(node);
        diagnosis.pool_slow_since = std::min(diagnosis.pool_slow_since, now);
        if (!was_slow && now < diagnosis.pool_slow_since + kOthersHeardWithin) continue;
      }
      diagnosis.doubted_until = now + kDoubtLasts;
      find(diagnosis, pb::SLOW_DRIVE,
           fmt::format("{} takes {:.0f} ms, against {:.1f} ms on other nodes", kMeasures[i].what,
                       in_ms(own[i]), in_ms(usual)));
    }
  }
  for (auto& [node, diagnosis] : diagnoses) {
    if (!slow_pools.contains(node)) diagnosis.pool_slow_since = kNever;
  }
}

}  // namespace

void PoolSpeed::note(Time at, uint64_t written_bytes, bool is_behind) {
  // A pool that falls behind shows what it can keep up, which may be far less than in a burst.
  if (!std::exchange(has_queue, is_behind) && is_behind) best = last;
  if (noted_at != kNever && written_bytes >= written) {
    if (at < noted_at + kSpeedTakenOver) return;
    const double seconds = in_seconds(at - noted_at);
    last = static_cast<double>(written_bytes - written) / seconds;
    best = std::max(last, best * std::exp(-seconds / kBestSpeedRememberedSeconds));
  }
  noted_at = at;
  written = written_bytes;
}

Diagnoses diagnose(const Roster::Records& records, const Liveness& liveness,
                   const Diagnoses& before, Time now) {
  Diagnoses running;
  Diagnoses down;
  std::map<NodeId, DriveTimes> times;
  for (const pb::Node& node : records.nodes) {
    const auto* log = liveness.log(node.boot());
    const auto* pool = liveness.pool(node.boot());
    if (!liveness.node_up(node.boot())) {
      Diagnosis& diagnosis = down[node.id()];
      if (log != nullptr) diagnosis.evidence = log->report.failure();
      if (pool != nullptr && diagnosis.evidence.empty())
        diagnosis.evidence = pool->report.failure();
      if (!diagnosis.evidence.empty()) diagnosis.impairment = pb::STALLED;
      continue;
    }
    const DriveTimes& own = times[node.id()] = {log->report.drive().write_microseconds() * 1us,
                                                pool->report.drive().write_microseconds() * 1us,
                                                pool->report.drive().segment_microseconds() * 1us};
    Diagnosis& diagnosis = running[node.id()];
    diagnosis.drive_write = std::max(own[0], own[1]);
    if (const auto earlier = before.find(node.id()); earlier != before.end()) {
      diagnosis.doubted_until = earlier->second.doubted_until;
      diagnosis.pool_slow_since = earlier->second.pool_slow_since;
      diagnosis.pool_speed = earlier->second.pool_speed;
    }
    diagnosis.pool_speed.note(pool->last, pool->report.device_written_bytes(),
                              own.back() >= kMeasures.back().least);
    judge_drives(diagnosis, log->report, pool->report);
  }
  find_quick_pools(running);
  compare_drives(times, now, running);

  std::map<NodeId, Testimony> testimonies;
  for (const auto& [name, host] : records.hosts) {
    if (liveness.host_up(host.session())) {
      hear_host(liveness.host(host.session())->report, testimonies, running);
    }
  }
  for (const auto& [node, testimony] : testimonies) judge_link(running.at(node), testimony);
  running.merge(down);
  return running;
}

}  // namespace millpond::manager
