#include "tools/restore/following.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "manager/commands/level.h"
#include "protocol/meta/standby.h"
#include "protocol/meta/tenants.h"
#include "runtime/base/mix.h"
#include "runtime/base/wording.h"
#include "tools/restore/tenant.h"

namespace millpond::restore {
namespace {

constexpr rpc::Method<pb::FollowOrder, pb::FollowReport> kFollowOnce{0x0b89};

constexpr uint64_t kFollowingWork = 440;
constexpr int kFollowerThreads = 16;
constexpr Duration kBetweenLooks = 2s;
constexpr Duration kShortestRest = 2s;
constexpr Duration kLongestRest = 1min;
constexpr int kRestPerPass = 4;
constexpr Duration kLongestPass = 24h;
constexpr int64_t kCheckedSeconds = 60;

bucket::TenantKey from_message(const pb::SiteKey& message) {
  bucket::TenantKey key{.tenant = message.tenant(), .number = message.number()};
  if (message.secret().size() != key.secret.size()) throw Error(Code::kInvalid, "that is no key");
  std::ranges::copy(message.secret(), key.secret.begin());
  return key;
}

Task<bool> try_follow(manager::Context& context, const pb::FollowRequest& request) {
  meta::Reader reader(context.meta);
  co_await meta::find_tenant(reader, request.tenant());
  const meta::Key<pb::Following> key = meta::followings() / request.tenant();
  const auto present = co_await reader.get(key);
  if (present && present->record.site() == request.site()) co_return true;
  pb::Following following;
  following.set_tenant(request.tenant());
  following.set_site(request.site());
  meta::Transaction transaction(context.meta);
  transaction.expect(key, present ? present->revision : 0);
  transaction.put(key, following);
  co_return (co_await transaction.commit()).has_value();
}

Task<pb::AdminDone> follow(manager::Context& context, pb::FollowRequest request) {
  manager::require_tenants_level(context, "standby disks");
  co_await manager::converge(context, [&] { return try_follow(context, request); });
  co_return {};
}

Task<> erase_following(meta::Client meta, meta::Versioned<pb::Following> following) {
  meta::Transaction transaction(meta);
  transaction.expect(meta::followings() / following.record.tenant(), following.revision);
  transaction.erase(meta::followings() / following.record.tenant());
  co_await transaction.commit();
}

Task<bool> try_stop_following(meta::Client meta, std::string tenant, pb::FollowedTenants& found) {
  meta::Reader reader(meta);
  bool is_done = true;
  for (const auto& following : co_await reader.list(meta::followings())) {
    if (!tenant.empty() && following.record.tenant() != tenant) continue;
    is_done = false;
    *found.add_tenants() = following.record;
    co_await erase_following(meta, following);
  }
  co_return is_done;
}

Task<pb::FollowedTenants> stop_following(manager::Context& context, pb::FollowRequest request) {
  pb::FollowedTenants found;
  co_await manager::converge(
      context, [&] { return try_stop_following(context.meta, request.tenant(), found); });
  co_return found;
}

class FollowingLeader {
 public:
  FollowingLeader(std::optional<bucket::Options> options, manager::ServiceParts& parts)
      : options_(std::move(options)), parts_(parts), context_(parts.commands.context) {}

  Task<pb::AdminDone> join(pb::JoinBucketRequest request) {
    meta::Reader reader(context_.meta);
    const uint32_t number = (co_await meta::find_tenant(reader, request.tenant())).record.number();
    const auto secrets = co_await parts_.keys.secrets_of(number);
    std::vector<bucket::TenantKey> keys{{request.tenant(), number, secrets.tenant}};
    for (const pb::SiteKey& key : request.keys()) keys.push_back(from_message(key));
    const auto store = [secrets, keys](bucket::Repository& repository, const std::stop_token&) {
      repository.store_keys(secrets.master, keys);
    };
    co_await bucket_.run(offsite::access_to(options_), store);
    co_return {};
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
      for (const auto& each : *records) names.insert(each.record.tenant());
      std::erase_if(tenants, [&](const auto& each) { return !names.contains(each.first); });
      for (const std::string& name : names) {
        const auto [entry, is_new] = tenants.try_emplace(name, env_);
        if (is_new) entry->second.spawn(keep_following(name));
      }
    }
  }

 private:
  Task<> keep_following(std::string tenant) {
    for (;;) {
      const Time began = env_.now();
      const Result<pb::FollowReport> report = co_await attempt(pass(tenant));
      co_await attempt(record(tenant, report));
      co_await env_.sleep(
          std::clamp<Duration>(kRestPerPass * (env_.now() - began), kShortestRest, kLongestRest));
    }
  }

  Task<pb::FollowReport> pass(std::string tenant) {
    meta::Reader reader(context_.meta);
    const auto following = co_await reader.get(meta::followings() / tenant);
    if (!following) co_return {};
    const auto record = co_await attempt(meta::find_tenant(reader, tenant));
    if (!record && record.error().code() == Code::kNotFound) {
      co_await erase_following(context_.meta, *following);
    }
    const auto secrets = co_await parts_.keys.secrets_of(unwrap(record).record.number());
    pb::FollowOrder order;
    *order.mutable_access() = offsite::access_to(options_);
    order.set_tenant(tenant);
    order.set_site(following->record.site());
    const auto unlock = [secrets](bucket::Repository& repository, const std::stop_token&) {
      return repository.unlock(secrets.master);
    };
    for (const bucket::TenantKey& key : co_await bucket_.run(order.access(), unlock)) {
      *order.add_keys() = to_message(key);
    }
    // Every manager chooses the same host, which remembers the points that it has read.
    const auto rank = [&](const std::string& host) {
      return mix(std::hash<std::string>()(host), std::hash<std::string>()(tenant));
    };
    const pb::Host host =
        *context_.roster.host(std::ranges::max(offsite::hosts_for_bucket(context_), {}, rank));
    const Promise<pb::FollowReport> report;
    TaskGroup call(env_);
    call.spawn(relay(context_.network.peer(host.address()).call(kFollowOnce, order, kLongestPass),
                     report));
    while (!report.is_ready()) {
      co_await attempt(report.get(env_.now() + kBetweenLooks));
      if (context_.hosts.is_silent(host.session()) || !context_.liveness.host_up(host.session())) {
        report.fail(Error(Code::kUnavailable, "host {} has stopped answering", host.name()));
      }
    }
    co_return co_await report.get();
  }

  Task<> record(std::string tenant, Result<pb::FollowReport> report) {
    const meta::Key<pb::Following> key = meta::followings() / tenant;
    meta::Reader reader(context_.meta);
    auto present = co_await reader.get(key);
    if (!present) co_return;
    pb::Following& following = present->record;
    const std::string trouble = report ? report->trouble() : report.error().what();
    const bool is_due = report && env_.unix_seconds() >= following.checked() + kCheckedSeconds;
    if (trouble == following.trouble() && !is_due) co_return;
    if (!trouble.empty()) spdlog::warn("following tenant {}: {}", tenant, trouble);
    following.set_trouble(trouble);
    if (report) following.set_checked(env_.unix_seconds());
    meta::Transaction transaction(context_.meta);
    transaction.expect(key, present->revision);
    transaction.put(key, following);
    co_await transaction.commit();
  }

  const std::optional<bucket::Options> options_;
  manager::ServiceParts& parts_;
  manager::Context& context_;
  Env& env_ = context_.env();
  offsite::BucketClient bucket_{env_};
};

class Follower {
 public:
  Follower(std::string host, std::vector<std::string> managers, rpc::Network& network)
      : host_(std::move(host)),
        admin_(network, std::move(managers)),
        blocking_(network.env()),
        bucket_(network.env()) {
    admin_.can_wait = true;
  }

  // One at a time, which bounds the host's memory and threads.
  Task<pb::FollowReport> pass(pb::FollowOrder order) {
    const Semaphore::Permit turn = co_await turns_.acquire();
    const Means means{admin_, blocking_, bucket_.open(order.access()), host_, kFollowerThreads};
    for (const pb::SiteKey& key : order.keys()) means.repository->add_key(from_message(key));
    TenantDisks disks(means, Receiver::Purpose::kFollow);
    co_await disks.read(order.tenant(), order.site());
    const Receiver::Failures failures = (co_await disks.receive()).failures;
    pb::FollowReport report;
    if (failures.empty()) co_return report;
    const auto& [disk, error] = *failures.begin();
    report.set_trouble(fmt::format("{} cannot follow, such as {}: {}",
                                   count_text(failures.size(), "disk"), disk, error.what()));
    co_return report;
  }

 private:
  const std::string host_;
  admin::Client admin_;
  Semaphore turns_;
  BlockingCalls blocking_;
  offsite::BucketClient bucket_;  // goes first, which ends the requests that those threads wait for
};

}  // namespace

pb::SiteKey to_message(const bucket::TenantKey& key) {
  pb::SiteKey message;
  message.set_tenant(key.tenant);
  message.set_number(key.number);
  message.set_secret(key.secret.data(), key.secret.size());
  return message;
}

Task<> lead_following(std::optional<bucket::Options> options, manager::ServiceParts& parts) {
  const auto leader = std::make_shared<FollowingLeader>(std::move(options), parts);
  parts.commands.router.on(kJoinBucket, std::bind_front(&FollowingLeader::join, leader));
  parts.commands.on(kFollow, follow);
  parts.commands.on(kStopFollowing, stop_following);
  co_await leader->run();
}

Task<> serve_following(std::string host, std::vector<std::string> managers,
                       cluster::Workplace place, rpc::Router& router) {
  const auto follower =
      std::make_shared<Follower>(std::move(host), std::move(managers), place.network);
  router.on(kFollowOnce, std::bind_front(&Follower::pass, follower));
  co_await place.network.env().sleep_until(kNever);
}

}  // namespace millpond::restore
