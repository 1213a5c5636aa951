#include "tools/cli/top_report.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <cmath>

#include "runtime/base/wording.h"

namespace millpond::cli {
namespace {

using monitor::Activity;

constexpr size_t kBarWidth = 20;
constexpr int kProblemsShown = 3;

std::string whole(double rate) { return fmt::format("{:.0f}", rate); }
std::string speed(double bytes) { return human_size(std::llround(bytes)) + "/s"; }
std::string ms(double time) { return time == 0 ? "-" : fmt::format("{:.2f}", time); }

double share_of(const monitor::Fill& fill) {
  return static_cast<double>(fill.used_bytes) /
         static_cast<double>(std::max<uint64_t>({fill.capacity_bytes, fill.used_bytes, 1}));
}
std::string percent(const monitor::Fill& fill) { return whole(100 * share_of(fill)) + "%"; }

std::string percent(const monitor::Caching& caching) {
  const std::optional<double> hits = caching.hits();
  return hits ? whole(100 * *hits) + "%" : "-";
}

std::string fill_line(std::string_view title, const monitor::Fill& fill) {
  const std::string bar(std::lround(share_of(fill) * kBarWidth), '#');
  return fmt::format("{:<8}[{:.<{}}] {:>4}  {} of {}\n", title, bar, kBarWidth, percent(fill),
                     human_size(fill.used_bytes), human_size(fill.capacity_bytes));
}

std::string summary(const pb::ClusterStatus& status, const Activity& activity) {
  std::string text = fmt::format(
      "{}: {} of {} nodes and {} of {} hosts up, {} attached, {} throttled\n", status.health(),
      std::ranges::count_if(status.nodes(), &pb::NodeStatus::up), status.nodes_size(),
      std::ranges::count_if(status.hosts(), &pb::HostStatus::up), status.hosts_size(),
      count_text(activity.attached_disks, "disk"), activity.throttled_disks);
  for (int i = 0; i < std::min(kProblemsShown, status.problems_size()); ++i) {
    text += fmt::format("  ! {}\n", status.problems(i).what());
  }
  Table flows({"", ">PER SECOND", ">DATA", ">P50 MS", ">P99 MS", ">P99.9 MS"});
  for (const auto& [title, flow] :
       {std::pair("Writes", activity.writes), std::pair("Reads", activity.reads)}) {
    flows.add({title, whole(flow.requests), speed(flow.bytes), ms(flow.p50_ms), ms(flow.p99_ms),
               ms(flow.p999_ms)});
  }
  text += "\n" + flows.text() + "\n" + fill_line("Log", activity.log);
  text += fmt::format("        {} in, {} destaged\n", speed(activity.writes.bytes),
                      speed(activity.destaged_bytes));
  text += fill_line("Pool", activity.pool);
  const monitor::Caching& caching = activity.caching;
  text += fmt::format("Caches  {} hits: {} from files, {} from nodes, {} fetched ahead\n",
                      percent(caching), speed(caching.file_bytes), speed(caching.node_bytes),
                      speed(caching.fetched_ahead_bytes));
  if (status.degraded_bytes() == 0 && activity.repaired_bytes == 0) return text;
  return text + fmt::format("Repair  {} short of a copy, copying {}\n",
                            human_size(status.degraded_bytes()), speed(activity.repaired_bytes));
}

struct List {
  std::vector<std::string> headings;
  std::vector<std::vector<std::string>> rows{};
  size_t shown = 0;
};

List nodes_of(std::vector<monitor::NodeActivity> nodes) {
  std::ranges::stable_sort(nodes, {}, [](const auto& node) { return node.state == "up"; });
  List list{
      {"NODE", "STATE", ">PING MS", ">DRIVE MS", ">LOG", ">WRITES", ">POOL", ">WRITES", ">REPAIR"}};
  for (const auto& node : nodes) {
    list.rows.push_back({node.name, node.state, ms(node.round_trip_ms), ms(node.drive_ms),
                         percent(node.log), speed(node.log.device_bytes), percent(node.pool),
                         speed(node.pool.device_bytes), speed(node.repaired_bytes)});
  }
  return list;
}

List hosts_of(std::vector<monitor::HostActivity> hosts) {
  monitor::sort_by_load(hosts);
  std::ranges::stable_sort(hosts, {}, &monitor::HostActivity::up);
  List list{{"HOST", "STATE", ">DISKS", ">WR/S", ">P99 MS", ">RD/S", ">P99 MS", ">HITS", ">WARM"}};
  for (const auto& host : hosts) {
    list.rows.push_back({host.name, host.up ? "up" : "down", std::to_string(host.disks),
                         whole(host.writes.requests), ms(host.writes.p99_ms),
                         whole(host.reads.requests), ms(host.reads.p99_ms), percent(host.caching),
                         std::to_string(host.warm_images)});
  }
  return list;
}

List images_of(const pb::ClusterStatus& status) {
  List list{{"IMAGE", ">BOOTS", ">WARM HOSTS"}};
  for (const pb::ImageStatus& image : status.images()) {
    list.rows.push_back(
        {image.name(), std::to_string(image.boots()), std::to_string(image.warm_hosts())});
  }
  return list;
}

List disks_of(const std::string& title, const std::vector<monitor::DiskActivity>& disks) {
  List list{{title, "HOST", ">WR/S", ">RD/S", ">DATA", ">MEAN MS", ">HELD/S"}};
  for (const auto& disk : disks) {
    list.rows.push_back({disk.name, disk.host.empty() ? "-" : disk.host, whole(disk.writes),
                         whole(disk.reads), speed(disk.bytes), ms(disk.mean_ms), whole(disk.held)});
  }
  return list;
}

// Gives the lists a row each in turn. A list's first row brings a gap and the headings with it.
void share_out(std::span<List> lists, size_t lines) {
  for (bool grew = true; std::exchange(grew, false);) {
    for (List& list : lists) {
      const size_t cost = list.shown == 0 ? 3 : 1;
      if (list.shown == list.rows.size() || cost > lines) continue;
      lines -= cost;
      ++list.shown;
      grew = true;
    }
  }
}

}  // namespace

std::string top_text(const monitor::Observer::View& view, size_t height) {
  const Activity& activity = view.activity;
  std::string text = summary(view.status, activity);
  std::array lists{disks_of("DISK", activity.chosen),
                   nodes_of(activity.nodes),
                   hosts_of(activity.hosts),
                   disks_of("THROTTLED", activity.throttled),
                   disks_of("BUSIEST", activity.busiest),
                   images_of(view.status)};
  share_out(lists, height - std::min<size_t>(height, std::ranges::count(text, '\n')));
  for (List& list : lists) {
    if (list.shown == 0) continue;
    if (list.shown < list.rows.size()) {
      list.headings[0] += fmt::format(" {}/{}", list.shown, list.rows.size());
    }
    Table table(std::move(list.headings));
    for (size_t i = 0; i < list.shown; ++i) table.add(std::move(list.rows[i]));
    text += "\n" + table.text();
  }
  return text;
}

}  // namespace millpond::cli
