#include "host/role/host.h"

#include <spdlog/spdlog.h>

#include "host/disk/load_recorder.h"
#include "host/role/dispatch.h"
#include "host/role/usage_keeper.h"
#include "protocol/cluster/figures.h"
#include "protocol/cluster/level.h"
#include "protocol/cluster/methods.h"
#include "protocol/cluster/prober.h"
#include "protocol/control/slow.h"
#include "protocol/meta/lineage.h"

namespace millpond::host {
namespace {

// How long a stopping host waits for requests in flight. Clients send the unanswered ones again.
constexpr Duration kShutdownPatience = 5s;
// And then for the metadata.
constexpr Duration kEndingPatience = 3s;
constexpr Duration kFiguresPatience = 1s;
constexpr Duration kStartPatience = 2s;
// The marks of a loop that takes longer stay as they were.
constexpr Duration kMarksPatience = 100ms;

class Host {
 public:
  Host(rpc::Network& network, Options options)
      : network_(network),
        common_(std::make_shared<Common>(std::move(options), network.env().random() | 1)),
        uplink_(network, options_.managers, [this] { return heartbeat(); }),
        first_(network, uplink_, common_, 0),
        prober_(network, uplink_.directory(), options_.name),
        loops_(network, common_, first_),
        dispatch_(network, loops_, common_),
        marks_(context_.links, context_.meta, options_.name, [this] { return collect_marks(); }),
        usage_(context_.meta, context_.directory, options_.name, [this] { return collect_io(); }),
        tasks_(network.env()) {
    rpc::Router& router = dispatch_.router();
    router.on(control::kSlowRequests, std::bind_front(&Host::slow_requests, this));
    router.on(control::kLoadBatches, std::bind_front(&Host::load_batches, this));
    router.on(cluster::kFigures, std::bind_front(&Host::figures, this));
    router.on(cluster::kTryLinks, std::bind_front(&cluster::Prober::try_links, &prober_));
    router.on(cluster::kFindSound, std::bind_front(&cluster::Prober::find_sound, &prober_));
    router.on(images::kWarm, std::bind_front(&cache::HostCache::warm, &*first_.cache));
    router.on(images::kShare, std::bind_front(&cache::HostCache::share, &*first_.cache));
  }

  Task<> run(Promise<> stop) {
    for (const Service& service : options_.services) {
      tasks_.spawn(service({network_, context_.directory, context_.meta}, dispatch_.router()));
    }
    tasks_.spawn(start(stop));
    if (options_.note_learnt_managers) tasks_.spawn(note_learnt_managers());
    co_await stop.get();
    if (!first_.server) co_return;
    co_await loops_.on_each([](Loop& loop) { return loop.server->shut_down(); }, kShutdownPatience);
    co_await loops_.on_each([](Loop& loop) { return loop.disks.end_epochs(); }, kEndingPatience);
    co_await attempt(with_timeout(network_.env(), kFiguresPatience, usage_.flush()));
  }

 private:
  Task<> note_learnt_managers() {
    // Until then it may be a second copy of a running host.
    while (!is_registered_) co_await registered_.wait();
    for (std::optional<std::vector<std::string>> noted;; co_await network_.env().sleep(1s)) {
      std::vector<std::string> learnt = uplink_.manager_addresses();
      std::erase_if(learnt, [this](const std::string& address) {
        return std::ranges::count(options_.managers, address) != 0;
      });
      if (learnt == noted) continue;
      const auto note = std::bind_front(options_.note_learnt_managers, learnt);
      if (co_await attempt(network_.env().offload(note))) noted = learnt;
    }
  }

  Task<> start(Promise<> stop) {
    try {
      co_await listen_and_register(stop);
    } catch (const Error& error) {
      stop.fail(error);
      co_return;
    }
    co_await first_.disks.keep_reclaiming([this](const meta::Versioned<pb::DiskRef>& listed) {
      return loops_.on_loop_of(listed.record.disk(),
                               [listed](Loop& loop) { return loop.disks.reclaim(listed); });
    });
  }

  // It may need an introduction in order to register. Every other call waits for that.
  void serve_control(std::unique_ptr<Listener> listener) {
    control_router_ = dispatch_.router();
    for (auto& [method, handler] : control_router_.calls) {
      handler = std::bind_front(&Host::answer_once_registered, this, method);
    }
    for (auto& [method, handler] : control_router_.hosts_calls) {
      handler = std::bind_front(&Host::answer_host_once_registered, this, method);
    }
    control_router_.on(cluster::kIntroduce, std::bind_front(&cluster::Uplink::meet, &uplink_));
    control_.emplace(network_, std::move(listener), control_router_);
  }

  Task<> until_registered() {
    if (!is_registered_) co_await registered_.wait_until(network_.env().now() + kStartPatience);
    if (!is_registered_) throw Error(Code::kUnavailable, "host {} is starting", options_.name);
  }

  Task<Rope> answer_once_registered(uint16_t method, Bytes request) {
    co_await until_registered();
    co_return co_await dispatch_.router().calls.at(method)(std::move(request));
  }

  Task<Rope> answer_host_once_registered(uint16_t method, rpc::Connection& from, Bytes request) {
    co_await until_registered();
    co_return co_await dispatch_.router().hosts_calls.at(method)(from, std::move(request));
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
    record.set_credential(network_.handshake().self().serial);
    record.set_level(cluster::kOwnLevel);
    serve_control(std::move(control));
    co_await uplink_.register_host(record);
    tasks_.spawn(relay(uplink_.stay_registered(std::move(record)), stop));
    tasks_.spawn(usage_.run());
    first_.exports.readers().start();
    if (options_.commit_memory) context_.pool.cache().commit_memory();
    first_.cache->start({uplink_.manager_addresses(), options_.cache_path, options_.cache_bytes,
                         options_.late_cache, options_.spare_memory});
    is_registered_ = true;
    registered_.notify_all();
    first_.serve(std::move(clients), dispatch_);
    if (remote) first_.server->serve_remote(std::move(remote), options_.start_tls);
    spdlog::info("host {} serves NBD on {}", options_.name, options_.socket);
  }

  // All but what the loops count.
  pb::HostReport describe() const {
    pb::HostReport report;
    report.set_name(options_.name);
    report.set_session(context_.session);
    report.set_loops(loops_.in_use());
    context_.links.describe(report);
    for (const auto& [node, probe_result] : context_.links.directory().probe_results()) {
      *report.add_probe_results() = probe_result;
    }
    *report.mutable_cache() = first_.cache->report();
    report.set_clock_ns(network_.env().now().time_since_epoch().count());
    return report;
  }

  pb::Heartbeat heartbeat() {
    pb::Heartbeat heartbeat;
    pb::HostReport& report = *heartbeat.mutable_host() = describe();
    cluster::add_figures(report, first_.counts());
    loops_.add_further_counts(report);
    return heartbeat;
  }

  Task<pb::Figures> figures(pb::FiguresRequest request) {
    const auto ask = [disks = request.disks()](Loop& loop) { return loop.figures(disks); };
    auto parts = co_await loops_.on_each(ask, kFiguresPatience);
    pb::Figures figures;
    *figures.mutable_host() = describe();
    figures.set_clock_ns(figures.host().clock_ns());
    for (auto& part : parts) cluster::add_figures(figures, unwrap(std::move(part)));
    co_return figures;
  }

  Task<pb::SlowRequests> slow_requests(pb::SlowQuery query) {
    const auto ask = [query](Loop& loop) { return loop.context.slow.list(query); };
    pb::SlowRequests all;
    for (auto& part : co_await loops_.on_each(ask, kFiguresPatience))
      all.MergeFrom(unwrap(std::move(part)));
    co_return all;
  }

  Task<pb::LoadBatches> load_batches(pb::LoadPoll /*poll*/) {
    const auto ask = [](Loop& loop) {
      return loop.context.slow.load().batches(loop.context.host, loop.context.session);
    };
    pb::LoadBatches all;
    for (const auto& part : co_await loops_.on_each(ask, kFiguresPatience)) {
      if (part) all.MergeFrom(*part);
    }
    co_return all;
  }

  Task<appender::Marks> collect_marks() {
    const auto ask = [](Loop& loop) { return appender::marks_of(loop.context.links); };
    if (loops_.in_use() == 1) co_return ask(first_);
    appender::Marks all;
    for (auto& part : co_await loops_.on_each(ask, kMarksPatience)) {
      if (part) all.merge(*part);
    }
    co_return all;
  }

  // An answer that came too late would be lost.
  Task<UsageKeeper::Parts> collect_io() {
    return loops_.on_each([](Loop& loop) { return loop.disks.take_io(); }, 1h);
  }

  rpc::Network& network_;
  const std::shared_ptr<Common> common_;
  const Options& options_ = common_->options;
  cluster::Uplink uplink_;
  Loop first_;
  disk::Context& context_ = first_.context;
  const Remote<cluster::Uplink>::Home uplink_home_{common_->uplink, context_.env, uplink_};
  const Remote<cache::HostCache>::Home cache_home_{common_->disks.cache, context_.env,
                                                   *first_.cache};
  const Remote<Loop>::Home loop_home_{common_->loops[0], context_.env, first_};
  cluster::Prober prober_;
  Loops loops_;
  Dispatch dispatch_;
  appender::MarkKeeper marks_;
  bool is_registered_ = false;
  Condition registered_;
  rpc::Router control_router_;
  UsageKeeper usage_;
  std::optional<rpc::Server> control_;
  TaskGroup tasks_;
};

}  // namespace

Task<> serve(rpc::Network& network, Options options, Promise<> stop) {
  Host host(network, std::move(options));
  co_await host.run(stop);
}

}  // namespace millpond::host
