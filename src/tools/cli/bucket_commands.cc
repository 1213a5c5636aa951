#include "tools/cli/bucket_commands.h"

#include <fmt/format.h>
#include <unistd.h>

#include "protocol/meta/catalog.h"
#include "runtime/os/files.h"
#include "tools/bucket/expiry.h"
#include "tools/bucket/s3.h"
#include "tools/cli/backup_job_commands.h"
#include "tools/cli/output.h"
#include "tools/cli/retention_options.h"

namespace millpond::cli {
namespace {

using BucketFaults = std::vector<bucket::Verified::Fault>;

struct BucketArguments {
  std::vector<std::string> key_files;
  std::string disk;
  std::vector<std::string> names;
  bool all = false;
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

std::string point_identity(const pb::PointName& name) {
  return fmt::format("{:016x}", name.identity());
}

void print_points(const Context& context, const bucket::Points& points) {
  Json list = Json::array();
  Table table({"NAME", "CREATED", ">SIZE", ">CHANGED", ">STORED", "IDENTITY", "IMAGE"});
  for (const pb::RestorePoint& point : points) {
    const std::string disk = context.scope.local(point.name().disk());
    std::string image;
    if (point.has_image()) {
      image = context.scope.local(point.image().disk()) + "@" + point.image_snapshot();
    }
    table.add({disk + "@" + point.snapshot(), date_text(point.created()), human_size(point.size()),
               human_size(point.changed_bytes()), human_size(point.stored_bytes()),
               point_identity(point.name()), or_dash(image)});
    list.push_back({{"disk", disk},
                    {"snapshot", point.snapshot()},
                    {"created", point.created()},
                    {"size", point.size()},
                    {"changed_bytes", point.changed_bytes()},
                    {"stored_bytes", point.stored_bytes()},
                    {"identity", point_identity(point.name())},
                    {"image", or_null(image)}});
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
  for (const auto& [what, points] : faults) {
    std::vector<std::string> names;
    names.reserve(points.size());
    for (const pb::PointName& each : points) {
      names.push_back(context.scope.local(each.disk()) + "@" + point_identity(each));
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
  BucketFaults faults;
  print_points(context, open_bucket(context, given.key_files)->list(selection, &faults));
  report_bucket_faults(context, faults);
}

void verify_bucket(Context& context, const BucketArguments& given) {
  const bucket::Selection selection = chosen_points(context, given);
  const bucket::Verified verified = open_bucket(context, given.key_files)->verify(selection);
  for (const std::string& name : verified.missing_records) {
    complain(fmt::format(
        "a backup has no record {}: it is under way, was interrupted, or that object is missing",
        name));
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

void remove_and_prune(Context& context, const BucketArguments& given,
                      bucket::Repository& repository, const std::vector<pb::PointName>& going,
                      bucket::Points all) {
  std::set<std::string> names;
  for (const pb::PointName& name : going) names.insert(name.SerializeAsString());
  std::erase_if(all,
                [&](const auto& each) { return !names.contains(each.name().SerializeAsString()); });
  if (given.dry_run) return print_points(context, all);
  if (!going.empty()) context.note_effect();
  repository.remove(going);
  print_points(context, all);
  free_bucket_room(context, repository);
}

// By its identity, a point is found even if its record is damaged.
std::vector<pb::PointName> points_named(bucket::Repository& repository, const meta::Path& path) {
  std::vector<pb::PointName> found = repository.names({.disk = path.disk});
  if (found.empty()) throw Error(Code::kNotFound, "the bucket has no backup of {}", path.disk);
  if (path.snapshot.empty()) return found;
  std::erase_if(found, [&](const auto& each) { return point_identity(each) != path.snapshot; });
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

void remove_points(Context& context, const BucketArguments& given) {
  for (const std::string& name : given.names) {
    if (point_path(context, name).snapshot.empty() != given.all) {
      throw CLI::ValidationError(name, "expected NAME@SNAP, or NAME with --all");
    }
  }
  const auto repository = open_bucket(context, given.key_files);
  std::vector<pb::PointName> going;
  for (const std::string& name : given.names) {
    std::ranges::copy(points_named(*repository, point_path(context, name)),
                      std::back_inserter(going));
  }
  BucketFaults unopened;
  const bucket::Points all = repository->list({}, &unopened);
  if (const bucket::Points clones = bucket::spare_images(going, all); !clones.empty()) {
    const pb::RestorePoint& clone = clones.front();
    throw Error(Code::kBusy, "{}@{} is the image of {}@{}: remove its clones' backups first",
                clone.image().disk(), clone.image_snapshot(), clone.name().disk(),
                clone.snapshot());
  }
  remove_and_prune(context, given, *repository, going, all);
}

void expire_points(Context& context, const BucketArguments& given) {
  if (given.disk.empty() != given.all) throw CLI::ValidationError("give either NAME or --all");
  const pb::Retention keep = given.keep.given();
  if (keep.ByteSizeLong() == 0)
    throw CLI::ValidationError("say what stays, as with --keep-daily 7");
  const bucket::Selection selection = chosen_points(context, given);
  const auto repository = open_bucket(context, given.key_files);
  std::vector<pb::PointName> going = bucket::expired_points(repository->list(selection), keep);
  BucketFaults unopened;
  const bucket::Points all = repository->list({}, &unopened);
  bucket::spare_images(going, all);
  remove_and_prune(context, given, *repository, going, all);
}

void prune_points(Context& context, const BucketArguments& given) {
  free_bucket_room(context, *open_bucket(context, given.key_files));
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
                     {"backup rm alice@mon", "backup rm alice --all"});
  CLI::App* expire =
      add("expire", expire_points, "Remove the restore points that are not to be kept",
          {"backup expire --all --keep-daily 7 --keep-weekly 4"});
  add("prune", prune_points, "Free the room of removed restore points", {"backup prune"});
  for (CLI::App* each : {ls->alias("list"), verify, expire}) {
    each->add_option("NAME", given.disk, "Only this disk's")->type_name("");
  }
  add_operands(*rm->alias("remove"), "NAME@SNAP", given.names, "SNAP may also be an identity");
  rm->add_flag("--all", given.all, "All those of each disk NAME");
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
