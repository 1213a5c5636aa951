#include "node/role/inheritance.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>

#include "node/log/device.h"
#include "protocol/meta/lineage.h"
#include "protocol/pool/blank_member.h"
#include "protocol/pool/protocol.h"
#include "runtime/base/probe.h"
#include "runtime/io/task_group.h"

namespace millpond::node {
namespace {

constexpr Duration kPingTimeout = 1s;
constexpr Duration kRetryPause = 500ms;
constexpr Duration kTimeToDispute = 15s;

enum class Verdict : uint8_t {
  kInherits,
  kAsksAgain,
  kWaitsForPartners,
  kWaitsForMetadata,
  kIsUnlisted,
  kIsUnknownToAll,  // unlisted, and every listed node runs and so could dispute the metadata
  kIsAlone
};

Task<> note_if_serving(rpc::Network& network, pb::Node node, std::set<NodeId>& serving) {
  pb::PoolPingRequest ping;
  ping.set_node(node.id());
  if (co_await attempt(network.peer(node.pool_address()).call(pool::kPing, ping, kPingTimeout))) {
    serving.insert(node.id());
  }
}

Task<Verdict> ask_partners(rpc::Network& network, meta::Client meta, std::string name, NodeId id,
                           bool owns_up) {
  meta::Reader reader(meta);
  // What is recorded in such a store is gone when the newest is put back.
  const auto lineage = co_await reader.get(meta::lineage_key());
  if ((lineage && (lineage->record.leaping() || lineage->record.has_refuted())) ||
      co_await meta::went_back_unasked(reader)) {
    co_return Verdict::kWaitsForMetadata;
  }
  const auto self = co_await reader.get(meta::nodes() / name);
  const auto groups = co_await reader.list(meta::groups());
  std::set<NodeId> others;
  std::set<NodeId> serving;
  std::vector<Task<>> pings;
  for (const auto& [node, revision] : co_await reader.list(meta::nodes())) {
    if (node.id() == id) continue;
    others.insert(node.id());
    pings.push_back(note_if_serving(network, node, serving));
  }
  co_await run_all(network.env(), std::move(pings));
  if (!self || self->record.id() != id) {
    co_return !others.empty() && serving == others ? Verdict::kIsUnknownToAll
                                                   : Verdict::kIsUnlisted;
  }

  Verdict verdict = Verdict::kInherits;
  for (const auto& [group, revision] : groups) {
    const auto has_one_of = [&members = group.nodes()](const std::set<NodeId>& nodes) {
      return std::ranges::any_of(members, [&](NodeId member) { return nodes.contains(member); });
    };
    const auto can_fill = [&serving, &record = group](NodeId member) {
      return serving.contains(member) && !pool::is_blank_member(record, member);
    };
    if (!has_one_of({id}) || std::ranges::any_of(group.nodes(), can_fill)) continue;
    if (!has_one_of(others)) co_return Verdict::kIsAlone;
    verdict = Verdict::kWaitsForPartners;
  }
  if (verdict == Verdict::kInherits && owns_up &&
      !co_await own_up(meta, groups, id, std::string(pool::kBlankBoot))) {
    co_return Verdict::kAsksAgain;
  }
  co_return verdict;
}

std::string obstacle(Verdict verdict, const std::string& log) {
  if (verdict == Verdict::kWaitsForMetadata) {
    return "the metadata cannot be read or has gone back in time: see `millpond status`, and "
           "keep " +
           log;
  }
  const char* why = verdict == Verdict::kIsUnlisted || verdict == Verdict::kIsUnknownToAll
                        ? "the metadata does not list its log's node: correct the paths, or put "
                          "back the pool or the newest metadata"
                    : verdict == Verdict::kIsAlone
                        ? "no other node has a copy of some of its data: put the pool back"
                        : "the nodes with its other copies do not answer or are blank too: start "
                          "them, or put the pool back";
  return fmt::format("{}. Only if that cannot be done, wipe {}, which gives up the writes in it",
                     why, log);
}

}  // namespace

Task<bool> own_up(meta::Client meta, std::vector<meta::Versioned<pb::Group>> groups, NodeId id,
                  std::string mark) {
  for (auto& [group, revision] : groups) {
    if (std::ranges::count(group.nodes(), id) == 0 || pool::is_blank_member(group, id)) continue;
    pool::set_boot_of(group, id, mark);
    group.set_version(group.version() + 1);
    meta::Transaction transaction(meta);
    transaction.expect(meta::groups() / group.id(), revision);
    transaction.put(meta::groups() / group.id(), group);
    if (!co_await transaction.commit()) co_return false;
  }
  co_return true;
}

Task<std::string> lack_of_partners(rpc::Network& network, meta::Client meta, DriveOptions options,
                                   NodeId id) {
  const Verdict verdict = co_await ask_partners(network, meta, options.name, id, /*owns_up=*/false);
  if (verdict != Verdict::kWaitsForPartners && verdict != Verdict::kIsAlone) co_return "";
  probe("node.waited_for_partners");
  co_return obstacle(verdict, options.log_path);
}

Task<NodeId> inherit_id(rpc::Network& network, meta::Client meta, DriveOptions options) {
  Env& env = network.env();
  const NodeId id = co_await logstore::Device::owner(env, options.log_path, options.log_bytes);
  if (id == 0) co_return 0;
  using Use = logstore::Device::Use;
  const Use use =
      (co_await attempt(logstore::Device::use_of(env, options.log_path, options.log_bytes)))
          .value_or(Use::kUsed);
  Time undisputed_since = kNever;
  for (Verdict told = Verdict::kInherits;; co_await env.sleep(kRetryPause)) {
    const Verdict verdict =
        (co_await attempt(ask_partners(network, meta, options.name, id, /*owns_up=*/true)))
            .value_or(Verdict::kWaitsForMetadata);
    if (verdict == Verdict::kInherits) break;
    const bool is_unknown = verdict == Verdict::kIsUnknownToAll;
    if (use == Use::kUnused && (is_unknown || verdict == Verdict::kIsUnlisted)) co_return id;
    undisputed_since = is_unknown ? std::min(undisputed_since, env.now()) : kNever;
    if (use == Use::kEmpty && is_unknown) {
      if (env.now() >= undisputed_since + kTimeToDispute) co_return id;
      continue;
    }
    if (verdict == Verdict::kAsksAgain || std::exchange(told, verdict) == verdict) continue;
    spdlog::warn("{} is blank, and {}", options.pool_path, obstacle(verdict, options.log_path));
  }
  probe("node.pool_replaced");
  spdlog::warn("{} is blank: keeping the log, and filling the pool from its partners",
               options.pool_path);
  co_return id;
}

}  // namespace millpond::node
