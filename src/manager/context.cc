#include "manager/context.h"

#include <algorithm>

namespace millpond::manager {
namespace {

constexpr Duration kRacePatience = 30s;
constexpr Duration kLongestPause = 200ms;
constexpr size_t kParallelNames = 128;

Task<> record_outcome(Task<> work, pb::Outcome& outcome, std::optional<Error>& outage) {
  // Thousands of names must not each wait out the same outage.
  const Result<> result = outage ? std::unexpected(*outage) : co_await attempt(std::move(work));
  if (result) co_return;
  outcome.set_code(static_cast<uint32_t>(result.error().code()));
  outcome.set_error(result.error().what());
  const Code code = result.error().code();
  if (code == Code::kUnavailable || code == Code::kFenced) outage = result.error();
}

Task<> begin(const std::function<Task<>(size_t, pb::Outcome&)>& work, size_t index,
             pb::Outcome& outcome) {
  co_await work(index, outcome);
}

}  // namespace

Task<> converge(Context& context, std::function<Task<bool>()> step) {
  Env& env = context.env();
  const Time began = env.now();
  Time first_loss = kNever;
  for (Duration pause = 2ms;; pause = std::min(pause * 2, kLongestPause)) {
    const Result<bool> done = co_await attempt(step());
    if (done && *done) co_return;
    const Code code = done ? Code::kStale : done.error().code();
    const bool lost_race = code == Code::kStale || code == Code::kUndecided;
    if (!lost_race && (code != Code::kUnavailable || env.now() - began >= kOperatorPatience)) {
      throw Error(done.error());
    }
    first_loss = std::min(first_loss, env.now());
    if (env.now() - first_loss >= kRacePatience) {
      throw Error(Code::kUnavailable, "its records keep changing; try again");
    }
    co_await env.sleep(Duration(env.random() % pause.count()));
  }
}

Task<std::vector<Result<pb::Disk>>> resolve_all(Context& context, pb::Intent intent,
                                                std::vector<std::string> names) {
  meta::Reader reader(context.meta, meta::Urgency::kUrgent, intent.revision());
  std::vector<Result<pb::Disk>> disks(names.size());
  std::vector<size_t> named;
  std::vector<meta::Key<pb::DiskRef>> name_keys;
  for (size_t i = 0; i < names.size(); ++i) {
    try {
      meta::check_name(names[i]);
      named.push_back(i);
      name_keys.push_back(meta::disk_names() / names[i]);
    } catch (const Error& error) {
      disks[i] = std::unexpected(error);
    }
  }
  std::vector<meta::Key<pb::Disk>> disk_keys;
  for (const auto& ref : co_await reader.get_all(std::move(name_keys))) {
    disk_keys.push_back(meta::disks() / (ref ? ref->record.disk() : 0));
  }
  auto records = co_await reader.get_all(std::move(disk_keys));
  for (size_t i = 0; i < named.size(); ++i) {
    if (records[i]) {
      disks[named[i]] = std::move(records[i]->record);
    } else {
      disks[named[i]] = std::unexpected(meta::no_such_disk(names[named[i]]));
    }
  }
  co_return disks;
}

Task<pb::Disk> resolve(Context& context, pb::Intent intent, std::string name) {
  co_return unwrap((co_await resolve_all(context, std::move(intent), {std::move(name)})).front());
}

Task<meta::Versioned<pb::Disk>> reread(meta::Reader& reader, pb::Disk disk) {
  auto present = co_await reader.get(meta::disks() / disk.id());
  if (!present) throw meta::no_such_disk(disk.name());
  co_return std::move(*present);
}

Task<meta::Versioned<pb::Layer>> read_layer(meta::Reader& reader, LayerId layer) {
  auto record = co_await reader.get(meta::layers() / layer);
  if (!record) throw Error(Code::kDamaged, "the record of layer {:016x} is missing", layer);
  co_return std::move(*record);
}

Error no_such_member(std::string_view role, std::string_view name) {
  return {Code::kNotFound, "there is no {} named {}; `millpond status` lists them", role, name};
}

meta::Path parse_snapshot_path(std::string_view text) {
  meta::Path path = meta::parse_path(text);
  if (path.snapshot.empty()) {
    throw Error(Code::kInvalid, "{0} names no snapshot: write {0}@SNAPSHOT", text);
  }
  return path;
}

Task<pb::Outcomes> for_each_name(Context& context, std::vector<std::string> names,
                                 std::function<Task<>(size_t, pb::Outcome&)> work) {
  pb::Outcomes outcomes;
  std::optional<Error> outage;
  std::vector<Task<>> tasks;
  for (size_t i = 0; i < names.size(); ++i) {
    pb::Outcome& outcome = *outcomes.add_outcomes();
    outcome.set_name(names[i]);
    tasks.push_back(record_outcome(begin(work, i, outcome), outcome, outage));
  }
  co_await run_all(context.env(), std::move(tasks), kParallelNames);
  // The fault may be this manager's alone: the client repeats the command, perhaps at another.
  if (outage) throw Error(*outage);
  co_return outcomes;
}

Task<bool> rescue(Context& context, pb::Disk disk) {
  if (!disk.loss().empty()) {
    throw Error(
        Code::kDamaged,
        "disk {0} is down: {1}; bring its nodes back, or run `millpond disk accept-loss {0}`",
        disk.name(), disk.loss());
  }
  const pb::Host* owner = context.roster.host(disk.owner());
  const bool restarted = owner != nullptr && owner->session() != disk.owner_session() &&
                         context.liveness.host_up(owner->session());
  if (!restarted && !context.hosts.is_silent(disk.owner_session())) co_return false;
  pb::AttachOrder order;
  order.set_disk(disk.id());
  order.set_take_from(disk.owner_session());
  order.set_term(disk.term());
  const std::string host = restarted ? disk.owner() : context.hosts.place({&disk, 1}).front();
  co_await context.hosts.order(host, control::kAttach, order);
  co_return true;
}

Task<> release(Context& context, pb::Disk disk, Clients clients) {
  if (co_await rescue(context, disk)) co_return;
  pb::DetachOrder order;
  order.set_disk(disk.id());
  order.set_force(clients != Clients::kRefuse);
  order.set_bar(clients == Clients::kBar);
  order.set_term(disk.term());
  co_await context.hosts.order(disk.owner(), control::kDetach, order);
}

Task<bool> has_taken(meta::Reader& reader, uint64_t intent, pb::Disk disk, std::string snapshot) {
  const auto existing = co_await reader.get(meta::snapshots(disk.id()) / snapshot);
  if (!existing) co_return false;
  if (intent != 0 && existing->record.intent() == intent) co_return true;
  throw Error(Code::kExists, "the snapshot {}@{} exists; remove it, or choose another name",
              disk.name(), snapshot);
}

void finish_layer(meta::Transaction& transaction, meta::Versioned<pb::Layer> layer) {
  layer.record.clear_disk();
  meta::next_term(layer.record);
  transaction.expect(meta::layers() / layer.record.id(), layer.revision);
  transaction.put(meta::layers() / layer.record.id(), layer.record);
}

}  // namespace millpond::manager
