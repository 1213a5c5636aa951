// `millpond slow`.
#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "protocol/admin/methods.h"
#include "protocol/control/slow.h"
#include "runtime/io/task_group.h"
#include "tools/cli/commands.h"
#include "tools/cli/history_report.h"
#include "tools/cli/output.h"

namespace millpond::cli {
namespace {

constexpr Duration kSlowQueryTimeout = 3s;
constexpr size_t kMostStepsShown = 3;

struct SlowArguments {
  double seconds = 60;
  size_t count = 10;
  std::string disk;
  std::optional<Duration> since;
};

struct Found {
  std::string host;
  pb::SlowRequest request;

  std::string_view kind() const { return request.write() ? "write" : "read"; }
  const std::string& machine_of(const pb::SlowStep& step) const {
    return step.machine().empty() ? host : step.machine();
  }
};

// One queue's part in the requests of one kind. Each request counts the same, however long it was.
struct Share {
  std::string kind;
  std::string queue;
  double part = 0;
  uint64_t longest_us = 0;
  std::map<std::string, double> by_machine;

  const auto& worst_machine() const {
    return *std::ranges::max_element(by_machine, {}, [](const auto& one) { return one.second; });
  }
};

Task<> ask_host(rpc::Network& network, pb::HostStatus host, const SlowArguments& arguments,
                std::vector<Found>& found, Context& context) {
  pb::SlowQuery query;
  query.set_last_ms(from_seconds(arguments.seconds) / 1ms);
  const Result<pb::SlowRequests> reply = co_await attempt(
      network.peer(host.address()).call(control::kSlowRequests, query, kSlowQueryTimeout));
  if (!reply) {
    complain(fmt::format("host {} is left out: {}", host.name(), reply.error().what()));
    context.exit_status = 1;
    co_return;
  }
  for (pb::SlowRequest request : reply->requests()) {
    if (!context.scope.includes(request.disk())) continue;
    context.scope.to_local(request);
    if (!arguments.disk.empty() && request.disk() != arguments.disk) continue;
    found.push_back({host.name(), request});
  }
}

std::string_view role_of(const pb::SlowStep& step) {
  if (step.queue() == control::kMetadataQueue) return "manager";
  return step.machine().empty() ? "host" : "node";
}

std::vector<Share> shares_of(const std::vector<Found>& found) {
  std::map<std::string_view, double> counts;
  for (const Found& one : found) ++counts[one.kind()];
  std::map<std::pair<std::string, std::string>, Share> by_queue;
  for (const Found& one : found) {
    for (const pb::SlowStep& step : one.request.steps()) {
      const std::string queue = fmt::format("{}: {}", role_of(step), step.queue());
      Share& share = by_queue[{std::string(one.kind()), queue}];
      const double part = static_cast<double>(step.us()) / static_cast<double>(one.request.us()) /
                          counts[one.kind()];
      share.kind = one.kind();
      share.queue = queue;
      share.part += part;
      share.longest_us = std::max(share.longest_us, step.us());
      share.by_machine[one.machine_of(step)] += part;
    }
  }
  std::vector<Share> shares;
  shares.reserve(by_queue.size());
  for (auto& [key, share] : by_queue) shares.push_back(std::move(share));
  std::ranges::sort(shares, {}, [](const Share& one) { return std::pair(one.kind, -one.part); });
  return shares;
}

double ms_of(uint64_t us) { return static_cast<double>(us) / 1000; }

Json slow_json(const std::vector<Share>& shares, std::span<const Found> slowest, size_t sampled) {
  Json all{{"sampled", sampled}, {"queues", Json::array()}, {"requests", Json::array()}};
  for (const Share& share : shares) {
    all["queues"].push_back({{"kind", share.kind},
                             {"queue", share.queue},
                             {"share", share.part},
                             {"longest_ms", ms_of(share.longest_us)},
                             {"machines", share.by_machine}});
  }
  for (const Found& one : slowest) {
    Json steps = Json::array();
    for (const pb::SlowStep& step : one.request.steps()) {
      steps.push_back(
          {{"queue", step.queue()}, {"machine", one.machine_of(step)}, {"ms", ms_of(step.us())}});
    }
    all["requests"].push_back({{"seconds_ago", ms_of(one.request.age_ms())},
                               {"host", one.host},
                               {"disk", one.request.disk()},
                               {"kind", one.kind()},
                               {"bytes", one.request.bytes()},
                               {"ms", ms_of(one.request.us())},
                               {"steps", steps}});
  }
  return all;
}

void print_slow(const std::vector<Share>& shares, std::span<const Found> slowest, size_t sampled) {
  fmt::print("Where the time of {} slow requests went:\n", sampled);
  Table queues({"KIND", "QUEUE", ">SHARE", ">LONGEST", "MOST ON"});
  for (const Share& share : shares) {
    const auto& [machine, part] = share.worst_machine();
    queues.add({share.kind, share.queue, fmt::format("{:.0f}%", 100 * share.part),
                fmt::format("{:.1f} ms", ms_of(share.longest_us)),
                fmt::format("{} ({:.0f}%)", machine, 100 * part / share.part)});
  }
  queues.print();
  fmt::print("\nThe slowest:\n");
  Table requests({">TOOK", ">AGO", "KIND", ">SIZE", "DISK", "HOST", "WAITED FOR"});
  for (const Found& one : slowest) {
    std::vector<std::string> steps;
    for (const pb::SlowStep& step : one.request.steps()) {
      if (steps.size() == kMostStepsShown) break;
      steps.push_back(
          fmt::format("{:.1f} {} on {}", ms_of(step.us()), step.queue(), one.machine_of(step)));
    }
    requests.add({fmt::format("{:.1f} ms", ms_of(one.request.us())),
                  fmt::format("{:.1f} s", ms_of(one.request.age_ms())), std::string(one.kind()),
                  human_size(one.request.bytes()), one.request.disk(), one.host,
                  fmt::format("{}", fmt::join(steps, ", "))});
  }
  requests.print();
}

void show_slow(Context& context, const SlowArguments& arguments) {
  const pb::ClusterStatus status = context.call(admin::kStatus, admin::health_request());
  std::vector<Found> found;
  context.run([&](rpc::Network& network) {
    std::vector<Task<>> asks;
    asks.reserve(status.hosts_size());
    for (const pb::HostStatus& host : status.hosts()) {
      asks.push_back(ask_host(network, host, arguments, found, context));
    }
    return run_all(network.env(), std::move(asks));
  });
  std::ranges::sort(found, std::greater(), [](const Found& one) { return one.request.us(); });
  const auto slowest = std::span(found).first(std::min(found.size(), arguments.count));
  if (context.json) {
    print_json(slow_json(shares_of(found), slowest, found.size()));
  } else if (found.empty()) {
    fmt::print("No slow request is on record for the last {} s.\n", arguments.seconds);
  } else {
    print_slow(shares_of(found), slowest, found.size());
  }
}

}  // namespace

void add_slow_command(CLI::App& app, Context& context) {
  auto& arguments = context.make<SlowArguments>();
  CLI::App& slow =
      add_command(app, "slow", "Show the slowest requests, and where their time went",
                  {"slow", "slow --last 600 --disk alice", "slow --disk alice --since 2d"});
  CLI::Option* last = slow.add_option("--last", arguments.seconds, "Seconds to look back")
                          ->check(CLI::Range(0.1, 1e7))
                          ->capture_default_str();
  slow.add_option("--count", arguments.count, "Requests, or periods, to list")
      ->check(CLI::Range(1, 1'000'000))
      ->capture_default_str();
  CLI::Option* disk = slow.add_option("--disk", arguments.disk, "Only this disk's requests");
  add_duration(slow, "--since", arguments.since,
               "Show that disk's history from this long ago, up to 7d")
      ->needs(disk)
      ->excludes(last);
  add_json(slow, context);
  slow.callback([&] {
    if (!arguments.since) return show_slow(context, arguments);
    show_history(context, arguments.disk, *arguments.since, arguments.count);
  });
}

}  // namespace millpond::cli
