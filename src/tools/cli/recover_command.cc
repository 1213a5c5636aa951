#include "tools/cli/recover_command.h"

#include <fmt/format.h>

#include <random>

#include "protocol/admin/recovery.h"
#include "runtime/base/wording.h"
#include "tools/cli/output.h"

namespace millpond::cli {
namespace {

void recover_metadata(Context& context, bool force) {
  pb::RecoverRequest request;
  request.set_force(force);
  std::random_device chance;
  request.set_id(std::uniform_int_distribution<uint64_t>(1)(chance));
  const pb::RecoverReply reply =
      context.call(admin::kRecover, request, "Recovering the metadata from the nodes");
  const std::vector<std::string> unheard(reply.unheard().begin(), reply.unheard().end());
  if (reply.forced()) {
    fmt::print(stderr,
               "The last changes may be missing, so this counts as the restore of a backup: run "
               "`millpond check`, and then `millpond resume-deletion`.\n");
  }
  if (context.json) {
    return print_json({{"records", reply.records()},
                       {"disks", reply.disks()},
                       {"snapshots", reply.snapshots()},
                       {"source", reply.source()},
                       {"unheard", unheard},
                       {"forced", reply.forced()}});
  }
  fmt::print("Recovered {} and {} from node {}{}.\n", count_text(reply.disks(), "disk"),
             count_text(reply.snapshots(), "snapshot"), reply.source(),
             unheard.empty() ? "" : fmt::format(", without {}", fmt::join(unheard, ", ")));
}

}  // namespace

void add_recover_command(CLI::App& family, Context& context) {
  auto& force = context.make<bool>();
  CLI::App& command =
      add_command(family, "recover", "Fill an etcd that is empty, or out of date, from the nodes",
                  {"metadata recover"});
  command.add_flag("--force", force,
                   "Though so many nodes are lost that the last changes may be missing");
  command.callback([&] { recover_metadata(context, force); });
}

}  // namespace millpond::cli
