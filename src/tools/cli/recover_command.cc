#include "tools/cli/recover_command.h"

#include <fmt/format.h>

#include <fstream>
#include <random>
#include <sstream>

#include "manager/etcd/database.h"
#include "protocol/admin/recovery.h"
#include "runtime/base/wording.h"
#include "runtime/os/descriptor.h"
#include "tools/cli/output.h"
#include "tools/config/serials.h"

namespace millpond::cli {
namespace {

constexpr size_t kBytesOfferedAtOnce = 4 * kMiB;
constexpr Duration kOfferTimeout = 30s;

etcd::Stored read_backup(const std::string& path, std::string_view prefix) {
  const std::ifstream file(path, std::ios::binary);
  if (!file) throw os::failure(errno, "read", path);
  std::ostringstream image;
  image << file.rdbuf();
  try {
    etcd::Stored stored = etcd::read_database(image.view(), prefix);
    if (stored.entries.empty()) throw Error(Code::kInvalid, "it has none of Millpond's records");
    return stored;
  } catch (const Error& error) {
    throw Error(Code::kInvalid, "{} is not a whole backup of the metadata: {}", path, error.what());
  }
}

Task<> offer(rpc::Caller& manager, const etcd::Stored& backup, uint64_t command) {
  for (size_t next = 0; next < backup.entries.size();) {
    pb::BackupRecords records;
    records.set_command(command);
    records.set_first(next);
    records.set_revision(backup.revision);
    for (size_t bytes = 0; next < backup.entries.size() && bytes < kBytesOfferedAtOnce; ++next) {
      bytes += (*records.add_entries() = backup.entries[next]).ByteSizeLong();
    }
    co_await manager.call(admin::kOfferBackup, records, kOfferTimeout);
  }
}

// Any of them may be given the command, and one that lacks the backup then says so.
Task<> offer_to_all(rpc::Network& network, const std::vector<std::string>& managers,
                    const etcd::Stored& backup, uint64_t command) {
  std::vector<Task<Result<>>> offers;
  offers.reserve(managers.size());
  for (const std::string& manager : managers) {
    offers.push_back(attempt(offer(network.peer(manager), backup, command)));
  }
  co_await gather(network.env(), std::move(offers));
}

void recover_metadata(Context& context, bool force, const std::string& file) {
  pb::RecoverRequest request;
  request.set_force(force);
  std::random_device chance;
  request.set_id(std::uniform_int_distribution<uint64_t>(1)(chance));
  request.set_now_us(config::clock_serial());
  if (!file.empty()) {
    const etcd::Stored backup = read_backup(file, context.config().etcd.prefix);
    request.set_backup_records(backup.entries.size());
    context.run([&](rpc::Network& network) {
      return offer_to_all(network, context.config().manager_addresses, backup, request.id());
    });
  }
  const pb::RecoverReply reply = context.call(admin::kRecover, request, "Recovering the metadata");
  const std::vector<std::string> unheard(reply.unheard().begin(), reply.unheard().end());
  if (reply.forced()) {
    fmt::print(
        stderr,
        "The last changes may be missing, so every API token, offer, host's credential and `host "
        "allow` has ended. Give those anew, run `millpond check`, and then `millpond "
        "resume-deletion`.\n");
  }
  if (context.json) {
    return print_json({{"records", reply.records()},
                       {"disks", reply.disks()},
                       {"snapshots", reply.snapshots()},
                       {"source", reply.source()},
                       {"unheard", unheard},
                       {"forced", reply.forced()}});
  }
  fmt::print("Recovered {} and {} from {}{}.\n", count_text(reply.disks(), "disk"),
             count_text(reply.snapshots(), "snapshot"),
             file.empty() ? "node " + reply.source() : file,
             unheard.empty() ? "" : fmt::format(", without {}", fmt::join(unheard, ", ")));
}

}  // namespace

void add_recover_command(CLI::App& family, Context& context) {
  auto& force = context.make<bool>();
  CLI::App& command = add_command(
      family, "recover", "Fill an etcd that is lost, damaged or out of date from the nodes",
      {"metadata recover", "metadata recover --from /var/backups/millpond.db"});
  auto& file = context.make<std::string>();
  command.add_option("--from", file, "If no node has a copy: an old backup, or a member's snap/db")
      ->type_name("FILE");
  command.add_flag("--force", force,
                   "Though so many nodes are lost that the last changes may be missing");
  command.callback([&] { recover_metadata(context, force, file); });

  const auto refuse = [&](const std::string& name, std::string_view instead) {
    CLI::App& removed = *add_command(family, name, "Removed: see `metadata recover`").group("");
    removed.add_option("FILE");
    removed.add_option("--name,--from-stopped");
    removed.callback([=] {
      throw Error(Code::kInvalid,
                  "`metadata {}` has been removed, since the nodes keep a copy of every change. {}",
                  name, instead);
    });
  };
  refuse("backup", "Finish the upgrade, and take this command out of your scripts");
  refuse("restore",
         "Start every role, and run `millpond metadata recover`. Only if it finds no copy, add "
         "`--from FILE`");
}

}  // namespace millpond::cli
