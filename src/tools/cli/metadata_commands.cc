#include <spdlog/spdlog.h>

#include "tools/cli/commands.h"
#include "tools/cli/staging.h"

#include "manager/etcd/roll_call.h"
#include "protocol/cluster/level.h"
#include "protocol/cluster/methods.h"
#include "protocol/meta/last_backup.h"
#include "tools/setup/backup.h"
#include "tools/setup/machine.h"

namespace millpond::cli {
namespace {

constexpr Duration kLongestNoting = 5s;

class StoreOfManagers final : public meta::Store {
 public:
  StoreOfManagers(rpc::Network& network, const config::Config& config)
      : client_(network, config.manager_addresses, 0s) {}

  Task<pb::ReadReply> read(pb::ReadRequest request) override {
    return client_.call(cluster::kRead, std::move(request));
  }
  Task<pb::CommitReply> commit(pb::CommitRequest request) override {
    return client_.call(cluster::kCommit, std::move(request));
  }

 private:
  admin::Client client_;
};

// Leaves `id` at zero while there are managers whose cleaners would not keep the note true.
Task<> announce_backup(meta::Client meta, uint64_t& id) {
  meta::Reader reader(meta);
  const auto cluster = co_await reader.get(meta::cluster_key());
  if (!cluster || cluster->record.level() < cluster::kOldestLevel) co_return;
  const uint64_t drawn = meta::new_id(meta.env);
  co_await meta::note_backup_begun(meta, drawn);
  id = drawn;
}

// A backup is most wanted when no manager answers, so that fails none.
Task<> tell_managers(rpc::Network& network, const config::Config& config,
                     std::function<Task<>(meta::Client)> note) {
  Env& env = network.env();
  StoreOfManagers store(network, config);
  const Result<> told = co_await attempt(with_timeout(env, kLongestNoting, note({env, store, 1s})));
  if (!told) spdlog::warn("`status` will not know of this backup: {}", told.error().what());
}

// Installed members all have one path, so on another machine the folder would be another's.
const etcd::MemberOptions& member_here(const config::Config& config, const std::string& name) {
  const auto& member = config::find_own(config, config.etcd_members, "etcd", name);
  const setup::Place place = setup::Place::parse(member.self().peer);
  if (member.name == config.machine || place.is_this_machine()) return member;
  throw Error(Code::kInvalid, "run this on the machine of {}, at {}", member.name, place.host);
}

Task<> excuse(rpc::Network& network, const config::Config& config, std::vector<std::string> names) {
  for (const std::string& name : names) config::find_own(config, config.etcd_members, "etcd", name);
  for (const std::string& name : names) {
    if (co_await etcd::start_without(network, config.etcd_members.front().members, name) == 0) {
      throw Error(Code::kNotFound, "no member of etcd is waiting: start the others first");
    }
  }
}

void add_start_without(CLI::App& family, Context& context) {
  auto& names = context.make<std::vector<std::string>>();
  CLI::App& command = add_command(
      family, "start-without",
      "Have waiting members of etcd trust their disks. If one is an old copy, commits are lost",
      {"metadata start-without c"});
  add_operands(command, "NAME", names, "The members that cannot be started");
  command.callback([&] {
    context.run([&](rpc::Network& network) { return excuse(network, context.config(), names); });
  });
}

void back_up_metadata(Context& context, const std::string& file, const std::string& stopped) {
  if (file == "-")
    throw Error(Code::kInvalid, "the metadata cannot go to standard output: name a file");
  const config::Config& config = context.config();
  if (std::filesystem::exists(std::filesystem::symlink_status(file))) {
    throw Error(Code::kExists, "{} exists: choose another name", file);
  }
  const auto tell = [&](const std::function<Task<>(meta::Client)>& note) {
    context.run([&](rpc::Network& network) { return tell_managers(network, config, note); });
  };
  uint64_t id = 0;
  if (stopped.empty()) tell([&](meta::Client meta) { return announce_backup(meta, id); });
  // etcdctl syncs its own file, and puts that in the place of the one that it is given.
  write_whole(std::filesystem::absolute(file), /*overwrite=*/false, [&](const auto& unfinished) {
    if (stopped.empty()) return setup::back_up(config.etcd, unfinished);
    setup::back_up_stopped(member_here(config, stopped), unfinished);
  });
  if (id != 0) tell([&](meta::Client meta) { return meta::note_backup_taken(meta, id); });
}

}  // namespace

void add_metadata_commands(CLI::App& app, Context& context) {
  CLI::App& family = add_family(app, "metadata", "Back up, restore and restart what etcd holds");
  auto& file = context.make<std::string>();
  CLI::App& backup =
      add_command(family, "backup", "Write the metadata, as of one instant, to a file",
                  {"metadata backup /var/backups/millpond.db"});
  add_operand(backup, "FILE", file, "A new file");
  auto& stopped = context.make<std::string>();
  backup
      .add_option("--from-stopped", stopped,
                  "With no quorum left: read the folder of this stopped member, on its machine")
      ->type_name("NAME");
  backup.callback([&] { back_up_metadata(context, file, stopped); });

  auto& name = context.make<std::string>();
  CLI::App& restore =
      add_command(family, "restore", "Replace the data of a stopped member of etcd with a backup",
                  {"metadata restore /var/backups/millpond.db"});
  add_operand(restore, "FILE", file, "The backup");
  restore
      .add_option("--name", name, "Which [etcd.NAME]; by default the only one, or this machine's")
      ->type_name("NAME");
  restore.callback([&] {
    const config::Config& config = context.config();
    const std::string former = setup::restore(member_here(config, name), file);
    if (!former.empty()) fmt::print(stderr, "The former data is kept in {}.\n", former);
    fmt::print(stderr, "Start the cluster.{}\n",
               config.etcd_members.size() == 1
                   ? ""
                   : " The other members take the backup from this one, unless most members "
                     "still have their data: then first restore it on those too.");
  });
  add_start_without(family, context);
  add_command(
      family, "trust",
      "Serve the metadata without the nodes that must confirm it. If it is old, writes are lost",
      {"metadata trust"})
      .callback([&] { context.call(admin::kTrustMetadata, {}); });
}

}  // namespace millpond::cli
