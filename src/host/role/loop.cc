#include "host/role/loop.h"

#include "protocol/cluster/figures.h"
#include "storage/pool/reach.h"

namespace millpond::host {
namespace {

// A loop takes about as long over this much data as over one more request.
constexpr uint64_t kBytesPerRequest = 16 * kKiB;
// A disk is flat out with this many requests in the host on average, and this many answered in a
// second. A desktop whose logs are slow has only the queue, and one that boots has only the speed.
constexpr int kFlatOutQueue = 4;
constexpr double kFlatOutWork = 2500;
constexpr Duration kCloseLook = 30ms;

}  // namespace

// It is made on its loop, and used on the first.
class Loop::Referral final : public nbd::Referral {
 public:
  Referral(Remote<Loop> loop, uint64_t ticket, nbd::ExportInfo info)
      : loop_(std::move(loop)), ticket_(ticket), info_(info) {}
  ~Referral() override {
    loop_.tell(
        [ticket = ticket_, parting = parting_](Loop& loop) { loop.drop_opening(ticket, parting); });
  }

  nbd::ExportInfo info() const override { return info_; }
  void disconnected(nbd::Parting parting) override { parting_ = parting; }
  void follow(nbd::Packed connection) override {
    loop_.tell([ticket = ticket_, connection = std::move(connection)](Loop& loop) mutable {
      probe("host.client_referred");
      loop.server->adopt(std::move(connection),
                         std::move(loop.openings_.extract(ticket).mapped()->served));
    });
  }

 private:
  const Remote<Loop> loop_;
  const uint64_t ticket_;
  const nbd::ExportInfo info_;
  std::optional<nbd::Parting> parting_;
};

Loop::Loop(rpc::Network& network, cluster::Uplink& uplink, std::shared_ptr<Common> common,
           size_t index)
    : common_(std::move(common)),
      index_(index),
      context(network, uplink.directory(), uplink.meta(), common_->disks),
      disks(network, uplink, context, {*common_->places, index}),
      clients(context, disks),
      attaching(network, uplink, context, disks, clients),
      exports(network, uplink, context, disks, clients),
      orders(context, disks, clients, attaching, exports) {
  disks.detach_unused(common_->options.unused_stay);
  context.links.set_confirms_reads(common_->options.confirm_reads);
  context.links.watch_pool([this] { return context.pool.reach().can_write(); });
  if (index == 0) {
    context.cache.use_own(
        cache.emplace(network, context.directory, context.meta, context.pool, context.chains));
    common_->blocks = &context.pool.cache();
    common_->keys = &context.keys;
    return;
  }
  context.cache.use_shared(*common_->blocks);
  context.keys.share_keys(*common_->keys);
  // Its renewals must not vouch for the host: see Loops::vouch.
  context.links.set_session(network.env().random() | 1);
  context.links.set_resting(true);
  serve(nullptr, exports);
}

Task<> Loop::run(Env& env, const rpc::Handshake& handshake, std::shared_ptr<Common> common,
                 size_t index) {
  rpc::Network network(env, handshake);
  cluster::Uplink uplink(env, common->uplink);
  Loop loop(network, uplink, common, index);
  const Remote<Loop>::Home home(common->loops[index], env, loop);
  co_await env.sleep_until(kNever);
}

void Loop::serve(std::unique_ptr<Listener> listener, nbd::Exports& offered) {
  server.emplace(context.env, std::move(listener), offered,
                 nbd::Limits::within(context.budget.requests), common_->requests);
  exports.fence_gone_clients = std::bind_front(&nbd::Server::fence_gone_clients, &*server);
}

Balancer::Load Loop::Report::load_since(const Report& before) const {
  const Duration span = std::max<Duration>(at - before.at, 1ms);
  Balancer::Load load{.share = 1.0 * (cpu_time - before.cpu_time) / span};
  std::map<DiskId, const Disk*> earlier;
  for (const Disk& disk : before.disks) earlier[disk.id] = &disk;
  for (const Disk& disk : disks) {
    const Disk& from = *earlier.try_emplace(disk.id, &disk).first->second;
    const uint64_t work = load.work[disk.id] = disk.work - std::min(from.work, disk.work);
    if (static_cast<double>(work) >= kFlatOutWork * in_seconds(span) &&
        disk.waited - from.waited >= kFlatOutQueue * span) {
      ++load.flat_out;
    }
  }
  return load;
}

Task<Balancer::Load> Loop::present_load() {
  const Report before = report_of_disks();
  co_await context.env.sleep(kCloseLook);
  co_return report_of_disks().load_since(before);
}

Loop::Report Loop::report_of_disks() const {
  Report report{.at = context.env.now(), .cpu_time = context.env.cpu_time()};
  pb::Figures figures;
  disks.add_figures(figures);
  for (const pb::DiskFigures& disk : figures.disks()) {
    report.disks.push_back({disk.id(), disk.name(),
                            disk.reads() + disk.writes() + disk.bytes() / kBytesPerRequest,
                            Duration(disk.total_ns())});
  }
  return report;
}

Loop::Report Loop::report() {
  Report report = report_of_disks();
  if (index_ == 0) return report;
  report.counts = counts();
  for (const NodeId node : context.directory.take_suspects()) report.suspects.insert(node);
  return report;
}

pb::HostReport Loop::counts() {
  pb::HostReport report;
  report.set_disks(disks.size());
  context.links.add_epoch_changes(report);
  report.set_map_bytes(context.pages.used_bytes());
  report.set_written_bytes(context.totals.written_bytes);
  report.set_destaged_bytes(context.totals.destaged_bytes);
  report.set_straight_bytes(context.totals.straight_bytes);
  report.set_cleaned_bytes(context.totals.cleaned_bytes);
  *report.mutable_cache() = cache::report_of(context.pool.counts());
  return report;
}

pb::Figures Loop::figures(bool with_disks) {
  pb::Figures figures;
  *figures.mutable_host() = counts();
  *figures.mutable_read() = context.reads.figures();
  *figures.mutable_write() = context.writes.figures();
  disks.takeover_times().describe(figures);
  if (with_disks) disks.add_figures(figures);
  cluster::add_probes(figures);
  return figures;
}

Task<std::unique_ptr<nbd::Opened>> Loop::open(uint64_t ticket, std::string name, Peer peer) {
  if (index_ == 0) co_return co_await exports.open(std::move(name), std::move(peer));
  const auto opening = openings_[ticket] = std::make_shared<Opening>();
  std::optional<Result<std::expected<std::unique_ptr<nbd::Opened>, Elsewhere>>> result;
  TaskGroup task(context.env);
  task.spawn(deliver(or_elsewhere(exports.open(std::move(name), std::move(peer))), result,
                     opening->changed));
  co_await opening->changed.wait();
  if (!openings_.contains(ticket)) throw Error(Code::kUnavailable, "the client left");
  if (!*result || !**result) openings_.erase(ticket);
  auto opened = unwrap(std::move(*result));
  if (!opened) throw Elsewhere(opened.error());
  opening->served.reset(&dynamic_cast<nbd::Export&>(*opened->release()));
  co_return std::make_unique<Referral>(common_->loops[index_], ticket, opening->served->info());
}

void Loop::drop_opening(uint64_t ticket, std::optional<nbd::Parting> parting) {
  const auto opening = openings_.extract(ticket);
  if (!opening) return;
  if (parting) opening.mapped()->served->disconnected(*parting);
  opening.mapped()->changed.notify_all();
}

}  // namespace millpond::host
