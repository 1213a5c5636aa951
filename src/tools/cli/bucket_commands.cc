#include "tools/cli/bucket_commands.h"

#include <fmt/format.h>
#include <unistd.h>

#include <thread>

#include "protocol/admin/receiving.h"
#include "protocol/meta/catalog.h"
#include "protocol/meta/tenants.h"
#include "runtime/os/files.h"
#include "tools/bucket/expiry.h"
#include "tools/bucket/s3.h"
#include "tools/cli/backup_job_commands.h"
#include "tools/cli/output.h"
#include "tools/cli/retention_options.h"
#include "tools/restore/erasure.h"
#include "tools/restore/one_point.h"
#include "tools/restore/tenant.h"

namespace millpond::cli {
namespace {

using BucketFaults = std::vector<bucket::Verified::Fault>;

struct BucketArguments {
  std::vector<std::string> key_files;
  std::string disk;
  std::vector<std::string> names;
  bool all = false;
  bool removed = false;
  bool dry_run = false;
  RetentionOptions keep;
};

meta::Path point_path(const Context& context, const std::string& name) {
  return meta::parse_path(context.scope.full(name));
}

bucket::Selection chosen_points(const Context& context, const BucketArguments& given) {
  if (given.disk.empty()) return {.tenant = context.scope.tenant};
  const meta::Path path = point_path(context, given.disk);
  if (!path.snapshot.empty()) throw CLI::ValidationError("NAME", "expected a disk, with no '@'");
  return {.disk = path.disk};
}

// The first ids of the disks that have been removed.
std::set<uint64_t> removed_disks(const restore::Listing& listing) {
  std::set<uint64_t> ids;
  for (const auto& [id, disk] : restore::disks_in(listing)) {
    if (disk.may_be_freed()) ids.insert(id);
  }
  return ids;
}

void print_points(const Context& context, const bucket::Points& points,
                  const std::set<uint64_t>& removed) {
  Json list = Json::array();
  Table table({"NAME", "CREATED", ">SIZE", ">CHANGED", ">STORED", "IDENTITY", "IMAGE", "REMOVED"});
  for (const pb::RestorePoint& point : points) {
    const std::string disk = context.scope.local(point.name().disk());
    std::string image;
    if (point.has_image()) {
      image = context.scope.local(point.image().disk()) + "@" + point.image_snapshot();
    }
    table.add({disk + "@" + point.snapshot(), date_text(point.created()), human_size(point.size()),
               human_size(point.changed_bytes()), human_size(point.stored_bytes()),
               restore::identity_text(point.name()), or_dash(image),
               removed.contains(point.disk_id()) ? "yes" : "-"});
    list.push_back({{"disk", disk},
                    {"snapshot", point.snapshot()},
                    {"created", point.created()},
                    {"size", point.size()},
                    {"changed_bytes", point.changed_bytes()},
                    {"stored_bytes", point.stored_bytes()},
                    {"identity", restore::identity_text(point.name())},
                    {"image", or_null(image)},
                    {"disk_id", fmt::format("{:016x}", point.disk_id())},
                    {"disk_removed", removed.contains(point.disk_id())}});
  }
  context.json ? print_json(list) : table.print();
}

void fail_for_bucket(Context& context, const std::string& what) {
  complain(what);
  context.exit_status = 1;
}

// Fails the command for each, and returns them as JSON.
Json report_bucket_faults(Context& context, const BucketFaults& faults) {
  constexpr size_t kMostNamed = 5;
  Json list = Json::array();
  for (const auto& [what, points, series] : faults) {
    std::vector<std::string> names;
    names.reserve(points.size());
    for (const pb::PointName& each : points) {
      names.push_back(context.scope.local(each.disk()) + "@" + restore::identity_text(each));
    }
    list.push_back({{"error", what}, {"points", names}});
    if (names.size() > kMostNamed) {
      names.resize(kMostNamed);
      names.back() += fmt::format(" and {} more", points.size() - kMostNamed);
    }
    fail_for_bucket(context, names.empty()
                                 ? what
                                 : fmt::format("{}; needed by {}", what, fmt::join(names, ", ")));
  }
  return list;
}

void list_points(Context& context, const BucketArguments& given) {
  const bucket::Selection selection = chosen_points(context, given);
  const auto listing = restore::Listing::read(*open_bucket(context, given.key_files), selection);
  print_points(context, listing.points, removed_disks(listing));
  report_bucket_faults(context, listing.faults);
}

void verify_bucket(Context& context, const BucketArguments& given) {
  const bucket::Selection selection = chosen_points(context, given);
  const bucket::Verified verified = open_bucket(context, given.key_files)->verify(selection);
  for (const std::string& name : verified.missing_records) {
    const auto names_it = [&](const auto& fault) { return fault.what.contains(name); };
    if (std::ranges::any_of(verified.faults, names_it)) continue;
    complain(fmt::format("a backup has no record {}: it is under way, or was interrupted", name));
  }
  const Json faults = report_bucket_faults(context, verified.faults);
  if (verified.points == 0) fail_for_bucket(context, "the bucket has no restore point to verify");
  if (context.json) {
    return print_json({{"points", verified.points},
                       {"objects", verified.objects},
                       {"bytes", verified.bytes},
                       {"faults", faults},
                       {"missing_records", verified.missing_records}});
  }
  fmt::print("Read {} in {} of {}, and found {}.\n", human_size(verified.bytes),
             count_text(verified.objects, "object"), count_text(verified.points, "restore point"),
             count_text(verified.faults.size(), "fault"));
}

void free_bucket_room(Context& context, bucket::Repository& repository) {
  const bucket::Pruned pruned = repository.prune();
  fmt::print(stderr, "Deleted {} from the bucket, and wrote {} to it.\n",
             human_size(pruned.deleted_bytes), human_size(pruned.written_bytes));
  for (const std::string& fault : pruned.faults) {
    fail_for_bucket(context, "some room was not freed: " + fault);
  }
}

// If the operator has `named` them, those that do not open go too.
void remove_and_prune(Context& context, const BucketArguments& given,
                      bucket::Repository& repository, const restore::Listing& listing,
                      const bucket::Points& going, const std::vector<pb::PointName>& named = {},
                      const std::vector<pb::PointName>& lost = {}) {
  const std::set<uint64_t> removed = removed_disks(listing);
  if (given.dry_run) return print_points(context, going, removed);
  const bool removes = !going.empty() || !named.empty() || !lost.empty();
  if (removes) context.note_effect();
  named.empty() ? repository.remove_records(going, lost) : repository.remove(named);
  print_points(context, going, removed);
  try {
    free_bucket_room(context, repository);
  } catch (const Error& error) {
    if (error.code() != Code::kNoSpace || !removes) throw;
    complain(fmt::format("warning: the points are removed, but the bucket is still full: {}",
                         error.what()));
  }
}

// By its identity, a point is found even if its record is damaged or lost.
std::vector<pb::PointName> points_named(bucket::Repository& repository, const meta::Path& path) {
  std::vector<pb::PointName> found = repository.names({.disk = path.disk});
  std::ranges::move(repository.lost_names({.disk = path.disk}), back_inserter(found));
  if (found.empty()) throw Error(Code::kNotFound, "the bucket has no backup of {}", path.disk);
  if (path.snapshot.empty()) {
    std::set<uint64_t> disks;
    repository.names({.disk = path.disk, .takes = [&](const bucket::Series& each) {
                        return disks.insert(each.disk).second;
                      }});
    if (disks.size() <= 1) return found;
    throw Error(
        Code::kInvalid,
        "{} disks have had the name {}. Give --removed in place of --all, or name the points",
        disks.size(), path.disk);
  }
  std::erase_if(found,
                [&](const auto& each) { return restore::identity_text(each) != path.snapshot; });
  if (!found.empty()) return found;
  BucketFaults unopened;
  for (const pb::RestorePoint& point : repository.list({.disk = path.disk}, &unopened)) {
    if (point.snapshot() == path.snapshot) found.push_back(point.name());
  }
  if (found.size() == 1) return found;
  if (found.empty())
    throw Error(Code::kNotFound, "the bucket has no {}@{}", path.disk, path.snapshot);
  throw Error(Code::kInvalid,
              "{} restore points are named {}@{}: give one's identity after the '@'", found.size(),
              path.disk, path.snapshot);
}

// What the machine's cluster has, if there is one that answers. A full bucket takes no notices.
std::optional<pb::HeldDisks> held_here(Context& context, const std::string& tenant) {
  pb::HeldDisksRequest question;
  question.set_tenant(tenant);
  try {
    return context.call(admin::kHeldDisks, question);
  } catch (const Error&) {
    return std::nullopt;
  }
}

bucket::Notices all_notices(Context& context, bucket::Repository& repository) {
  bucket::Notices notices = repository.notices();
  if (!repository.is_full()) return notices;
  std::set<std::string> tenants;
  for (const bucket::SeriesState& each : repository.series(context.scope.tenant)) {
    tenants.insert(each.series.tenant);
  }
  for (const std::string& tenant : tenants) {
    const std::optional<pb::HeldDisks> here = held_here(context, tenant);
    if (!here) break;
    restore::add_own_notices(notices, *here);
  }
  return notices;
}

void remove_points_of_removed(Context& context, const BucketArguments& given) {
  std::set<std::string> names;
  for (const std::string& name : given.names) names.insert(point_path(context, name).disk);
  const auto repository = open_bucket(context, given.key_files);
  const bucket::Notices notices = all_notices(context, *repository);
  const auto has_notice = [&](const bucket::Series& series) {
    return std::ranges::any_of(notices.of(series.disk), [](const auto& each) {
      return each.second.fate == bucket::Fate::kRemoved;
    });
  };
  restore::Listing listing{.notices = notices};
  listing.points = repository->list({.takes = has_notice}, &listing.faults);
  const std::set<uint64_t> removed = removed_disks(listing);
  const auto is_meant = [&](const pb::PointName& point) {
    const std::string& tenant = context.scope.tenant;
    return names.empty() ? tenant.empty() || tenant == meta::tenant_of(point.disk())
                         : names.contains(point.disk());
  };
  bucket::Points going;
  for (const pb::RestorePoint& point : listing.points) {
    if (is_meant(point.name()) && removed.contains(point.disk_id())) going.push_back(point);
  }
  repository->spare_images(going);
  // This command leaves them if it is interrupted in a full bucket.
  const auto is_of_removed = [&](const bucket::Series& series) {
    return notices.say_removed(series.disk, series.site) &&
           restore::judge({}, notices.of(series.disk)).is_removed();
  };
  std::vector<pb::PointName> lost = repository->lost_names({.takes = is_of_removed});
  std::erase_if(lost, std::not_fn(is_meant));
  remove_and_prune(context, given, *repository, listing, going, {}, lost);
}

void remove_points(Context& context, const BucketArguments& given) {
  for (const std::string& name : given.names) {
    if (point_path(context, name).snapshot.empty() != (given.all || given.removed)) {
      throw CLI::ValidationError(name, "expected NAME@SNAP, or NAME with --all or --removed");
    }
  }
  if (given.removed) return remove_points_of_removed(context, given);
  if (given.names.empty()) throw CLI::RequiredError("NAME@SNAP");
  const auto repository = open_bucket(context, given.key_files);
  std::vector<pb::PointName> going;
  std::set<std::string> disks;
  for (const std::string& name : given.names) {
    const meta::Path path = point_path(context, name);
    std::ranges::copy(points_named(*repository, path), std::back_inserter(going));
    disks.insert(path.disk);
  }
  if (const bucket::Points clones = repository->spare_images(going); !clones.empty()) {
    const pb::RestorePoint& clone = clones.front();
    throw Error(Code::kBusy, "{}@{} is the image of {}@{}: remove its clones' backups first",
                clone.image().disk(), clone.image_snapshot(), clone.name().disk(),
                clone.snapshot());
  }
  restore::Listing all{.notices = repository->notices()};
  for (const std::string& disk : disks) {
    std::ranges::move(repository->list({.disk = disk}, &all.faults), back_inserter(all.points));
  }
  std::set<std::string> names;
  for (const pb::PointName& name : going) names.insert(name.SerializeAsString());
  bucket::Points opened;
  std::ranges::copy_if(all.points, back_inserter(opened), [&](const pb::RestorePoint& each) {
    return names.contains(each.name().SerializeAsString());
  });
  remove_and_prune(context, given, *repository, all, opened, going);
}

void expire_points(Context& context, const BucketArguments& given) {
  if (given.disk.empty() != given.all) throw CLI::ValidationError("give either NAME or --all");
  const pb::Retention keep = given.keep.given();
  if (keep.ByteSizeLong() == 0)
    throw CLI::ValidationError("say what stays, as with --keep-daily 7");
  const bucket::Selection selection = chosen_points(context, given);
  const auto repository = open_bucket(context, given.key_files);
  const restore::Listing all{repository->list(selection), {}, repository->notices()};
  bucket::Points going = bucket::expired_points(all.points, keep);
  std::set<uint64_t> disks;
  for (const pb::RestorePoint& point : going) disks.insert(point.disk_id());
  bucket::spare_newest(going, bucket::points_with_mates(*repository, disks), all.notices);
  repository->spare_images(going);
  remove_and_prune(context, given, *repository, all, going);
}

void prune_points(Context& context, const BucketArguments& given) {
  free_bucket_room(context, *open_bucket(context, given.key_files));
}

// A site tells the bucket of a tenant's removal within seconds.
restore::Erasable await_erasable(Context& context, bucket::Repository& repository,
                                 const std::string& tenant) {
  constexpr int kMostLooks = 15;
  const auto here = repository.is_full() ? held_here(context, tenant) : std::nullopt;
  for (int looks = 1;; ++looks) {
    auto listing = restore::Listing::read(repository, {.tenant = tenant});
    std::set<bucket::TenantNotice> former = repository.tenant_notices();
    if (here) {
      restore::add_own_notices(listing.notices, *here);
      for (const pb::RestorePoint& point : listing.points) {
        const uint64_t id = meta::first_id_of(point.tenant());
        if (id != meta::first_id_of(here->tenant())) former.insert({tenant, here->site(), id});
      }
    }
    restore::Erasable found = restore::erasable_keys(listing, repository.series(tenant), former);
    found.numbers.merge(repository.half_erased_keys(tenant));
    if (!found.numbers.empty() || !found.lacks_notice || looks == kMostLooks) return found;
    std::this_thread::sleep_for(1s);
  }
}

void erase_from_bucket(Context& context, const BucketArguments& given) {
  const std::string& tenant = given.disk;
  meta::check_tenant_name(tenant);
  if (tenant == meta::kDefaultTenantName) {
    throw Error(Code::kInvalid, "the tenant {} cannot be erased", tenant);
  }
  const auto repository = open_bucket(context, given.key_files);
  const auto [numbers, lacks_notice] = await_erasable(context, *repository, tenant);
  if (numbers.empty() && lacks_notice) {
    throw Error(Code::kBusy,
                "tenant {0} has no disk in the bucket, but its site has not said that it is "
                "removed. Run `millpond tenant rm {0}` there, and try again. `backup rm --removed` "
                "frees its points meanwhile",
                tenant);
  }
  if (numbers.empty()) {
    throw Error(
        Code::kNotFound,
        "the bucket has no tenant {0} whose disks have all been removed; `millpond --tenant "
        "{0} backup ls` lists its points",
        tenant);
  }
  context.note_effect();
  repository->erase_keys(tenant, numbers);
  fmt::print(stderr, "Erased {} of tenant {} from the bucket, with all backups under {}.\n",
             count_text(numbers.size(), "key"), tenant, numbers.size() == 1 ? "it" : "them");
}

void add_commands_without_cluster(CLI::App& family, Context& context) {
  auto& given = context.make<BucketArguments>();
  const auto add = [&](const char* name, auto run, const char* summary,
                       const std::vector<std::string>& examples) {
    CLI::App& command = add_command(family, name, summary, examples);
    add_recovery_keys(command, given.key_files);
    return command.callback([&, run] { run(context, given); });
  };
  CLI::App* ls = add("ls", list_points, "List the bucket's restore points",
                     {"backup ls", "backup ls alice --recovery-key recovery.key"});
  CLI::App* verify = add("verify", verify_bucket, "Read restore points, and name what is damaged",
                         {"backup verify", "backup verify alice"});
  CLI::App* rm = add("rm", remove_points, "Remove restore points; the others lose nothing",
                     {"backup rm alice@mon", "backup rm alice --all", "backup rm --removed"});
  CLI::App* expire =
      add("expire", expire_points, "Remove the restore points that are not to be kept",
          {"backup expire --all --keep-daily 7 --keep-weekly 4"});
  add("prune", prune_points, "Free the room of removed restore points", {"backup prune"});
  add("erase", erase_from_bucket, "Destroy a removed tenant's key and backups",
      {"backup erase acme"})
      ->add_option("TENANT", given.disk, "A later one of that name loses nothing")
      ->type_name("")
      ->required();
  for (CLI::App* each : {ls->alias("list"), verify, expire}) {
    each->add_option("NAME", given.disk, "Only this disk's")->type_name("");
  }
  rm->alias("remove")
      ->add_option("NAME@SNAP", given.names, "SNAP may also be an identity")
      ->type_name("");
  rm->add_flag("--all", given.all, "All those of each disk NAME");
  rm->add_flag("--removed", given.removed, "Those of the disks that were removed, or of each NAME")
      ->excludes("--all");
  expire->add_flag("--all", given.all, "Every disk's, or with --tenant that tenant's");
  given.keep.add_to(*expire, "--keep-", "restore point", INT32_MAX);
  for (CLI::App* each : {rm, expire}) {
    each->add_flag("--dry-run", given.dry_run, "List them, and remove nothing");
  }
  for (CLI::App* each : {ls, verify, rm, expire}) add_json(*each, context);
}

}  // namespace

void add_bucket_commands(CLI::App& app, Context& context) {
  CLI::App& family = add_family(app, "backup", "Keep snapshots in an S3 bucket");
  add_backup_job_commands(family, context);
  add_commands_without_cluster(family, context);
}

void add_recovery_keys(CLI::App& command, std::vector<std::string>& files) {
  command
      .add_option("--recovery-key", files, "Else this machine's master key; - is standard input")
      ->type_name("FILE")
      ->allow_extra_args(false);
}

std::unique_ptr<bucket::Repository> open_bucket(const Context& context,
                                                const std::vector<std::string>& key_files) {
  const config::Config config = config::load(config::locate(context.config_flag),
                                             {.drives = false, .caches = false, .cluster = false});
  if (!config.backup) {
    throw Error(Code::kInvalid, "{} names no bucket: add [backup] to it", config.file.string());
  }
  auto repository = std::make_unique<bucket::Repository>(bucket::open_s3(*config.backup));
  for (const std::string& file : key_files) repository->unlock(read_recovery_key(file));
  if (!key_files.empty()) return repository;
  packing::Secret master;
  try {
    master = config::load_master_key(config.master_key).secret;
  } catch (const Error& error) {
    throw Error(error.code(), "{}. Give --recovery-key FILE", error.what());
  }
  repository->unlock(master);
  return repository;
}

packing::Secret read_recovery_key(const std::string& file) {
  if (file == "-" && isatty(STDIN_FILENO) == 1) {
    fmt::print(stderr, "Type the recovery key, then Enter and Ctrl-D.\n");
  }
  return tls::Key::from_hex(file == "-" ? os::read_standard_input() : os::read_file(file)).bytes;
}

}  // namespace millpond::cli
