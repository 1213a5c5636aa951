#include "tools/monitor/sites.h"

#include <spdlog/spdlog.h>

#include "protocol/admin/tenants.h"
#include "protocol/cluster/figures.h"
#include "tools/monitor/metrics.h"
#include "tools/monitor/page.h"

namespace millpond::monitor {
namespace {

// Under the 10 s that Prometheus allows, and over what a status takes while etcd is down.
constexpr Duration kScrapePatience = 8s;
constexpr Duration kTenantsPatience = 1500ms;

Task<> add_cluster(Metrics& metrics, rpc::Caller& manager) {
  const pb::ClusterStatus status =
      co_await manager.call(admin::kStatus, admin::health_request(), kScrapePatience);
  metrics.add("millpond_cluster", status);
  if (status.etcd_up()) {
    const auto tenants = co_await attempt(manager.call(admin::kListTenants, {}, kTenantsPatience));
    if (tenants) metrics.add("millpond", *tenants);
  }
  for (const char* health : {"ok", "degraded", "unavailable"}) {
    metrics.add_gauge("millpond_cluster_health", "1 for the health that `status` shows.",
                      status.health() == health ? 1 : 0, {{"health", health}});
  }
}

Task<pb::Figures> figures_of(rpc::Network& network, const Member& member) {
  // A log and a pool pass some of the same probes.
  std::map<std::string, uint64_t> events;
  pb::Figures all;
  for (const std::string& address : member.addresses) {
    pb::Figures own = co_await network.peer(address).call(cluster::kFigures, {}, kScrapePatience);
    for (const pb::Event& event : own.events()) events[event.name()] += event.count();
    own.clear_events();
    all.MergeFrom(own);
  }
  for (const auto& [name, count] : events) {
    pb::Event& event = *all.add_events();
    event.set_name(name);
    event.set_count(count);
  }
  co_return all;
}

Task<std::string> scrape(rpc::Network& network, const Options& options) {
  Metrics metrics;
  metrics.add_gauge(
      "millpond_info", "The process behind this target.", 1,
      {{"role", options.role}, {"name", options.name}, {"version", MILLPOND_VERSION}});
  if (options.members) {
    for (const Member& member : co_await options.members(network.env())) {
      metrics.add("millpond", co_await figures_of(network, member), {{options.role, member.name}});
    }
  }
  if (!options.manager.empty()) co_await add_cluster(metrics, network.peer(options.manager));
  co_return metrics.text();
}

Task<> serve_or_warn(Env& env, Site site, std::string_view what) {
  if (site.address.empty()) co_return;
  const Result<> served = co_await attempt(serve_http(env, std::move(site)));
  if (!served) spdlog::warn("going on without {}: {}", what, served.error().what());
}

Task<> serve_sites(Env& env, const rpc::Handshake& handshake, const Options& options) {
  rpc::Network network(env, handshake);
  Page page(network, options.manager);
  const Resource metrics{"text/plain; version=0.0.4; charset=utf-8",
                         [&] { return scrape(network, options); }};
  TaskGroup sites(env);
  sites.spawn(serve_or_warn(
      env,
      {.address = options.metrics_address, .resources = {{"/metrics", metrics}}, .any_name = true},
      "metrics"));
  sites.spawn(serve_or_warn(env, page.site(options.page_address), "the web page"));
  co_await sites.join();
}

}  // namespace

Task<> serve(rpc::Network& network, Options options) {
  const Result<> served = co_await attempt(network.env().run_on_new_thread(
      "monitor", [&](Env& env) { return serve_sites(env, network.handshake(), options); }));
  if (!served) spdlog::warn("going on without monitoring: {}", served.error().what());
  Condition never;
  co_await never.wait();
}

}  // namespace millpond::monitor
