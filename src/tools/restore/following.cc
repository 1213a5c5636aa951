#include "tools/restore/following.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "manager/commands/level.h"
#include "protocol/admin/tenants.h"
#include "protocol/keys/keystore.h"
#include "protocol/meta/receipts.h"
#include "protocol/meta/standby.h"
#include "protocol/meta/tenants.h"
#include "runtime/base/mix.h"
#include "runtime/base/wording.h"
#include "runtime/io/usual_time.h"
#include "tools/restore/following_records.h"
#include "tools/restore/own_points.h"
#include "tools/restore/restore_jobs.h"
#include "tools/restore/tenant.h"

namespace millpond::restore {
namespace {

constexpr rpc::Method<pb::FollowOrder, pb::FollowReport> kFollowOnce{0x0b89};
// Likewise, to a manager.
constexpr rpc::Method<pb::FollowOrder, pb::FollowReport> kStandIn{0x0b9e};

constexpr uint64_t kFollowingWork = 440;
constexpr int kFollowerThreads = 16;
constexpr int kThreadsOfRestoreJob = 4;
constexpr Duration kBetweenLooks = 2s;
constexpr Duration kShortestRest = 2s;
constexpr Duration kLongestRest = 1min;
constexpr int kRestPerPass = 4;
constexpr Duration kLongestPass = 24h;
constexpr int64_t kCheckedSeconds = 60;
// Another site's master key is wrapped as the key of a tenant that there cannot be.
constexpr uint32_t kNumberOfMasters = UINT32_MAX;

// All that the other sites' master keys open.
std::vector<bucket::TenantKey> others_keys(bucket::Repository& repository,
                                           const packing::Secret& own,
                                           const pb::Following& following) {
  std::vector<bucket::TenantKey> keys;
  for (const std::string& wrapped : following.masters()) {
    const auto master = keys::unwrap_key(own, kNumberOfMasters, bytes_in(wrapped));
    if (!master) {
      throw Error(Code::kNoKey,
                  "the master key has been replaced: run `millpond backup follow` again");
    }
    std::ranges::copy(repository.store_keys(*master, {}), std::back_inserter(keys));
  }
  return keys;
}

// Makes `own` open all the keys that the others do. Gives the tenants of which other sites than
// `site` have disks.
std::set<std::string> look_for_tenants(bucket::Repository& repository, const packing::Secret& own,
                                       const pb::Following& later, uint64_t site) {
  repository.store_keys(own, others_keys(repository, own, later));
  std::set<std::string> tenants;
  const bucket::Notices notices = repository.notices();
  for (const bucket::SeriesState& each : repository.series()) {
    const bucket::Series& series = each.series;
    if (series.site != site && each.has_points && !notices.say_removed(series.disk, series.site)) {
      tenants.insert(series.tenant);
    }
  }
  return tenants;
}

class Follower {
 public:
  Follower(std::vector<std::string> managers, rpc::Network& network)
      : admin_(network, std::move(managers)), blocking_(network.env()), bucket_(network.env()) {
    admin_.can_wait = true;
  }

  Task<pb::FollowReport> pass(std::string host, pb::FollowOrder order) {
    const Means means{admin_, blocking_, bucket_.open(order.access()), host,
                      order.has_restore() ? kThreadsOfRestoreJob : kFollowerThreads};
    for (const auto& key : offsite::from_messages(order.keys())) means.repository->add_key(key);
    if (order.has_restore()) {
      co_await restore_own_point(means, order.restore());
      co_return {};
    }
    // One at a time, which bounds its memory and threads.
    const Semaphore::Permit turn = co_await turns_.acquire();
    TenantDisks disks(means, Receiver::Purpose::kFollow);
    co_await disks.read(order.tenant(), order.site(), order.tenant_id());
    if (order.tenant_id() == 0 && disks.choice().id != 0) {
      co_await prepare_tenant(admin_, order.tenant(), disks.choice());
    }
    const Receiver::Failures failures = (co_await disks.receive()).failures;
    pb::FollowReport report;
    report.set_tenant_id(disks.choice().id);
    if (failures.empty()) co_return report;
    for (const std::string& tenant : disks.tenants()) report.add_tenants(tenant);
    const auto& [disk, error] = *failures.begin();
    report.set_trouble(fmt::format("{} cannot follow, such as {}: {}",
                                   count_text(failures.size(), "disk"), disk, error.what()));
    co_return report;
  }

 private:
  admin::Client admin_;
  Semaphore turns_;
  BlockingCalls blocking_;
  offsite::BucketClient bucket_;  // goes first, which ends the requests that those threads wait for
};

class FollowingLeader {
 public:
  FollowingLeader(std::optional<bucket::Options> options, std::vector<std::string> hosts,
                  std::vector<std::string> managers, manager::ServiceParts& parts)
      : options_(std::move(options)),
        own_hosts_(std::move(hosts)),
        parts_(parts),
        context_(parts.commands.context),
        follower_(std::move(managers), context_.network) {}

  Task<pb::JoinedBucket> join(pb::JoinBucketRequest request) {
    meta::Reader reader(context_.meta);
    const uint32_t number = (co_await meta::find_tenant(reader, request.tenant())).record.number();
    offsite::OwnKeys own = co_await offsite::own_keys(parts_.keys, request.tenant(), number);
    std::ranges::copy(offsite::from_messages(request.keys()), std::back_inserter(own.keys));
    const auto store = [own](bucket::Repository& repository, const std::stop_token&) {
      repository.store_keys(own.master, own.keys);
    };
    co_await bucket_.run(offsite::access_to(options_), store);
    pb::JoinedBucket joined;
    for (const std::string& each : co_await wrap_masters(request.masters()))
      joined.add_masters(each);
    co_return joined;
  }

  Task<pb::AdminDone> follow_later_tenants(pb::LaterTenantsRequest request) {
    manager::require_tenants_level(context_, "standby disks");
    const std::set<std::string> masters = co_await wrap_masters(request.masters());
    const std::string name(meta::kLaterTenants);
    co_await edit_following(context_, name, [&](const std::optional<pb::Following>& present) {
      pb::Following later;
      later.set_tenant(name);
      later.set_site(request.site());
      later.mutable_masters()->Assign(masters.begin(), masters.end());
      if (present && masters.empty()) *later.mutable_masters() = present->masters();
      return later;
    });
    co_return {};
  }

  Task<pb::AdminDone> find_later_tenants(pb::AdminDone done) {
    meta::Reader reader(context_.meta);
    const auto later = co_await reader.get(meta::followings() / meta::kLaterTenants);
    if (!later) co_return done;
    const packing::Secret own = (co_await parts_.keys.secrets_of(0)).master;
    const auto look = [own, later = later->record, site = context_.roster.records().cluster.id()](
                          bucket::Repository& repository, const std::stop_token&) {
      return look_for_tenants(repository, own, later, site);
    };
    std::set<std::string> tenants = co_await bucket_.run(offsite::access_to(options_), look);
    co_await take_up_tenants(context_, std::move(tenants));
    co_return done;
  }

  Task<pb::PointList> list_points(pb::ListPointsRequest request) {
    meta::Reader reader(context_.meta);
    const pb::Tenant tenant = (co_await meta::find_tenant(reader, request.tenant())).record;
    if (!options_) co_return {};
    const packing::Secret master = (co_await parts_.keys.secrets_of(0)).master;
    const auto list = [=](bucket::Repository& repository, const std::stop_token&) {
      repository.store_keys(master, {});
      return list_own_points(repository, tenant, request);
    };
    co_return co_await bucket_.run(offsite::access_to(options_), list);
  }

  Task<> restore(pb::RestoreJob job) {
    pb::FollowOrder order;
    order.set_tenant(std::string(meta::tenant_of(job.name())));
    *order.mutable_restore() = job;
    if (co_await has_finished(job)) co_return;
    const Result<pb::FollowReport> done = co_await attempt(have_done(std::move(order)));
    // The last commit of an earlier attempt may have been on its way.
    if (!done && !co_await has_finished(job)) throw Error(done.error());
  }

  // For the hosts that may not have the bucket's secret.
  Task<pb::FollowReport> stand_in(pb::FollowOrder order) {
    const std::optional<pb::Host> host = own_host();
    if (!host) throw no_own_host();
    co_return co_await while_up(*host, follower_.pass(host->name(), std::move(order)));
  }

  Task<> run() {
    std::map<std::string, TaskGroup> tenants;
    for (;; co_await env_.sleep(kBetweenLooks)) {
      if (!options_ || !parts_.leads(kFollowingWork)) {
        tenants.clear();
        continue;
      }
      meta::Reader reader(context_.meta, meta::Urgency::kAtLeisure);
      const auto records = co_await attempt(reader.list(meta::followings()));
      if (!records) continue;
      std::set<std::string> names;
      for (const auto& each : *records) {
        if (!each.record.has_ended()) names.insert(each.record.tenant());
      }
      std::erase_if(tenants, [&](const auto& each) { return !names.contains(each.first); });
      for (const std::string& name : names) {
        const auto [entry, is_new] = tenants.try_emplace(name, env_);
        if (is_new) entry->second.spawn(keep_following(name));
      }
    }
  }

 private:
  Task<bool> has_finished(pb::RestoreJob job) {
    meta::Reader reader(context_.meta);
    co_return (co_await reader.get(meta::receipt(finishing_intent(job)))).has_value();
  }

  Task<std::set<std::string>> wrap_masters(google::protobuf::RepeatedPtrField<std::string> plain) {
    const packing::Secret own = (co_await parts_.keys.secrets_of(0)).master;
    std::set<std::string> masters;
    for (const std::string& master : plain) {
      if (master.size() != own.size()) throw Error(Code::kInvalid, "that is no key");
      const auto wrapped =
          keys::wrap_key(own, kNumberOfMasters, load<packing::Secret>(bytes_in(master)));
      masters.emplace(wrapped.begin(), wrapped.end());
    }
    co_return masters;
  }

  // A new clone may need the key of its image's tenant.
  Task<> add_needed_keys(pb::Following following, pb::FollowReport report) {
    if (following.masters().empty() || report.tenants().empty()) co_return;
    const packing::Secret own = (co_await parts_.keys.secrets_of(0)).master;
    const auto store = [=](bucket::Repository& repository, const std::stop_token&) {
      std::vector<bucket::TenantKey> keys = others_keys(repository, own, following);
      std::erase_if(keys, [&](const bucket::TenantKey& key) {
        return std::ranges::count(report.tenants(), key.tenant) == 0;
      });
      repository.store_keys(own, keys);
    };
    co_await bucket_.run(offsite::access_to(options_), store);
  }

  Task<> keep_following(std::string tenant) {
    for (UsualTime usual;;) {
      const Time began = env_.now();
      const Result<pb::FollowReport> report = co_await attempt(pass(tenant));
      co_await attempt(record(tenant, report));
      co_await env_.sleep(std::clamp<Duration>(kRestPerPass * usual.after(env_.now() - began),
                                               kShortestRest, kLongestRest));
    }
  }

  std::optional<pb::Host> own_host() const {
    for (const pb::Host* host : context_.hosts.serving()) {
      if (std::ranges::count(own_hosts_, host->name()) != 0) return *host;
    }
    return std::nullopt;
  }

  Error no_own_host() const {
    return {Code::kUnavailable, "no host is up on the machine of manager {}: run one there",
            parts_.peers.self().address};
  }

  Task<pb::FollowReport> pass(std::string tenant) {
    if (tenant == meta::kLaterTenants) {
      co_await find_later_tenants({});
      co_return {};
    }
    meta::Reader reader(context_.meta);
    const auto following = co_await reader.get(meta::followings() / tenant);
    if (!following) co_return {};
    const auto record = co_await attempt(meta::find_tenant(reader, tenant));
    if (!record && record.error().code() == Code::kNotFound && !following->record.makes_tenant()) {
      co_await edit_following(context_, tenant, [](const auto&) { return std::nullopt; });
      co_return {};
    }
    pb::FollowOrder order;
    order.set_tenant(tenant);
    order.set_site(following->record.site());
    order.set_tenant_id(following->record.tenant_id());
    const pb::FollowReport report = co_await have_done(std::move(order));
    co_await add_needed_keys(following->record, report);
    co_return report;
  }

  Task<pb::FollowReport> have_done(pb::FollowOrder order) {
    const auto secrets = co_await parts_.keys.secrets_of(0);
    *order.mutable_access() = offsite::access_to(options_);
    const auto unlock = [secrets](bucket::Repository& repository, const std::stop_token&) {
      return repository.unlock(secrets.master);
    };
    *order.mutable_keys() = offsite::to_messages(co_await bucket_.run(order.access(), unlock));
    std::vector<std::string> hosts;
    try {
      hosts = offsite::hosts_for_bucket(context_);
    } catch (const Error&) {  // NOLINT(bugprone-empty-catch): this manager stands in
    }
    if (hosts.empty()) {
      co_return co_await (own_host() ? stand_in(std::move(order)) : ask_others(std::move(order)));
    }
    // Every manager chooses the same host, which remembers the points that it has read.
    const auto rank = [&](const std::string& host) {
      return mix(std::hash<std::string>()(host), std::hash<std::string>()(order.tenant()));
    };
    const pb::Host host = *context_.roster.host(std::ranges::max(hosts, {}, rank));
    co_return co_await while_up(
        host, context_.network.peer(host.address()).call(kFollowOnce, order, kLongestPass));
  }

  // Only a manager's own machine has a socket that it can open.
  Task<pb::FollowReport> ask_others(pb::FollowOrder order) {
    Result<pb::FollowReport> report = std::unexpected(no_own_host());
    for (const manager::Peers::Peer& peer : parts_.peers.all()) {
      if (&peer == &parts_.peers.self() || !peer.up) continue;
      auto answer = co_await attempt(while_alive(
          context_.network.peer(peer.address).call(kStandIn, order, kLongestPass),
          [&peer] { return peer.up; }, "manager " + peer.address));
      // One of 0.9.0 does not know the method.
      if (!answer && answer.error().code() == Code::kInvalid) continue;
      report = std::move(answer);
      if (report || report.error().code() != Code::kUnavailable) break;
    }
    co_return unwrap(std::move(report));
  }

  Task<pb::FollowReport> while_up(const pb::Host& host, Task<pb::FollowReport> work) {
    const auto is_up = [this, session = host.session()] {
      return !context_.hosts.is_silent(session) && context_.liveness.host_up(session);
    };
    return while_alive(std::move(work), is_up, "host " + host.name());
  }

  Task<pb::FollowReport> while_alive(Task<pb::FollowReport> work, std::function<bool()> is_alive,
                                     std::string worker) {
    const Promise<pb::FollowReport> report;
    TaskGroup call(env_);
    call.spawn(relay(std::move(work), report));
    while (!report.is_ready()) {
      co_await attempt(report.get(env_.now() + kBetweenLooks));
      if (!is_alive()) report.fail(Error(Code::kUnavailable, "{} has stopped answering", worker));
    }
    co_return co_await report.get();
  }

  Task<> record(std::string tenant, Result<pb::FollowReport> report) {
    const std::string trouble = report ? report->trouble() : report.error().what();
    co_await edit_following(context_, tenant, [&](std::optional<pb::Following> following) {
      if (!following) return following;
      const bool is_news = trouble != following->trouble();
      if (is_news && !trouble.empty()) spdlog::warn("following tenant {}: {}", tenant, trouble);
      following->set_trouble(trouble);
      if (!report) return following;
      if (is_news || env_.unix_seconds() >= following->checked() + kCheckedSeconds) {
        following->set_checked(env_.unix_seconds());
      }
      if (following->makes_tenant() && report->tenant_id() != 0) {
        following->set_tenant_id(report->tenant_id());
        following->clear_makes_tenant();
      }
      return following;
    });
  }

  const std::optional<bucket::Options> options_;
  const std::vector<std::string> own_hosts_;
  manager::ServiceParts& parts_;
  manager::Context& context_;
  Env& env_ = context_.env();
  offsite::BucketClient bucket_{env_};
  Follower follower_;
};

}  // namespace

Task<> prepare_tenant(admin::Client& admin, std::string tenant, TenantChoice choice) {
  pb::TenantRequest creation;
  creation.set_name(tenant);
  const auto made = co_await attempt(admin.call(admin::kCreateTenant, creation));
  if (!made && made.error().code() != Code::kExists) throw Error(made.error());
  if (!choice.is_adopted) co_return;
  pb::FollowRequest request;
  request.set_tenant(tenant);
  request.set_tenant_id(choice.id);
  co_await admin.call(kAdoptTenant, request);
}

Task<> lead_following(std::optional<bucket::Options> options, std::vector<std::string> hosts,
                      std::vector<std::string> managers, manager::ServiceParts& parts) {
  const auto leader = std::make_shared<FollowingLeader>(std::move(options), std::move(hosts),
                                                        std::move(managers), parts);
  parts.commands.router.on(kJoinBucket, std::bind_front(&FollowingLeader::join, leader));
  parts.commands.router.on(kStandIn, std::bind_front(&FollowingLeader::stand_in, leader));
  parts.commands.on(kFollow, follow);
  parts.commands.on(kStopFollowing, stop_following);
  parts.commands.on(kForgetFollowing, forget_following);
  parts.commands.on(kAdoptTenant, adopt_tenant);
  parts.commands.router.on(kFollowLaterTenants,
                           std::bind_front(&FollowingLeader::follow_later_tenants, leader));
  parts.commands.router.on(kFindLaterTenants,
                           std::bind_front(&FollowingLeader::find_later_tenants, leader));
  parts.commands.router.on(admin::kListPoints,
                           std::bind_front(&FollowingLeader::list_points, leader));
  TaskGroup restores(parts.commands.context.env());
  restores.spawn(lead_restores(parts, std::bind_front(&FollowingLeader::restore, leader)));
  co_await leader->run();
}

Task<> serve_following(std::string host, std::vector<std::string> managers,
                       cluster::Workplace place, rpc::Router& router) {
  const auto follower = std::make_shared<Follower>(std::move(managers), place.network);
  router.on(kFollowOnce, std::bind_front(&Follower::pass, follower, std::move(host)));
  co_await place.network.env().sleep_until(kNever);
}

}  // namespace millpond::restore
