#include "host/disk/log_data.h"

#include "host/appender/fetch.h"
#include "host/appender/survey.h"
#include "runtime/base/probe.h"
#include "runtime/io/task_group.h"

namespace millpond::disk {
namespace {

constexpr Duration kRereadPause = 50ms;
constexpr Duration kLookAgainAfter = 20ms;

void check_in_log(const Ownership& ownership, Seq seq) {
  ownership.check();
  if (seq > ownership.record().destaged()) return;
  probe("disk.log_read_overtaken");
  throw Error(Code::kStale, "the record has been destaged");
}

// Once the logs that answer have dropped a record, only a silent one is left to wait for.
Task<appender::Fetched> fetch_while_in_log(Context& context, const Ownership& ownership,
                                           const std::map<Seq, uint64_t>& missing) {
  std::optional<Result<appender::Fetched>> fetched;
  Condition done;
  TaskGroup fetching(context.env);
  fetching.spawn(
      deliver(appender::fetch(context.links, ownership.record(), missing), fetched, done));
  while (!co_await done.wait_until(context.env.now() + kLookAgainAfter) && !fetched) {
    check_in_log(ownership, missing.begin()->first);
  }
  co_return unwrap(std::move(*fetched));
}

Task<bool> all_gone(Context& context, const std::set<NodeId>& nodes) {
  const auto listed = [&](NodeId node) { return context.links.directory().node(node) != nullptr; };
  if (std::ranges::any_of(nodes, listed)) co_return false;
  const std::set<NodeId> registered = co_await appender::registered_nodes(context.meta);
  co_return std::ranges::none_of(nodes, [&](NodeId node) { return registered.contains(node); });
}

// The log that a fetch of that record is likely to ask. Zero if none is.
NodeId likely_source(Context& context, const pb::Disk& disk, log::EpochId id) {
  const auto epoch = std::ranges::find(disk.epochs(), id, &pb::Epoch::id);
  if (epoch == disk.epochs().end()) return 0;
  for (const pb::Member& member : epoch->members()) {
    if (context.links.responsive(member.node())) return member.node();
  }
  return 0;
}

}  // namespace

Task<> load_data(Context& context, Ownership& ownership, TailRecords& records,
                 pool::Trickle& trickle) {
  std::map<Seq, uint64_t> sizes;
  for (const auto& [seq, record] : records) {
    if (record.only_in_log()) sizes.emplace(seq, record.data_bytes);
  }
  const auto take = [&records](Seq seq, Bytes data) { records.at(seq).data = std::move(data); };
  while (!sizes.empty()) {
    const NodeId source =
        likely_source(context, ownership.record(), records.at(sizes.begin()->first).epoch);
    const uint64_t most = source == 0 ? UINT64_MAX : co_await trickle.next_slice(source);
    std::map<Seq, uint64_t> slice;
    for (uint64_t bytes = 0; bytes < most && !sizes.empty();) {
      bytes += sizes.begin()->second;
      slice.insert(sizes.extract(sizes.begin()));
    }
    co_await fetch_data(context, ownership, std::move(slice), take);
  }
}

Task<> fetch_data(Context& context, Ownership& ownership, std::map<Seq, uint64_t> missing,
                  std::function<void(Seq, Bytes)> take, Semaphore* memory) {
  while (!missing.empty()) {
    uint64_t bytes = 0;
    for (const auto& [seq, size] : missing) bytes += size;
    Semaphore::Permit permit;
    if (memory != nullptr) permit = co_await memory->acquire(bytes);
    check_in_log(ownership, missing.begin()->first);
    probe("disk.read_from_log");
    const Revision asked_at = ownership.revision();
    appender::Fetched fetched = co_await fetch_while_in_log(context, ownership, missing);
    for (auto& [seq, data] : std::exchange(fetched.data, {})) {
      take(seq, std::move(data));
      missing.erase(seq);
    }
    permit = {};
    if (fetched.complete) break;

    const Seq first = missing.begin()->first;
    check_in_log(ownership, first);
    if (co_await all_gone(context, fetched.unreachable)) {
      // The logs also drop a record after a commit whose answer is late, or after a takeover.
      co_await ownership.refresh(co_await ownership.lock());
      check_in_log(ownership, first);
      // A takeover's commit moves records to an epoch that this fetch did not know of.
      if (ownership.revision() != asked_at) continue;
      co_await ownership.declare_loss(
          {.through = first}, fmt::format("no node can produce acknowledged write {}", first));
    }
    co_await context.env.sleep(kRereadPause);
  }
}

}  // namespace millpond::disk
