#include "tools/cli/restore_commands.h"

#include <fmt/chrono.h>

#include <algorithm>
#include <array>
#include <charconv>

#include "protocol/admin/tenants.h"
#include "protocol/meta/tenants.h"
#include "runtime/io/task_group.h"
#include "tools/bucket/s3.h"
#include "tools/cli/bucket_commands.h"
#include "tools/cli/output.h"
#include "tools/cli/progress.h"
#include "tools/cli/staging.h"
#include "tools/restore/following.h"
#include "tools/restore/one_point.h"
#include "tools/restore/tenant.h"

namespace millpond::cli {
namespace {

using restore::Receiver;
using restore::TenantDisks;

constexpr int kRestoreThreads = 64;
constexpr Duration kLongestStall = 30s;

struct RestoreArguments {
  std::string point;
  std::string name;
  std::vector<std::string> names;
  std::vector<std::string> key_files;
  uint64_t site = 0;
  bool all = false;
  bool demote = false;
  bool as_is = false;
  bool with_removed = false;
  bool take_over = false;
};

struct OpenBucket {
  std::shared_ptr<bucket::Repository> repository;
  std::vector<bucket::TenantKey> keys;     // that the given recovery keys open
  std::vector<packing::Secret> masters{};  // those themselves
};

// This site's own points may be among the other's.
OpenBucket open_for_restore(Context& context, const std::vector<std::string>& key_files) {
  if (key_files.empty() || !context.config().backup) return {open_bucket(context, key_files), {}};
  OpenBucket bucket;
  bucket.repository =
      std::make_shared<bucket::Repository>(bucket::open_s3(*context.config().backup));
  for (const std::string& file : key_files) {
    std::ranges::copy(
        bucket.repository->unlock(bucket.masters.emplace_back(read_recovery_key(file))),
        std::back_inserter(bucket.keys));
  }
  try {
    bucket.repository->unlock(config::load_master_key(context.config().master_key).secret);
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch): a point that needs it will say so
  }
  return bucket;
}

uint64_t parse_site(const std::string& text) {
  uint64_t site = 0;
  const char* const end = text.data() + text.size();
  if (!text.empty() && (std::from_chars(text.data(), end, site, 16).ptr != end || site == 0)) {
    throw CLI::ValidationError("--site", "give the site's 16 hexadecimal digits");
  }
  return site;
}

bool has_settings(const pb::TenantInfo& tenant) {
  return tenant.has_quota_bytes() || tenant.has_max_disks() || tenant.weight() > 1 ||
         tenant.has_max_snapshots_per_disk() || tenant.disk_operations_per_second() != 0 ||
         tenant.disk_bytes_per_second() != 0;
}

// Those with a whole point, of one tenant or of all.
Task<std::vector<std::string>> list_standbys(admin::Client& admin, std::string tenant) {
  pb::ListDisksRequest request;
  request.set_tenant(std::move(tenant));
  request.set_brief(true);
  const pb::DiskList list = co_await admin.call(admin::kListDisks, request);
  std::vector<std::string> names;
  for (const pb::DiskInfo& disk : list.disks()) {
    if (!disk.standby().snapshot().empty()) names.push_back(disk.name());
  }
  co_return names;
}

// Gives how many it has promoted.
Task<size_t> promote_disks(Context& context, admin::Client& admin, pb::PromoteRequest request) {
  if (request.names().empty() && request.removed().empty()) co_return 0;
  request.mutable_intent()->set_must_be_noted(true);
  const pb::Outcomes outcomes = co_await admin.call(admin::kPromote, request);
  context.report_failures(outcomes);
  co_return std::ranges::count(outcomes.outcomes(), 0U, &pb::Outcome::code);
}

// The choices that have been made for one tenant, as in a Following.
struct TenantSource {
  uint64_t site = 0;
  uint64_t id = 0;
};

Task<> forget_following(std::string tenant, admin::Client& admin) {
  pb::FollowRequest request;
  request.set_tenant(tenant);
  co_await admin.call(restore::kForgetFollowing, request);
}

void report_removed(const std::string& tenant, const std::vector<std::string>& names) {
  if (names.empty()) return;
  fmt::print(stderr,
             "Tenant {}: {} left out, having been removed, such as {}. `backup restore --all "
             "--with-removed` takes them too.\n",
             tenant, count_text(names.size(), "disk"), names.front());
}

// One command's use of the bucket. All its names are full ones.
class Restoration {
 public:
  Restoration(Context& context, const RestoreArguments& arguments, const restore::Means& means,
              const OpenBucket& bucket)
      : context_(context), arguments_(arguments), means_(means), bucket_(bucket) {}

  // The tenants that have an image of another's clone.
  Task<std::set<std::string>> lenders() {
    return means_.blocking.run([repository = means_.repository](const std::stop_token&) {
      std::set<std::string> tenants;
      std::vector<bucket::Verified::Fault> unopened;
      for (const pb::RestorePoint& point : repository->list({}, &unopened)) {
        const std::string_view tenant = meta::tenant_of(point.image().disk());
        if (point.has_image() && tenant != meta::tenant_of(point.name().disk())) {
          tenants.emplace(tenant);
        }
      }
      return tenants;
    });
  }

  Task<> restore_one(restore::PointMeant meant) {
    const restore::Wanted& wanted = meant.wanted;
    Receiver receiver(means_, Receiver::Purpose::kOneDisk);
    const std::set names{wanted.disk};
    co_await receiver.look_at(names);
    const pb::HeldDisk* held = receiver.held(wanted.disk);
    if (held != nullptr && (!held->has_standby() || !held->standby().snapshot().empty())) {
      throw meta::disk_exists(wanted.disk);
    }
    if (meant.tenant.is_adopted) {
      co_await restore::prepare_tenant(admin_, std::string(meta::tenant_of(wanted.disk)),
                                       meant.tenant);
    }
    const std::vector all{wanted};
    for (const auto& [disk, error] : co_await receiver.receive(all)) throw Error(error);
    fmt::print(stderr, "Restored {} from {}@{}: {} of data in {:.1f} s.\n", wanted.disk,
               wanted.point.name().disk(), wanted.point.snapshot(), human_size(*means_.bytes),
               whole_.elapsed_seconds());
    if (wanted.is_copy || wanted.takes_over) co_return;
    fmt::print(stderr, "It is a copy, which gets no backups until `millpond backup promote {}`.\n",
               wanted.disk);
  }

  Task<> find_damaged(std::set<std::string> standbys, std::set<std::string>& damaged) {
    Receiver receiver(means_, Receiver::Purpose::kOneDisk);
    damaged = co_await damaged_among(std::move(standbys), receiver);
  }

  // A follower may be doing the same, and then takes the disk from this command.
  Task<> mend(std::string standby) {
    if (co_await attempt(mend_once(standby))) co_return;
    co_await until_nothing_arrives(standby);
    co_await mend_once(std::move(standby));
  }

  Task<> mend_once(std::string standby) {
    Receiver receiver(means_, Receiver::Purpose::kOneDisk);
    const std::set names{standby};
    if ((co_await damaged_among(names, receiver)).empty()) co_return;
    if (co_await receiver.mend_and_promote(standby)) co_return;
    complain(fmt::format("warning: {} has lost blocks of a point that the bucket no longer has",
                         standby));
  }

  Task<> restore_tenant(std::string tenant, TenantSource source) {
    TenantDisks disks(means_, Receiver::Purpose::kRestore);
    if (arguments_.take_over || !arguments_.all) disks.take_over();
    if (!co_await prepare(disks, tenant, source)) {
      report_removed(tenant, (co_await disks.receive()).removed);
      co_return co_await end_promotion(tenant);
    }
    if (const Result<> joined = co_await attempt(join_bucket(disks, tenant)); !joined) {
      complain(fmt::format(
          "warning: this cluster's recovery key will not open the backups of tenant {} without "
          "the other site's ({}). To mend that, run this again",
          tenant, joined.error().what()));
    }
    const TenantDisks::Summary summary = co_await disks.receive();
    if (!summary.received.empty()) context_.note_effect();
    for (const auto& [disk, error] : summary.failures) context_.report_failure(disk, error.what());
    size_t refused = 0;
    const std::array requests{summary.copies, summary.takeover};
    for (const pb::PromoteRequest& request : requests) {
      refused += request.names().size() - co_await promote_disks(context_, admin_, request);
    }
    if (!disks.is_empty()) co_await give_settings(tenant, disks.settings());
    for (const std::string& disk : summary.without_mates) {
      complain(fmt::format(
          "warning: the bucket has no instant with all the disks of {}'s VM. Each is at its newest",
          disk));
    }
    fmt::print(stderr, "Tenant {}: {} made ready, {} there already, {} failed; {} in {:.1f} s.\n",
               tenant,
               count_text(summary.ready.size() - std::min(refused, summary.ready.size()), "disk"),
               summary.present.size(), summary.failures.size() + refused, human_size(*means_.bytes),
               whole_.elapsed_seconds());
    report_removed(tenant, summary.removed);
    if (!summary.copies.names().empty()) {
      fmt::print(stderr,
                 "Tenant {}: these are copies, which get no backups until you run this "
                 "again with --take-over.\n",
                 tenant);
    }
    if (summary.failures.empty() && refused == 0) co_await end_promotion(tenant);
  }

  Task<> follow(std::string tenant, TenantSource source) {
    TenantDisks disks(means_, Receiver::Purpose::kFollow);
    if (!co_await prepare(disks, tenant, source)) co_return;
    pb::DemoteRequest demotion = disks.demotion();
    if (!demotion.names().empty() && !arguments_.demote) {
      throw Error(Code::kExists,
                  "this cluster has {} that the bucket has too, such as {}. To make them standbys, "
                  "stop their VMs and add --demote. What the other site lacks is kept as snapshots",
                  count_text(demotion.names_size(), "disk"), demotion.names(0));
    }
    pb::JoinBucketRequest join = joining(disks, tenant);
    for (const auto& master : bucket_.masters) join.add_masters(master.data(), master.size());
    const pb::JoinedBucket joined = co_await admin_.call(restore::kJoinBucket, join);
    demotion.mutable_intent()->set_must_be_noted(true);
    demotion.set_snapshot(
        fmt::format("unsent-{:%Y%m%d-%H%M%S}", fmt::gmtime(admin_.env().unix_seconds())));
    context_.report_failures(co_await admin_.call(admin::kDemote, demotion));
    pb::FollowRequest request;
    request.set_tenant(tenant);
    request.set_site(source.site);
    request.set_tenant_id(disks.choice().id);
    *request.mutable_masters() = joined.masters();
    co_await admin_.call(restore::kFollow, request);
    context_.note_effect();
    fmt::print(stderr, "Tenant {} follows the bucket. `millpond status` shows its lag.\n", tenant);
  }

 private:
  Task<> until_nothing_arrives(std::string standby) {
    pb::HeldDisksRequest question;
    question.add_names(standby);
    Env& env = admin_.env();
    uint64_t through = 0;
    for (Time moved = env.now(); env.now() < moved + kLongestStall; co_await env.sleep(500ms)) {
      const pb::HeldDisks held = co_await admin_.call(admin::kHeldDisks, question);
      if (held.disks().empty() || !held.disks(0).standby().has_receiving()) co_return;
      const uint64_t reached = held.disks(0).standby().receiving().through();
      if (std::exchange(through, reached) != reached) moved = env.now();
    }
  }

  static Task<std::set<std::string>> damaged_among(std::set<std::string> names,
                                                   Receiver& receiver) {
    co_await receiver.look_for_losses();
    co_await receiver.look_at(names);
    std::erase_if(names, [&](const std::string& name) {
      return receiver.held(name) == nullptr || !receiver.has_lost_blocks(*receiver.held(name));
    });
    co_return names;
  }

  // False for a tenant that is not here, and has only removed disks, unless it was named. Its quota
  // comes last, since it may have more than that allows.
  Task<bool> prepare(TenantDisks& disks, std::string tenant, TenantSource source) {
    co_await disks.read(tenant, source.site, source.id);
    // A tenant that was followed may have been erased since.
    if (disks.is_empty() && (arguments_.all || disks.is_follower())) {
      throw Error(Code::kNotFound, "the bucket has no restore point of tenant {}", tenant);
    }
    if (arguments_.with_removed) disks.take_removed();
    const bool is_named = !context_.scope.tenant.empty() && !disks.is_empty();
    if (disks.has_only_removed() && !disks.is_here() && !is_named) co_return false;
    co_await restore::prepare_tenant(admin_, tenant, disks.choice());
    co_return true;
  }

  Task<> end_promotion(std::string tenant) {
    if (!arguments_.all) co_await forget_following(std::move(tenant), admin_);
  }

  pb::JoinBucketRequest joining(const TenantDisks& disks, const std::string& tenant) const {
    pb::JoinBucketRequest request;
    request.set_tenant(tenant);
    const std::set<std::string> needed = disks.tenants();
    std::vector<bucket::TenantKey> keys = bucket_.keys;
    std::erase_if(keys, [&](const bucket::TenantKey& key) { return !needed.contains(key.tenant); });
    *request.mutable_keys() = offsite::to_messages(keys);
    return request;
  }

  Task<> join_bucket(const TenantDisks& disks, std::string tenant) {
    if (!arguments_.key_files.empty())
      co_await admin_.call(restore::kJoinBucket, joining(disks, tenant));
  }

  Task<> give_settings(std::string tenant, pb::Tenant settings) {
    pb::ListTenantsRequest question;
    question.set_name(tenant);
    if (has_settings((co_await admin_.call(admin::kListTenants, question)).tenants(0))) co_return;
    pb::TenantRequest request;
    request.set_name(tenant);
    *request.mutable_quota() = settings.quota();
    request.set_weight(settings.weight());
    request.set_disk_operations_per_second(settings.disk_operations_per_second());
    request.set_disk_bytes_per_second(settings.disk_bytes_per_second());
    co_await admin_.call(admin::kSetTenant, request);
  }

  Context& context_;
  const RestoreArguments& arguments_;
  const restore::Means& means_;
  const OpenBucket& bucket_;
  admin::Client& admin_ = means_.admin;
  const Progress whole_;
};

using TenantSites = std::map<std::string, TenantSource>;
using TenantStep = Task<> (Restoration::*)(std::string, TenantSource);

// One tenant's failure does not stop the others. Those that lend images come last: an image goes
// to its own disk only while that is a standby.
Task<> on_each_tenant(Context& context, TenantSites tenants, TenantStep step,
                      Restoration& restoration) {
  std::vector<std::pair<std::string, TenantSource>> ordered(tenants.begin(), tenants.end());
  if (ordered.size() > 1) {
    const std::set<std::string> lenders = co_await restoration.lenders();
    std::ranges::stable_partition(ordered,
                                  [&](const auto& each) { return !lenders.contains(each.first); });
  }
  for (const auto& [tenant, source] : ordered) {
    const Result<> done = co_await attempt((restoration.*step)(tenant, source));
    if (!done) context.report_failure(tenant, done.error().what());
  }
}

Task<> show_bytes(Env& env, const restore::Means& means, std::string& activity) {
  for (;; co_await env.sleep(250ms)) {
    if (*means.bytes != 0) activity = "Restoring: " + human_size(*means.bytes);
  }
}

using RestoreWork = std::function<Task<>(Restoration&)>;

Task<> restore_on_loop(Context& context, const RestoreArguments& arguments,
                       const OpenBucket& bucket, std::string host, const RestoreWork& work,
                       std::string& activity, admin::Client& admin) {
  admin.can_wait = true;
  BlockingCalls blocking(admin.env());
  const restore::Means means{admin, blocking, bucket.repository, std::move(host), kRestoreThreads};
  Restoration restoration(context, arguments, means, bucket);
  TaskGroup display(admin.env());
  display.spawn(show_bytes(admin.env(), means, activity));
  co_await work(restoration);
}

void run_restoration(Context& context, const RestoreArguments& arguments, const OpenBucket& bucket,
                     const std::string& host, const RestoreWork& work) {
  std::string activity = "Reading the bucket";
  context.ask(activity, [&](admin::Client& admin) {
    return restore_on_loop(context, arguments, bucket, host, work, activity, admin);
  });
}

// That of `--tenant`, or else all that have points.
TenantSites tenants_meant(const Context& context, const OpenBucket& bucket, uint64_t site) {
  if (!context.scope.tenant.empty()) return {{context.scope.tenant, {site}}};
  TenantSites tenants;
  for (const pb::PointName& name : bucket.repository->names()) {
    tenants.emplace(meta::tenant_of(name.disk()), TenantSource{site});
  }
  if (tenants.empty()) throw Error(Code::kNotFound, "the bucket has no restore point");
  return tenants;
}

void run_restore(Context& context, const RestoreArguments& arguments) {
  if (arguments.all != arguments.point.empty()) throw CLI::RequiredError("DISK or --all");
  const OpenBucket bucket = open_for_restore(context, arguments.key_files);
  const std::string host = local_host(context);
  if (arguments.all) {
    return run_restoration(context, arguments, bucket, host,
                           std::bind_front(on_each_tenant, std::ref(context),
                                           tenants_meant(context, bucket, arguments.site),
                                           &Restoration::restore_tenant));
  }
  const meta::Path path = meta::parse_path(context.scope.full(arguments.point));
  const std::string name = arguments.name.empty()
                               ? path.disk
                               : meta::parse_full_name(context.scope.full(arguments.name));
  pb::HeldDisksRequest question;
  question.set_tenant(std::string(meta::tenant_of(path.disk)));
  const restore::PointMeant meant = restore::point_meant(
      *bucket.repository, path, name, context.call(admin::kHeldDisks, question), arguments.site);
  run_restoration(context, arguments, bucket, host,
                  [&](Restoration& restoration) { return restoration.restore_one(meant); });
}

void run_follow(Context& context, const RestoreArguments& arguments) {
  const OpenBucket bucket = open_for_restore(context, arguments.key_files);
  run_restoration(
      context, arguments, bucket, "",
      std::bind_front(on_each_tenant, std::ref(context),
                      tenants_meant(context, bucket, arguments.site), &Restoration::follow));
  if (!context.scope.tenant.empty()) return;
  pb::LaterTenantsRequest later;
  later.set_site(arguments.site);
  for (const packing::Secret& master : bucket.masters)
    later.add_masters(master.data(), master.size());
  context.call(restore::kFollowLaterTenants, later);
}

// Finds the tenants that were followed, and those whose promotion has been cut short.
Task<> stop_following(std::string tenant, TenantSites& tenants, admin::Client& admin) {
  pb::FollowRequest request;
  request.set_tenant(tenant);
  const pb::FollowedTenants stopped = co_await admin.call(restore::kStopFollowing, request);
  for (const pb::Following& each : stopped.tenants())
    tenants[each.tenant()] = {each.site(), each.tenant_id()};
  for (const std::string& disk : co_await list_standbys(admin, tenant)) {
    tenants.try_emplace(std::string(meta::tenant_of(disk)));
  }
}

Task<> promote_as_they_are(Context& context, std::vector<std::string> names, admin::Client& admin) {
  for (std::string& name : names) name = context.scope.full(name);
  const bool is_all = names.empty();
  if (is_all) names = co_await list_standbys(admin, context.scope.tenant);
  pb::PromoteRequest request;
  request.set_takes_over(true);
  request.mutable_names()->Assign(names.begin(), names.end());
  const size_t promoted = co_await promote_disks(context, admin, request);
  if (is_all && promoted == names.size()) co_await forget_following(context.scope.tenant, admin);
  fmt::print(stderr, "Promoted {}.\n", count_text(promoted, "disk"));
}

// Gives those that may be promoted. The bucket is read only for one that has lost blocks.
std::vector<std::string> mend_named(Context& context, const RestoreArguments& arguments) {
  std::vector<std::string> names = arguments.names;
  std::set<std::string> full;
  for (const std::string& name : names) full.insert(context.scope.full(name));
  std::set<std::string> damaged;
  run_restoration(context, arguments, {}, "", [&](Restoration& restoration) {
    return restoration.find_damaged(full, damaged);
  });
  for (const std::string& disk : damaged) {
    try {
      run_restoration(context, arguments, open_for_restore(context, arguments.key_files),
                      local_host(context),
                      [&](Restoration& restoration) { return restoration.mend(disk); });
    } catch (const Error& error) {
      context.report_failure(
          disk, fmt::format("it has lost blocks, and was not fetched anew ({}). Run this again, or "
                            "add --as-is to keep the rest",
                            error.what()));
      std::erase_if(names, [&](const auto& name) { return context.scope.full(name) == disk; });
    }
  }
  return names;
}

void run_promote(Context& context, const RestoreArguments& arguments) {
  const bool catches_up = arguments.names.empty() && !arguments.as_is;
  // A command that cannot catch up leaves the following as it is.
  const std::string host = catches_up ? local_host(context) : "";
  const OpenBucket bucket =
      catches_up ? open_for_restore(context, arguments.key_files) : OpenBucket();
  if (catches_up && context.scope.tenant.empty()) context.call(restore::kFindLaterTenants, {});
  TenantSites tenants;
  if (arguments.names.empty()) {
    context.ask("Promoting",
                std::bind_front(stop_following, context.scope.tenant, std::ref(tenants)));
    if (tenants.empty()) return fmt::print(stderr, "Nothing follows the bucket.\n");
    context.note_effect();
    for (auto& [tenant, source] : tenants) {
      if (arguments.site != 0) source.site = arguments.site;
    }
  }
  if (!catches_up) {
    const std::vector names = arguments.as_is ? arguments.names : mend_named(context, arguments);
    if (!arguments.as_is && names.empty()) return;
    return context.ask("Promoting", std::bind_front(promote_as_they_are, std::ref(context), names));
  }
  run_restoration(
      context, arguments, bucket, host,
      std::bind_front(on_each_tenant, std::ref(context), tenants, &Restoration::restore_tenant));
}

void add_source_options(CLI::App& command, RestoreArguments& arguments) {
  add_recovery_keys(command, arguments.key_files);
  command
      .add_option_function<std::string>(
          "--site", [&](const std::string& text) { arguments.site = parse_site(text); },
          "Whose points count, where two sites have written")
      ->type_name("ID");
}

}  // namespace

void add_restore_commands(CLI::App& family, Context& context) {
  auto& arguments = context.make<RestoreArguments>();
  CLI::App& restore = add_command(
      family, "restore", "Make a disk from a restore point, or all disks from their newest",
      {"backup restore alice@mon alice-mon",
       "backup restore --all --take-over --recovery-key first-site.key"});
  CLI::Option* point = restore.add_option("DISK", arguments.point,
                                          "DISK@SNAP, DISK@IDENTITY, or DISK for its newest point");
  restore.add_option("NAME", arguments.name, "The new disk; by default DISK");
  restore.add_flag("--all", arguments.all, "Every tenant, or with --tenant that one")
      ->excludes(point);
  restore.add_flag("--with-removed", arguments.with_removed, "Also the disks that were removed")
      ->needs("--all");
  restore.add_flag("--take-over", arguments.take_over, "This site succeeds theirs: no rehearsal")
      ->needs("--all");
  add_source_options(restore, arguments);
  restore.callback([&] { run_restore(context, arguments); });

  CLI::App& follow =
      add_command(family, "follow", "Keep standby disks at another site's newest restore points",
                  {"backup follow --recovery-key first-site.key"});
  follow.add_flag("--demote", arguments.demote,
                  "Make standbys of this site's disks of those names");
  add_source_options(follow, arguments);
  follow.callback([&] { run_follow(context, arguments); });

  CLI::App& promote = add_command(family, "promote",
                                  "Stop following, catch up, and let guests use the standby disks",
                                  {"backup promote"});
  promote.add_option("DISK", arguments.names,
                     "Only these, at their present points. The others follow on");
  promote.add_flag("--as-is", arguments.as_is, "Do not read the bucket");
  add_source_options(promote, arguments);
  promote.callback([&] { run_promote(context, arguments); });
}

}  // namespace millpond::cli
