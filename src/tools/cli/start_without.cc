// `millpond start-without`: all that waits for a machine after a power cut goes on without it.
#include <fmt/ranges.h>

#include "manager/etcd/roll_call.h"
#include "tools/cli/commands.h"
#include "tools/cli/output.h"

namespace millpond::cli {
namespace {

// For etcd to elect a leader, and the managers to hear from the nodes.
constexpr Duration kLongestStart = 30s;

using Machines = std::vector<std::string>;

bool has_member(const config::Config& config, const std::string& machine) {
  return std::ranges::count(config.etcd_members, machine, &etcd::MemberOptions::name) != 0;
}

// Returns whether any member was waiting.
Task<bool> tell_etcd(rpc::Network& network, const config::Config& config, Machines machines) {
  size_t told = 0;
  for (const std::string& machine : machines) {
    if (!has_member(config, machine)) continue;
    told += co_await etcd::start_without(network, config.etcd_members.front().members, machine);
  }
  co_return told != 0;
}

enum class Metadata : uint8_t { kNoManager, kNotServed, kServed };

Task<Metadata> look_at_metadata(admin::Client& client) {
  const auto status = co_await attempt(client.call(admin::kStatus, admin::health_request()));
  if (!status && status.error().code() == Code::kUnavailable) co_return Metadata::kNoManager;
  co_return unwrap(status).etcd_up() ? Metadata::kServed : Metadata::kNotServed;
}

struct Start {
  bool was_waiting = false;
  bool is_served = false;  // not if no manager runs yet, as when a cluster is first started
};

Task<> start_metadata(rpc::Network& network, const config::Config& config, const Machines& machines,
                      Start& start) {
  Env& env = network.env();
  admin::Client client(network, config.manager_addresses, 0s);
  pb::TrustRequest trust;
  trust.mutable_machines()->Assign(machines.begin(), machines.end());
  bool is_etcd_told = false;
  for (const Time deadline = env.now() + kLongestStart;; co_await env.sleep(500ms)) {
    const Metadata metadata = co_await look_at_metadata(client);
    start.is_served = metadata == Metadata::kServed;
    if (start.is_served) co_return;
    if (!is_etcd_told) is_etcd_told = co_await tell_etcd(network, config, machines);
    if (metadata == Metadata::kNoManager && is_etcd_told) co_return;
    if (metadata == Metadata::kNoManager) {
      throw Error(Code::kUnavailable,
                  "no manager answers, and no member of etcd is waiting: start the others first");
    }
    if (env.now() >= deadline) {
      throw Error(Code::kUnavailable, "the metadata is still not served: see `millpond status`");
    }
    start.was_waiting = true;
    const Result<pb::AdminDone> trusted =
        co_await attempt(client.call(admin::kTrustMetadata, trust));
    if (!trusted && trusted.error().code() == Code::kNotFound && !is_etcd_told) unwrap(trusted);
  }
}

// Returns whether it has a node that is down.
bool skip_logs(Context& context, const std::string& machine) {
  pb::MemberRequest request;
  request.set_name(machine);
  try {
    context.call(admin::kSkipLogs, request);
    return true;
  } catch (const Error& error) {
    if (error.code() != Code::kBusy && error.code() != Code::kNotFound) throw;
    if (error.code() == Code::kNotFound && !has_member(context.config(), machine)) {
      context.report_failure(machine, error.what());
    }
    return false;
  }
}

void start_without(Context& context, const Machines& machines) {
  Start start;
  context.run([&](rpc::Network& network) {
    return start_metadata(network, context.config(), machines, start);
  });
  if (!start.is_served) {
    return complain(
        "etcd goes on, but no manager answers. If disks wait once one does, repeat this");
  }
  for (const std::string& machine : machines) start.was_waiting |= skip_logs(context, machine);
  if (start.was_waiting) return context.note_effect();
  throw Error(Code::kNotFound,
              "nothing is waiting for {}: the metadata is served, and no node of that name is down",
              fmt::join(machines, " or "));
}

}  // namespace

void add_start_without_command(CLI::App& app, Context& context) {
  auto& machines = context.make<Machines>();
  CLI::App& command = add_command(app, "start-without",
                                  "After a power cut, go on without a machine. If another is on an "
                                  "old copy, writes are lost",
                                  {"start-without c"});
  add_operands(command, "MACHINE", machines, "Those that cannot be started");
  command.callback([&] { start_without(context, machines); });
}

}  // namespace millpond::cli
