#include "host/role/host.h"

#include <spdlog/spdlog.h>

#include "host/nbd/server.h"
#include "host/role/orders.h"
#include "protocol/cluster/figures.h"
#include "protocol/cluster/level.h"
#include "protocol/cluster/lookout.h"
#include "protocol/cluster/methods.h"
#include "protocol/control/slow.h"
#include "storage/pool/reach.h"

namespace millpond::host {
namespace {

// How long a stopping host waits for requests in flight. Clients send the unanswered ones again.
constexpr Duration kShutdownPatience = 5s;

class Host {
 public:
  Host(rpc::Network& network, Options options)
      : network_(network),
        options_(std::move(options)),
        uplink_(network, options_.managers, [this] { return heartbeat(); }),
        context_(network, uplink_.directory(), uplink_.meta(), options_.name,
                 network.env().random() | 1, options_.memory_bytes),
        lookout_(network, uplink_.directory(), options_.name),
        disks_(network, uplink_, context_),
        clients_(context_, disks_),
        attaching_(network, uplink_, context_, disks_, clients_),
        exports_(network, uplink_, context_, disks_, clients_, options_.open_by_name),
        orders_(context_, disks_, clients_, attaching_, exports_),
        tasks_(network.env()) {
    context_.links.set_confirms_reads(options_.confirm_reads);
    context_.links.watch_pool([this] { return context_.pool.reach().can_write(); });
    orders_.router().on(control::kSlowRequests,
                        std::bind_front(&disk::SlowRequests::list, &context_.slow));
    orders_.router().on(cluster::kFigures, std::bind_front(&Host::figures, this));
    orders_.router().on(cluster::kTryLinks,
                        std::bind_front(&cluster::Lookout::try_links, &lookout_));
    orders_.router().on(images::kWarm, std::bind_front(&cache::HostCache::warm, &context_.cache));
    orders_.router().on(images::kShare, std::bind_front(&cache::HostCache::share, &context_.cache));
  }

  Task<> run(Promise<> stop) {
    tasks_.spawn(start(stop));
    co_await stop.get();
    if (nbd_) co_await attempt(with_timeout(network_.env(), kShutdownPatience, nbd_->shut_down()));
  }

 private:
  Task<> start(Promise<> stop) {
    try {
      co_await listen_and_register(stop);
    } catch (const Error& error) {
      stop.fail(error);
      co_return;
    }
    co_await disks_.keep_reclaiming();
  }

  // The addresses are taken first, so that a second copy of a running host changes nothing.
  Task<> listen_and_register(Promise<> stop) {
    Env& env = network_.env();
    std::unique_ptr<Listener> control = env.listen(options_.address);
    std::unique_ptr<Listener> clients = env.listen(options_.socket, options_.socket_group);
    std::unique_ptr<Listener> remote;
    if (!options_.remote_address.empty()) remote = env.listen(options_.remote_address);
    pb::Host record;
    record.set_name(options_.name);
    record.set_machine(options_.machine);
    record.set_session(context_.session);
    record.set_address(control->address());
    record.set_socket(options_.socket);
    record.set_opens_by_name(options_.open_by_name);
    record.set_takes_detours(true);
    record.set_level(cluster::kOwnLevel);
    co_await uplink_.register_host(record);
    tasks_.spawn(relay(uplink_.stay_registered(std::move(record)), stop));
    if (options_.commit_memory) context_.pool.cache().commit_memory();
    context_.cache.start(
        {options_.managers, options_.cache_path, options_.cache_bytes, options_.late_cache});
    control_.emplace(network_, std::move(control), orders_.router());
    nbd_.emplace(env, std::move(clients), exports_, nbd::Limits::within(context_.budget.requests));
    if (remote) nbd_->serve_remote(std::move(remote), options_.start_tls);
    spdlog::info("host {} serves NBD on {}", options_.name, options_.socket);
  }

  pb::Heartbeat heartbeat() const {
    pb::Heartbeat heartbeat;
    pb::HostReport& report = *heartbeat.mutable_host();
    report.set_name(options_.name);
    report.set_session(context_.session);
    report.set_disks(disks_.size());
    context_.links.describe(report);
    report.set_map_bytes(context_.pages.used_bytes());
    report.set_written_bytes(context_.totals.written_bytes);
    report.set_destaged_bytes(context_.totals.destaged_bytes);
    report.set_straight_bytes(context_.totals.straight_bytes);
    report.set_cleaned_bytes(context_.totals.cleaned_bytes);
    for (const auto& [node, sighting] : context_.links.directory().sightings()) {
      *report.add_sightings() = sighting;
    }
    *report.mutable_cache() = context_.cache.report();
    report.set_clock_ns(network_.env().now().time_since_epoch().count());
    return heartbeat;
  }

  Task<pb::Figures> figures(const pb::FiguresRequest& request) const {
    pb::Figures figures;
    *figures.mutable_host() = heartbeat().host();
    *figures.mutable_read() = context_.reads.figures();
    *figures.mutable_write() = context_.writes.figures();
    disks_.takeover_times().describe(figures);
    if (request.disks()) disks_.add_figures(figures);
    return cluster::stamped(network_.env(), std::move(figures));
  }

  rpc::Network& network_;
  const Options options_;
  cluster::Uplink uplink_;
  disk::Context context_;
  cluster::Lookout lookout_;
  OwnedDisks disks_;
  Clients clients_;
  Attaching attaching_;
  Exports exports_;
  Orders orders_;
  std::optional<rpc::Server> control_;
  std::optional<nbd::Server> nbd_;
  TaskGroup tasks_;
};

}  // namespace

Task<> serve(rpc::Network& network, Options options, Promise<> stop) {
  Host host(network, std::move(options));
  co_await host.run(stop);
}

}  // namespace millpond::host
