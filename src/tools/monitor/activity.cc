#include "tools/monitor/activity.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <array>

#include "runtime/base/histogram.h"

namespace millpond::monitor {
namespace {

// Two sets of figures from one run of one member. Both are empty if there are no such two.
class Interval {
 public:
  Interval(const Sample& earlier, const Sample& later, const std::string& address) {
    const auto first = earlier.find(address);
    const auto last = later.find(address);
    if (first == earlier.end() || last == later.end()) return;
    const pb::Figures& a = first->second;
    const pb::Figures& b = last->second;
    if (a.host().session() != b.host().session() || a.log().boot() != b.log().boot() ||
        a.pool().boot() != b.pool().boot() || a.clock_ns() >= b.clock_ns()) {
      return;
    }
    before = &a;
    after = &b;
    seconds_ = in_seconds(Duration(b.clock_ns() - a.clock_ns()));
  }

  double rate(uint64_t from, uint64_t to) const {
    return static_cast<double>(to - from) / seconds_;
  }
  template <class Part>
  double rate(const Part& (pb::Figures::*part)() const, uint64_t (Part::*counter)() const) const {
    return rate(((before->*part)().*counter)(), ((after->*part)().*counter)());
  }

  const pb::Figures* before = &pb::Figures::default_instance();
  const pb::Figures* after = before;

 private:
  double seconds_ = 1;
};

// Requests of one kind, from any number of hosts.
class Tally {
 public:
  // Returns this host's own flow.
  Flow add(const Interval& interval, const pb::Requests& (pb::Figures::*kind)() const) {
    const auto& earlier = (interval.before->*kind)().latency().counts();
    const auto& later = (interval.after->*kind)().latency().counts();
    std::vector<uint64_t> counts(later.begin(), later.end());
    for (int i = 0; i < std::min(earlier.size(), later.size()); ++i) counts[i] -= earlier[i];
    const Histogram latencies(std::move(counts));
    const Flow flow = flow_of(latencies, interval.rate(0, latencies.count()),
                              interval.rate(kind, &pb::Requests::bytes));
    latencies_ += latencies;
    requests_ += flow.requests;
    bytes_ += flow.bytes;
    return flow;
  }

  Flow total() const { return flow_of(latencies_, requests_, bytes_); }

 private:
  static Flow flow_of(const Histogram& latencies, double requests, double bytes) {
    return {requests, bytes, in_ms(latencies.quantile(0.5)), in_ms(latencies.quantile(0.99)),
            in_ms(latencies.quantile(0.999))};
  }

  Histogram latencies_;
  double requests_ = 0;
  double bytes_ = 0;
};

void add_disks(std::vector<DiskActivity>& disks, const Interval& interval) {
  absl::flat_hash_map<std::pair<uint64_t, uint64_t>, const pb::DiskFigures*> earlier;
  for (const pb::DiskFigures& disk : interval.before->disks()) {
    earlier[{disk.id(), disk.term()}] = &disk;
  }
  for (const pb::DiskFigures& now : interval.after->disks()) {
    const auto found = earlier.find({now.id(), now.term()});
    const auto& was = found == earlier.end() ? pb::DiskFigures::default_instance() : *found->second;
    const uint64_t requests = now.reads() - was.reads() + now.writes() - was.writes();
    const Duration mean((now.total_ns() - was.total_ns()) / std::max<uint64_t>(requests, 1));
    disks.push_back({.name = now.name(),
                     .host = interval.after->host().name(),
                     .reads = interval.rate(was.reads(), now.reads()),
                     .writes = interval.rate(was.writes(), now.writes()),
                     .bytes = interval.rate(was.bytes(), now.bytes()),
                     .written_bytes = interval.rate(was.written_bytes(), now.written_bytes()),
                     .mean_ms = in_ms(mean),
                     .held = interval.rate(was.held(), now.held())});
  }
}

std::vector<DiskActivity> foremost(const std::vector<DiskActivity>& disks, auto measure) {
  std::vector<DiskActivity> top(std::min(disks.size(), Activity::kDisksListed));
  std::ranges::partial_sort_copy(disks, top, std::greater(), measure, measure);
  return top;
}

// Requests and bytes, in all and of writes alone, which cost far more than reads from a cache.
using Load = std::array<double, 4>;

Load load_of(const DiskActivity& disk) {
  return {disk.reads + disk.writes, disk.bytes, disk.writes, disk.written_bytes};
}

Load load_of(const HostActivity& host) {
  return {host.reads.requests + host.writes.requests, host.reads.bytes + host.writes.bytes,
          host.writes.requests, host.writes.bytes};
}

// The leaders of the measures come first, and then the others by how near they come to one.
template <class T>
void rank(std::vector<T>& all) {
  Load most{};
  for (const T& each : all) {
    std::ranges::transform(most, load_of(each), most.begin(), std::ranges::max);
  }
  std::ranges::stable_sort(all, std::greater(), [&](const T& each) {
    Load shares = load_of(each);
    for (size_t i = 0; i < shares.size(); ++i) shares[i] = most[i] > 0 ? shares[i] / most[i] : 0;
    return std::ranges::max(shares);
  });
  // Many may tie for one lead, as disks do under one limit.
  for (size_t i = 0; i < most.size(); ++i) {
    const auto leader =
        std::ranges::find(all, most[i], [&](const T& each) { return load_of(each)[i]; });
    if (leader != all.end()) std::rotate(all.begin(), leader, leader + 1);
  }
}

Fill add_fill(Fill& total, const pb::Space& space, double device_bytes) {
  total.device_bytes += device_bytes;
  return {space.used_bytes(), space.capacity_bytes(), device_bytes};
}

Caching add_caching(Caching& total, const Interval& interval) {
  const auto add = [&](double& sum, uint64_t (pb::CacheReport::*counter)() const) {
    const double rate = interval.rate((interval.before->host().cache().*counter)(),
                                      (interval.after->host().cache().*counter)());
    sum += rate;
    return rate;
  };
  return {add(total.bytes, &pb::CacheReport::read_bytes),
          add(total.file_bytes, &pb::CacheReport::file_read_bytes),
          add(total.node_bytes, &pb::CacheReport::node_read_bytes),
          add(total.fetched_ahead_bytes, &pb::CacheReport::fetched_ahead_bytes)};
}

}  // namespace

void sort_by_load(std::vector<HostActivity>& hosts) { rank(hosts); }

Activity compare(const pb::ClusterStatus& status, const Sample& before, const Sample& after,
                 const std::vector<std::string>& chosen_disks) {
  using pb::Figures;
  Activity activity;
  activity.log = {status.log().used_bytes(), status.log().capacity_bytes()};
  activity.pool = {status.pool().used_bytes(), status.pool().capacity_bytes()};
  for (const pb::NodeStatus& node : status.nodes()) {
    const Interval log(before, after, node.log_address());
    const Interval pool(before, after, node.pool_address());
    std::string state_if_up = node.draining() ? "draining" : "up";
    if (!node.impairment().empty()) state_if_up = node.impairment();
    activity.nodes.push_back(
        {.name = node.name(),
         .state = node.up() ? state_if_up : "down",
         .log = add_fill(activity.log, node.log(),
                         log.rate(&Figures::log, &pb::LogReport::device_written_bytes)),
         .pool = add_fill(activity.pool, node.pool(),
                          pool.rate(&Figures::pool, &pb::PoolReport::device_written_bytes)),
         .repaired_bytes = pool.rate(&Figures::pool, &pb::PoolReport::repaired_bytes),
         .round_trip_ms = in_ms(node.round_trip_microseconds() * 1us),
         .drive_ms = in_ms(node.drive_microseconds() * 1us)});
    activity.repaired_bytes += activity.nodes.back().repaired_bytes;
  }

  Tally reads;
  Tally writes;
  std::vector<DiskActivity> disks;
  for (const pb::HostStatus& host : status.hosts()) {
    const Interval interval(before, after, host.address());
    activity.hosts.push_back({.name = host.name(),
                              .up = host.up(),
                              .disks = host.disks(),
                              .reads = reads.add(interval, &Figures::read),
                              .writes = writes.add(interval, &Figures::write),
                              .caching = add_caching(activity.caching, interval),
                              .warm_images = host.cache().warm_size()});
    activity.attached_disks += host.disks();
    activity.destaged_bytes += interval.rate(&Figures::host, &pb::HostReport::destaged_bytes);
    add_disks(disks, interval);
  }
  activity.reads = reads.total();
  activity.writes = writes.total();
  for (const std::string& name : chosen_disks) {
    const auto found = std::ranges::find(disks, name, &DiskActivity::name);
    activity.chosen.push_back(found == disks.end() ? DiskActivity{.name = name} : *found);
  }
  std::erase_if(disks, [](const DiskActivity& d) { return d.reads + d.writes + d.held == 0; });
  rank(disks);
  activity.busiest.assign(
      disks.begin(),
      disks.begin() + std::min<ptrdiff_t>(std::ssize(disks), Activity::kDisksListed));
  std::erase_if(disks, [](const DiskActivity& disk) { return disk.held == 0; });
  activity.throttled_disks = disks.size();
  activity.throttled = foremost(disks, &DiskActivity::held);
  return activity;
}

}  // namespace millpond::monitor
