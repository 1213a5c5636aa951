#include "tools/config/serials.h"

#include <algorithm>
#include <chrono>

#include "protocol/cluster/methods.h"
#include "protocol/cluster/serials.h"
#include "protocol/meta/lineage.h"
#include "runtime/io/task_group.h"
#include "runtime/os/os.h"
#include "runtime/rpc/network.h"
#include "runtime/tls/credential.h"

namespace millpond::config {
namespace {

// Longer than a manager waits for the nodes' copy.
constexpr Duration kSerialTimeout = 4s;

Task<uint64_t> read_serial(rpc::Caller& manager) {
  pb::ReadRequest request;
  request.add_ranges()->set_begin(meta::cluster_key().text);
  request.add_ranges()->set_begin(meta::lineage_key().text);
  const pb::ReadReply reply = co_await manager.call(cluster::kRead, request, kSerialTimeout);
  pb::Cluster record;
  pb::Lineage lineage;
  for (const pb::Entry& entry : reply.results(0).entries()) meta::decode_value(entry, record);
  for (const pb::Entry& entry : reply.results(1).entries()) meta::decode_value(entry, lineage);
  co_return cluster::present_serial(record, lineage.leap(), clock_serial());
}

Task<> offer_serial(rpc::Caller& manager, Promise<std::optional<uint64_t>> first, size_t& left) {
  if (const Result<uint64_t> serial = co_await attempt(read_serial(manager))) first.set(*serial);
  if (--left == 0) first.set(std::nullopt);
}

Task<> ask_managers(Env& env, const Config& config, std::optional<uint64_t>& serial) {
  const tls::Handshake keys = handshake(config);
  rpc::Network network(env, keys);
  const Promise<std::optional<uint64_t>> first;
  size_t left = config.manager_addresses.size();
  TaskGroup questions(env);
  for (const std::string& manager : config.manager_addresses)
    questions.spawn(offer_serial(network.peer(manager), first, left));
  if (left != 0) serial = co_await first.get();
}

}  // namespace

uint64_t clock_serial() { return std::chrono::system_clock::now().time_since_epoch() / 1us; }

std::optional<uint64_t> ask_for_serial(const Config& config) {
  std::optional<uint64_t> serial;
  os::run([&](Env& env) { return ask_managers(env, config, serial); });
  return serial;
}

// This machine's own hosts have had a new one since the last forced recovery.
uint64_t guess_serial(const Config& config) {
  uint64_t serial = clock_serial();
  for (const auto& [host, file] : config.credential_files) {
    try {
      serial = std::max(serial, tls::Credential::load(file).holder.serial);
    } catch (const Error&) {
      continue;  // it may be the one that is to be replaced
    }
  }
  return serial;
}

}  // namespace millpond::config
