#include "manager/role/manager.h"

#include <absl/strings/str_join.h>
#include <spdlog/spdlog.h>

#include "manager/access/commands.h"
#include "manager/access/gate.h"
#include "manager/commands/audit_log.h"
#include "manager/commands/billing.h"
#include "manager/commands/busiest.h"
#include "manager/commands/checkpoint.h"
#include "manager/commands/clients.h"
#include "manager/commands/commands.h"
#include "manager/commands/lost_groups.h"
#include "manager/commands/on_stop.h"
#include "manager/commands/quotas.h"
#include "manager/commands/reaper.h"
#include "manager/commands/trash.h"
#include "manager/health/former_pools.h"
#include "manager/health/health_log.h"
#include "manager/health/problems.h"
#include "manager/health/status.h"
#include "manager/health/upgrade.h"
#include "manager/history/history.h"
#include "manager/history/voter_upkeep.h"
#include "manager/images/image_registry.h"
#include "manager/images/registry_cache.h"
#include "manager/keys/erasure.h"
#include "manager/keys/key_service.h"
#include "manager/membership/lapses.h"
#include "manager/membership/level_keeper.h"
#include "manager/membership/notaries.h"
#include "manager/membership/orphans.h"
#include "manager/membership/outreach.h"
#include "manager/membership/pool_limit.h"
#include "manager/membership/start_gate.h"
#include "manager/placement/log_placement.h"
#include "manager/recovery/recovery.h"
#include "manager/repair/repair.h"
#include "manager/role/routes.h"
#include "manager/role/service.h"
#include "manager/role/sweep.h"
#include "manager/schedules/timetable.h"
#include "manager/store/checksums.h"
#include "manager/store/rebased_store.h"
#include "protocol/admin/methods.h"
#include "protocol/admin/receiving.h"
#include "protocol/admin/tenants.h"
#include "protocol/cluster/figures.h"
#include "protocol/cluster/level.h"
#include "protocol/cluster/methods.h"
#include "protocol/meta/copied_store.h"
#include "protocol/meta/receipts.h"

namespace millpond::manager {
namespace {

// A ticket outlives its commit only if the sender died. Erasing one early just fails that commit.
constexpr Duration kTicketLife = 1min;
// Far longer than a command is sent again for, and long enough for an operator to run it again.
constexpr Duration kReceiptLife = 1h;
constexpr Duration kFullMemberReportLife = 5s;
constexpr Duration kListenInterval = 50ms;
// After an outage every client may keep asking where its disk is. Heartbeats and registrations,
// which would end the outage, must not queue behind that.
constexpr Duration kBetweenQuestions = 1ms;
// Counting the gaps goes through every host.
constexpr Duration kGapsGoodForEachHost = 25us;

// Keys of the work that one manager does for all.
constexpr uint64_t kRepairWork = 1;
constexpr uint64_t kPinsWork = 20;
constexpr uint64_t kSweepWork = 2;

class Manager {
 public:
  Manager(rpc::Network& network, meta::Store& store, const Options& options);

  Task<> run() { return start_gate_.refusal(); }

 private:
  template <class Request, class Reply>
  void on(rpc::Method<Request, Reply> method, Task<Reply> (Manager::*handler)(Request)) {
    router_.on(method, std::bind_front(handler, this));
  }
  uint64_t logged_bytes() const;
  bool has_data_to_convert();
  std::vector<std::string> trusted_hosts() const;
  void add_routes();
  void add_lifecycle_routes();
  void serve_tenants();

  Task<pb::CommitReply> commit(pb::CommitRequest request);
  Task<pb::PulseReply> pulse(pb::Pulse pulse);
  Task<pb::PulseReply> answer_pulse(pb::Pulse pulse);
  Task<pb::IncumbentReply> incumbent(pb::IncumbentQuery query);
  Task<pb::SilenceReply> is_silent(pb::SilenceQuery query);
  void complete(pb::ClusterStatus& status);
  Task<pb::DiskInfo> paced_disk_info(pb::DiskInfoRequest request);
  Task<pb::HelloReply> hello(pb::HelloRequest request);
  Task<pb::HelloReply> new_era(pb::HelloRequest request);
  Task<pb::AdminDone> trust_metadata(pb::TrustRequest request);

  bool leads(uint64_t work) const { return overview_.informed() && peers_.is_mine(work); }
  Task<> once_founded(std::function<void()> note);
  Task<> watch_etcd_room(std::function<std::vector<std::string>()> full_members);

  Env& env_;
  ChecksummedStore checksummed_;
  StartGate start_gate_{env_, checksummed_, liveness_, peers_};
  RebasedStore rebased_{start_gate_};
  WatchedStore store_;
  meta::Client meta_;
  meta::CopiedStore copied_store_{store_};
  meta::Client copied_{env_, copied_store_};
  Liveness liveness_;
  Requesters requesters_{{env_, store_, kOperatorPatience}};
  MemoKeeper memo_;
  Recovery recovery_;
  Roster roster_;
  Notaries notaries_;
  Peers peers_;
  Overview overview_;
  History history_;
  LevelKeeper level_keeper_;
  KeyService keys_;
  Hosts hosts_;
  Outreach outreach_;
  Failover failover_;
  LogPlacement log_placement_;
  cleaner::Cleaner cleaner_;
  Context context_;
  Quotas quotas_{context_.meta};
  Billing billing_{context_};
  Erasures erasures_{context_, peers_, keys_.table(),
                     std::bind_front(&cleaner::Cleaner::forget_tenant, &cleaner_)};
  Status status_;
  HealthLog health_log_;
  rpc::Router router_;
  CommandRouter commands_{router_, context_, requesters_, history_};
  ServiceParts service_parts_{commands_, keys_, peers_, std::bind_front(&Manager::leads, this)};
  ImageRegistry image_registry_;
  RegistryCache registry_cache_;
  access::Gate gate_{context_.network,
                     store_,
                     roster_,
                     router_,
                     {.read = std::bind_front(&RegistryCache::read, &registry_cache_),
                      .commit = std::bind_front(&Manager::commit, this),
                      .pulse = std::bind_front(&Manager::answer_pulse, this)}};
  Timetable timetable_{context_, requesters_, std::bind_front(&Manager::leads, this)};
  std::map<std::string, Time> told_of_full_member_;
  Time foreigner_heard_ = Time::min();
  Time next_question_ = Time::min();
  uint32_t gaps_ = 0;
  Time gaps_good_until_ = Time::min();
  TaskGroup tasks_;
  rpc::Server server_;
};

Manager::Manager(rpc::Network& network, meta::Store& store, const Options& options)
    : env_(network.env()),
      checksummed_(store),
      store_(env_, rebased_, options.copies, options.was_founded),
      meta_{env_, store_},
      liveness_(env_),
      memo_(env_, options.memo, options.store_memo),
      recovery_(network, store, store_, liveness_, requesters_, memo_, options.address,
                options.managers),
      roster_(env_, store_),
      notaries_(network, store_, roster_, liveness_),
      peers_(network, options.address, options.managers,
             [this] { return overview_.nodes_heard(); }),
      overview_(env_, roster_, liveness_, store_, peers_, options.repair_delay),
      history_(
          {network, rebased_, store_, roster_, liveness_, notaries_, overview_.directory(), memo_}),
      level_keeper_(env_, store_, roster_, overview_),
      keys_(network, meta_, roster_, liveness_, peers_, options.master_key),
      hosts_(network, roster_, liveness_, store_),
      outreach_(network, options.address, roster_, liveness_, hosts_),
      failover_(meta_, roster_, liveness_, hosts_, peers_),
      log_placement_(meta_, roster_, liveness_, overview_, [this] { return leads(kRepairWork); }),
      cleaner_(network, overview_.directory(), copied_,
               {.is_mine = [this](LayerId layer) { return leads(layer); },
                .open_segments =
                    options.open_segments != 0 ? options.open_segments : cleaner::kOpenSegments,
                .images = {.list = [this] { return image_registry_.layers(); },
                           .logged_bytes = std::bind_front(&Manager::logged_bytes, this),
                           .quiet_time = options.repair_delay},
                .cold_after = options.cold_after,
                .has_data_to_convert = std::bind_front(&Manager::has_data_to_convert, this),
                .trusted_hosts = std::bind_front(&Manager::trusted_hosts, this),
                .is_silent =
                    [this](const std::string& name) {
                      const pb::Host* host = roster_.host(name);
                      return host == nullptr || hosts_.is_silent(host->session());
                    }}),
      context_{network, {env_, store_, kOperatorPatience}, roster_, liveness_, overview_, hosts_,
               cleaner_},
      status_(context_, store_, peers_, failover_),
      health_log_(context_, peers_),
      image_registry_(context_.meta, router_, [this](LayerId layer) { return leads(layer); }),
      registry_cache_(env_, store_),
      tasks_(env_),
      server_(network, env_.listen(options.address), router_) {
  store_.on_roster_change = [this](Revision revision) {
    roster_.want(revision);
    peers_.announce(revision);
  };
  store_.await_copy = std::bind_front(&History::await, &history_);
  store_.have_nodes_remember = std::bind_front(&Notaries::remember, &notaries_);
  store_.ask_what_nodes_remember = [this](std::vector<pb::Node> nodes) {
    outreach_.expect(nodes);
    return notaries_.recall(std::move(nodes));
  };
  store_.another_manager_serves = [this] {
    return std::ranges::any_of(peers_.all(), &Peers::Peer::trusts_store);
  };
  store_.ask_for_keys = std::bind_front(&KeyService::derive, &keys_);
  status_.judge_keys = [this](pb::ClusterStatus& status, size_t open_disks) {
    // A layer lists a key only from its first destage.
    const auto or_disks = [=](size_t layers) { return std::max(layers, open_disks); };
    keys_.describe(status, context_.cleaner.layers_to_rekey().transform(or_disks));
    erasures_.describe(status);
  };
  status_.complete = std::bind_front(&Manager::complete, this);
  peers_.self().copies = options.copies;
  context_.has_bucket = options.has_bucket;
  context_.require_room = std::bind_front(&History::require_room, &history_);
  if (!options.was_founded && options.note_founded)
    tasks_.spawn(once_founded(options.note_founded));
  add_routes();
  add_lifecycle_routes();
  const auto sweeps = [this] { return leads(kSweepWork); };
  tasks_.spawn(sweep(meta_, roster_, meta::tickets().text, kTicketLife, sweeps));
  tasks_.spawn(sweep(meta_, roster_, std::string(meta::kReceipts), kReceiptLife, sweeps));
  tasks_.spawn(keep_audit_log_packed(meta_, sweeps));
  tasks_.spawn(reap_temporaries(context_, [this](uint64_t intent) { return leads(intent); }));
  tasks_.spawn(sweep_trash(context_, [this](DiskId disk) { return leads(disk); }));
  tasks_.spawn(forget_pins(context_, [this] { return leads(kPinsWork); }));
  tasks_.spawn(reuse_lost_groups_unasked(context_, [this] { return leads(kRepairWork); }));
  tasks_.spawn(gather_orphans(meta_, roster_, liveness_, [this] { return leads(kRepairWork); }));
  const auto tends_records = [this] { return leads(kRepairWork); };
  tasks_.spawn(let_orders_lapse(meta_, roster_, liveness_, tends_records));
  tasks_.spawn(keep_voters(meta_, roster_, liveness_, tends_records));
  tasks_.spawn(keep_pool_limit(meta_, overview_, options.keep_rebuild_room, tends_records));
  if (options.full_etcd_members) tasks_.spawn(watch_etcd_room(options.full_etcd_members));
  tasks_.spawn(checksummed_.protect_old_records(meta_, sweeps));
  tasks_.spawn(status_.forecast().keep_history(sweeps));
  tasks_.spawn(cleaner_.run());
  tasks_.spawn(image_registry_.run(std::bind_front(&WatchedStore::lately, &store_)));
  for (const auto& service : options.services) tasks_.spawn(service(service_parts_));
  tasks_.spawn(repair::maintain(
      network, overview_.directory(), copied_,
      {.delay = options.repair_delay,
       .reports = [this] { return liveness_.last_pool_reports(); },
       .leads = [this] { return leads(kRepairWork); },
       .pairs_in_use = std::bind_front(&LogPlacement::first_choices, &log_placement_),
       .has_images =
           [this] { return !image_registry_.layers().value_or(std::set<LayerId>()).empty(); },
       .spares = std::bind_front(&Outreach::spares, &outreach_),
       .promise = std::bind_front(&Overview::promise, &overview_),
       .note_overdue = std::bind_front(&Overview::note_overdue, &overview_),
       .note_lost = std::bind_front(&Overview::note_lost, &overview_),
       .pass_over = std::bind_front(&Overview::pass_over, &overview_),
       .split = std::bind_front(&cleaner::Cleaner::set_surplus, &cleaner_),
       .complain = [this](std::string why) { peers_.self().repair_trouble = std::move(why); }}));
}

Task<> Manager::watch_etcd_room(std::function<std::vector<std::string>()> full_members) {
  for (;; co_await env_.sleep(1s)) {
    std::vector<std::string>& full = peers_.self().full_etcd_members = full_members();
    for (const auto& [member, told] : told_of_full_member_) {
      if (env_.now() - told < kFullMemberReportLife) full.push_back(member);
    }
  }
}

Task<> Manager::once_founded(std::function<void()> note) {
  while (roster_.records().revision == 0) co_await roster_.changed().wait();
  if (const Result<> noted = co_await attempt(env_.offload(std::move(note))); !noted) {
    spdlog::warn("{}: after a restart, an empty etcd would pass for a new cluster's",
                 noted.error().what());
  }
}

uint64_t Manager::logged_bytes() const {
  uint64_t bytes = 0;
  for (const pb::Node& node : roster_.records().nodes) {
    if (const auto* log = liveness_.log(node.boot())) bytes += log->report.device_written_bytes();
  }
  return bytes;
}

bool Manager::has_data_to_convert() {
  return std::ranges::any_of(roster_.records().nodes, [this](const pb::Node& node) {
    const auto* pool = liveness_.pool(node.boot());
    return pool != nullptr && pool->report.unencrypted_bytes() > 0;
  });
}

std::vector<std::string> Manager::trusted_hosts() const {
  std::vector<std::string> addresses;
  for (const pb::Host* host : hosts_.serving()) {
    if (host->credential() == 0) addresses.push_back(host->address());
  }
  return addresses;
}

void Manager::add_routes() {
  context_.count_clones = std::bind_front(&ImageRegistry::count_clones, &image_registry_);
  router_.on(cluster::kRead, std::bind_front(&RegistryCache::read, &registry_cache_));
  on(cluster::kCommit, &Manager::commit);
  keys_.route(router_);
  recovery_.route(router_);
  on(cluster::kPulse, &Manager::pulse);
  on(cluster::kIncumbent, &Manager::incumbent);
  on(cluster::kIsSilent, &Manager::is_silent);
  router_.on(cluster::kFigures,
             [this](const pb::FiguresRequest& /*request*/) { return cluster::stamped(env_, {}); });
  router_.on(cluster::kFormerPool,
             std::bind_front(judge_former_pool, std::ref(context_), std::cref(status_.losses())));
  router_.on(admin::kLostSnapshots, std::bind_front(&Losses::lost_snapshots, &status_.losses()));

  route_commands(commands_);
  on(admin::kHello, &Manager::hello);
  on(admin::kStartEra, &Manager::new_era);
  on(admin::kDiskInfo, &Manager::paced_disk_info);
  on(admin::kTrustMetadata, &Manager::trust_metadata);
  router_.on(admin::kReadAuditLog, std::bind_front(read_audit_log, context_.meta));
  router_.on(admin::kCheck,
             std::bind_front(check_while_asked, std::ref(context_), std::ref(requesters_)));
  router_.on(admin::kStatus, std::bind_front(&Status::answer, &status_));
  serve_tenants();
}

void Manager::serve_tenants() {
  context_.quotas = &quotas_;
  context_.make_tenant_key = std::bind_front(&KeyService::make_tenant_key, &keys_);
  router_.on(admin::kListTenants, std::bind_front(&Billing::list, &billing_));
  tasks_.spawn(keep_busy_history(context_, [this] { return leads(kSweepWork); }));
}

void Manager::add_lifecycle_routes() {
  context_.erasures = &erasures_;
  erasures_.route(router_);
}

void Manager::complete(pb::ClusterStatus& status) {
  image_registry_.describe(status, [this](LayerId layer, pb::ImageStatus& image) {
    if (const std::optional<cleaner::ImageCopies> copies = cleaner_.copies_of_image(layer)) {
      image.set_copies(copies->fewest);
      image.set_bytes_without_third_copy(copies->bytes_under_three);
    }
  });
  if (foreigner_heard_ > env_.now() - kReconnection) {
    add(status, "foreign-cluster", pb::Problem::WARNING,
        "nodes or hosts of another cluster are refused",
        "etcd was empty when a manager started, or is not the one that they used",
        "correct the managers' addresses for etcd, put its data back, or empty it again and run "
        "`millpond metadata recover`");
  }
  for (const pb::Node& node : roster_.records().nodes) {
    if (liveness_.node_up(node.boot()) || !outreach_.spares(node.id())) continue;
    add(status, "link-cut", pb::Problem::WARNING,
        fmt::format("node {} reaches no manager", node.name()),
        "hosts find it sound, so it is rebuilt only after an hour",
        "check the network between it and the managers, or stop it");
  }
  status.set_level(overview_.level());
  if (roster_.records().revision != 0) {
    judge_upgrade(status, roster_.records(), peers_);
  }
  timetable_.describe(status);
  access::warn_of_keys(status, context_, peers_);
  history_.describe(status);
}

Task<pb::CommitReply> Manager::commit(pb::CommitRequest request) {
  level_keeper_.check(request);
  if (may_lead_to_deletion(request)) request.set_needs_copy(true);
  return store_.commit(std::move(request));
}

Task<pb::PulseReply> Manager::pulse(pb::Pulse pulse) {
  level_keeper_.check(pulse.heartbeat());
  const pb::Heartbeat& heartbeat = pulse.heartbeat();
  store_.hear_of_pool(heartbeat.pool().sight().cluster());
  for (const pb::PoolReport& pool : heartbeat.more_pools())
    store_.hear_of_pool(pool.sight().cluster());
  if (store_.is_foreign(pulse.cluster())) {
    foreigner_heard_ = env_.now();
    // A recovery finds the copies by these reports.
    if (store_.needs_recovery()) liveness_.hear(heartbeat, pulse.number());
    throw Error(Code::kUnavailable, "its etcd holds another cluster's metadata");
  }
  if (!pulse.full_etcd_member().empty()) {
    told_of_full_member_[pulse.full_etcd_member()] = env_.now();
  }
  // Only a member is believed: word of a later state stops every change to the disks.
  store_.hear_of(pulse.cluster(), pulse.leap(), pulse.revision());
  return answer_pulse(std::move(pulse));
}

Task<pb::PulseReply> Manager::answer_pulse(pb::Pulse pulse) {
  const bool from_peer = !pulse.has_heartbeat();
  const SessionId session = pulse.heartbeat().host().session();
  const uint64_t highest = liveness_.hear(std::move(*pulse.mutable_heartbeat()), pulse.number());
  // Otherwise a process that has outlived a restore would never be given a view again.
  if (pulse.leap() < store_.leap() && pulse.revision() > roster_.records().revision) {
    pulse.clear_revision();
  }
  if (pulse.changed() != 0) roster_.want(pulse.changed());
  pb::PulseReply reply = overview_.answer(pulse, session);
  reply.set_highest_number(highest);
  if (from_peer) {
    reply.set_informed(reply.informed() && !peers_.outheard());
    reply.set_level(cluster::kOwnLevel);
    reply.set_repair_trouble(peers_.self().repair_trouble);
    reply.set_key_trouble(peers_.self().key_trouble);
    reply.set_copies(peers_.self().copies);
    reply.set_master(peers_.self().master);
    for (const std::string& member : peers_.self().full_etcd_members) {
      reply.add_full_etcd_members(member);
    }
    reply.set_cleaned_bytes(cleaner_.cleaned_bytes());
    for (const DiskId disk : failover_.held_back()) reply.add_held_back(disk);
  }
  co_return reply;
}

Task<pb::IncumbentReply> Manager::incumbent(pb::IncumbentQuery query) {
  const Time asked = env_.now();
  const auto last_heard = [&] {
    if (const auto* host = liveness_.host(query.session())) return host->last;
    if (const auto* log = liveness_.log(query.boot())) return log->last;
    return Time::min();
  };
  // A heartbeat from before the question may be the last of a process that has just been killed.
  const auto undecided = [&] {
    const bool lately = last_heard() > env_.now() - kSilence || liveness_.host_up(query.session());
    return last_heard() <= asked && (!liveness_.settled() || lately);
  };
  while (query.listen() && undecided()) co_await env_.sleep(kListenInterval);

  pb::IncumbentReply reply;
  reply.set_up(last_heard() > asked);
  if (const auto* host = liveness_.host(query.session()))
    *reply.mutable_last_report() = host->report;
  co_return reply;
}

Task<pb::SilenceReply> Manager::is_silent(pb::SilenceQuery query) {
  pb::SilenceReply reply;
  reply.set_silent(hosts_.is_silent(query.session()));
  co_return reply;
}

Task<pb::DiskInfo> Manager::paced_disk_info(pb::DiskInfoRequest request) {
  const Time turn = std::max(next_question_, env_.now());
  next_question_ = turn + kBetweenQuestions;
  if (turn > env_.now()) co_await env_.sleep_until(turn);
  co_return co_await disk_info(context_, std::move(request));
}

Task<pb::HelloReply> Manager::hello(pb::HelloRequest request) {
  requesters_.hear(request.requester(), request.clock_ns());
  failover_.announcements.note(request.attaching(), env_.now());
  pb::HelloReply reply;
  if (request.want_revision()) {
    meta::Reader reader(context_.meta,
                        request.can_wait() ? meta::Urgency::kNormal : meta::Urgency::kUrgent);
    reply.set_era(co_await meta::current_era(reader, meta::calendar_for(request.intent())));
    reply.set_revision(reader.revision());
  }
  reply.set_clock_ns(env_.now().time_since_epoch().count());
  if (env_.now() >= gaps_good_until_) {
    gaps_ = overview_.gaps();
    gaps_good_until_ = env_.now() + kGapsGoodForEachHost * std::ssize(roster_.records().hosts);
  }
  reply.set_gaps(gaps_);
  for (const Peers::Peer& peer : peers_.all()) {
    if (!peer.up) reply.add_silent_managers(peer.address);
  }
  co_return reply;
}

Task<pb::HelloReply> Manager::new_era(pb::HelloRequest request) {
  pb::HelloReply reply;
  reply.set_era(co_await meta::start_era(context_.meta, meta::calendar_of(request.era())));
  reply.set_revision(meta::revision_of(reply.era()));
  reply.set_clock_ns(env_.now().time_since_epoch().count());
  co_return reply;
}

Task<pb::AdminDone> Manager::trust_metadata(pb::TrustRequest request) {
  std::vector<std::string> nodes = store_.unheard();
  std::erase_if(nodes, [&](const std::string& node) {
    const auto is_its = [&](const std::string& name) {
      return node == name || node.starts_with(name + ".");
    };
    return !request.machines().empty() && std::ranges::none_of(request.machines(), is_its);
  });
  if (nodes.empty() && !request.machines().empty() && store_.outage()) {
    throw Error(Code::kNotFound, "the metadata is not waiting for {}: see `millpond status`",
                absl::StrJoin(request.machines(), " or "));
  }
  store_.excuse_unheard(nodes);
  co_await roster_.refresh(kOperatorPatience);
  co_return {};
}

}  // namespace

Task<> serve(rpc::Network& network, meta::Store& store, Options options) {
  Manager manager(network, store, options);
  spdlog::info("the manager listens at {}", options.address);
  co_await manager.run();
}

}  // namespace millpond::manager
