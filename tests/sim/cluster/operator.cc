#include "sim/cluster/operator.h"

#include <spdlog/spdlog.h>

#include "protocol/admin/bulk.h"
#include "protocol/admin/flatten.h"
#include "protocol/pool/unreadable.h"
#include "runtime/base/outcome.h"
#include "runtime/base/probe.h"
#include "sim/cluster/workload.h"

namespace millpond::sim {

namespace {

bool is_excused_lack(const Stage& stage, const Error& error, std::string_view reason) {
  return error.code() == Code::kNoSpace && !reason.empty() &&
         std::string_view(error.what()).contains(reason) &&
         (stage.plan.pool_may_fill || !stage.history.full_file_systems.empty());
}

// A node whose log has an unreadable block starts late, and destage rightly reports its wait.
bool awaits_late_start(Stage& stage, const Error& error) {
  const std::string_view said = error.what();
  if (!said.contains("does not reach the log of") && !said.contains("on a node that answers")) {
    return false;
  }
  return std::ranges::any_of(stage.cluster.members(Role::kNode), [&](const Member* node) {
    constexpr Duration kRejoining = 10s;
    int64_t waits = 0;
    for (size_t i = 0; i < node->drives.size(); ++i) waits += std::ssize(node->log(i).bad_blocks);
    return waits > 0 &&
           stage.world.now() < node->started + waits * pool::kReadErrorsPass + kRejoining;
  });
}

}  // namespace

template <class Request, class Reply>
Task<Operator::Fate> Operator::command(rpc::Method<Request, Reply> method, Request request,
                                       std::vector<Code> refusals, std::string_view lack,
                                       Reply* reply) {
  const auto text = [&] { return request.GetTypeName() + " " + request.ShortDebugString(); };
  const bool logging = spdlog::should_log(spdlog::level::info);
  if (logging) spdlog::info("command {:#x}: {}", method.id, text());
  stage_.insist_on_copy(request);
  stage_.commanding.notify_all();
  try {
    Reply answer = co_await stage_.admin.call(method, request);
    if constexpr (std::same_as<Reply, pb::Outcomes>) admin::require_success(answer);
    if (reply != nullptr) *reply = std::move(answer);
    if (logging) spdlog::info("done: {}", text());
    co_return Fate::kDone;
  } catch (const Error& error) {
    if (logging) spdlog::info("failed: {}: {}", text(), error.what());
    if (error.code() == Code::kUnavailable || error.code() == Code::kUndecided) {
      probe("sim.command_undecided");
      co_return Fate::kUnknown;
    }
    if (std::ranges::count(refusals, error.code()) > 0 || is_excused_lack(stage_, error, lack) ||
        awaits_late_start(stage_, error)) {
      co_return is_left_open(error) ? Fate::kRefusedLate : Fate::kRefused;
    }
    throw Error(error.code(), "{} failed with code {}: {}", text(),
                std::to_underlying(error.code()), error.what());
  }
}

template <class Request, class Reply>
Task<Operator::Fate> Operator::command_on(size_t disk, Interval& time,
                                          rpc::Method<Request, Reply> method, Request request,
                                          std::vector<Code> refusals, std::string_view lack,
                                          Reply* reply) {
  History::Command& record = stage_.history.commands.emplace_back(History::Command{disk, time});
  if constexpr (requires { request.force(); }) record.forced = request.force();
  const Fate fate = co_await command(method, std::move(request), std::move(refusals), lack, reply);
  if (fate != Fate::kUnknown) record.time.end = time.end = stage_.tick();
  co_return fate;
}

Task<> Operator::run() {
  std::vector<Command> enabled{&Operator::create};
  for (const Command choice :
       {&Operator::clone,          &Operator::clone,           &Operator::snapshot,
        &Operator::snapshot,       &Operator::snapshot,        &Operator::roll_back,
        &Operator::reset,          &Operator::flatten,         &Operator::resize,
        &Operator::set_limits,     &Operator::detach,          &Operator::move,
        &Operator::remove_disk,    &Operator::remove_snapshot, &Operator::remove_snapshot,
        &Operator::read_snapshot,  &Operator::check,           &Operator::snapshot_group,
        &Operator::snapshot_group, &Operator::migrate,         &Operator::migrate}) {
    if (random_.chance(0.6)) enabled.push_back(choice);
  }
  co_await create();
  std::vector<Task<>> operators;
  operators.push_back(give_commands(enabled));
  operators.push_back(give_commands(enabled));
  operators.push_back(restart_stranded());
  co_await run_all(stage_.env, std::move(operators));
  co_await tasks_.join();
  co_await libvirt_.join();
}

Task<> Operator::give_commands(std::vector<Command> enabled) {
  while (!stage_.calm) {
    co_await (disks_.empty() ? create() : (this->*random_.pick(enabled))());
    co_await stage_.idle(stage_.plan.command_gap);
  }
}

void Operator::adopt(size_t disk, uint64_t size) {
  disks_.insert(disk);
  disk_uses_[disk] = {.size = size, .machines = std::make_unique<TaskGroup>(stage_.env)};
  tasks_.spawn(stage_.process.watch(keep_in_use(disk)));
}

Task<> Operator::keep_in_use(size_t disk) {
  DiskUse& disk_use = disk_uses_.at(disk);
  size_t host = any_host();
  while (!stage_.calm && disks_.contains(disk)) {
    if (random_.chance(0.4)) host = any_host();
    co_await stage_.env.sleep_until(disk_use.vacant_until);
    co_await start_client(*disk_use.machines, disk, host, random_.chance(0.25));
    // The machine may be taken for dead, and started again while it still runs.
    const Duration patience = random_.chance(0.5) ? random_.between(100ms, 4s) : 1min;
    (void)co_await attempt(with_timeout(stage_.env, patience, disk_use.machines->join()));
    if (disk_use.machines->empty() || random_.chance(0.5)) co_await stage_.idle(100ms);
    if (disk_use.machines->empty() && random_.chance(0.3)) co_await return_to_save(disk);
  }
  co_await disk_use.machines->join();
}

Task<> Operator::start_client(TaskGroup& group, size_t disk, size_t host, bool force) {
  const bool by_libvirt = random_.chance(stage_.plan.libvirt_share);
  const Kind kind =
      random_.chance(0.2) ? Kind::kRelayed : random_.one_of({Kind::kVm, Kind::kVm, Kind::kTool});
  Target target{.disk = disk, .host = host};
  if (!by_libvirt || force || random_.chance(0.3)) {
    const std::optional<Target> given =
        co_await attach(disk, host, force, by_libvirt ? std::nullopt : std::optional(kind));
    if (!by_libvirt && !given) co_return;
    target = given.value_or(target);
  }
  if (stage_.calm) co_return;
  if (!by_libvirt) co_return group.spawn(use_name(stage_, target));
  const std::vector<size_t>& saves = libvirt_.saves(disk);
  std::optional<size_t> resumes;
  if (!saves.empty() && random_.chance(0.6)) {
    resumes = random_.chance(0.7) ? saves.back() : random_.pick(saves);
  }
  group.spawn(stage_.process.watch(libvirt_.run(target, resumes)));
}

Task<> Operator::return_to_save(size_t disk) {
  if (libvirt_.saves(disk).empty() || snapshots_.size() > stage_.plan.max_snapshots) co_return;
  const size_t save = libvirt_.saves(disk).back();
  const std::optional<size_t> snapshot = co_await take_snapshot(disk);
  if (!snapshot) co_return;
  co_await libvirt_.run({.disk = disk, .host = any_host()});
  co_await stage_.idle(100ms);
  co_await roll_back_to(*snapshot);
  probe("sim.returned_to_save");
  co_await libvirt_.run({.disk = disk, .host = any_host()}, save);
}

Task<> Operator::maybe_vacate(size_t disk) {
  if (random_.chance(0.3)) co_return;
  DiskUse& disk_use = disk_uses_.at(disk);
  disk_use.vacant_until = stage_.env.now() + random_.between(0ms, 500ms);
  disk_use.machines->cancel();
  co_await stage_.idle(1ms);
}

Target Operator::note_name(History::Attachment printed, std::optional<size_t> snapshot) {
  Target target{printed.disk, snapshot, printed.host};
  if (!printed.name.contains('~')) return target;
  auto& known = stage_.history.attachments;
  // During an upgrade, a snapshot has one name for all hosts.
  const auto same = std::ranges::find_if(known, [&](const History::Attachment& each) {
    return each.name == printed.name && (!snapshot || each.host == printed.host);
  });
  target.attachment = same - known.begin();
  if (printed.kind == Kind::kRelayed && random_.chance(0.3)) target.route = kOverTcp;
  if (same == known.end()) known.push_back(std::move(printed));
  return target;
}

Task<std::optional<Target>> Operator::attach(size_t disk, size_t host, bool force,
                                             std::optional<Kind> kind) {
  pb::AttachRequest request;
  request.add_names(stage_.history.disks[disk].name);
  const bool as_a_platform = stage_.history.attaches.size() % 3 == 0;
  *(as_a_platform ? request.add_hosts() : request.mutable_host()) = Cluster::host_name(host);
  request.set_force(force);
  request.set_for_libvirt(!kind);
  request.set_many_connections(stage_.history.attaches.size() % 2 == 0);
  request.set_token(kind == Kind::kRelayed);
  if (kind == Kind::kVm) request.set_kind(pb::Attachment::VM);
  History::Attach& record =
      stage_.history.attaches.emplace_back(History::Attach{disk, host, {.start = stage_.tick()}});
  pb::Outcomes reply;
  const Fate fate = co_await command_on(disk, record.time, admin::kAttach, request,
                                        {Code::kNotFound, Code::kBusy},
                                        "its snapshot is still in the log", &reply);
  record.refused = fate == Fate::kRefused;
  if (fate != Fate::kDone) co_return std::nullopt;
  if (force) stage_.history.evictions.push_back({disk, record.time});
  const pb::Outcome& told = reply.outcomes(0);
  co_return note_name({.disk = disk,
                       .host = host,
                       .kind = kind.value_or(Kind::kVm),
                       .name = told.export_name(),
                       .made = record.time,
                       .is_reader = told.warning().contains("only reads"),
                       .is_single = !request.many_connections()});
}

Task<std::optional<Target>> Operator::attach_snapshot(size_t snapshot, size_t host) {
  const History::Snapshot& wanted = stage_.history.snapshots[snapshot];
  pb::AttachRequest request;
  request.add_names(wanted.name);
  request.set_host(Cluster::host_name(host));
  const Tick start = stage_.tick();
  pb::Outcomes reply;
  if (co_await command(admin::kAttach, request, {Code::kNotFound}, "", &reply) != Fate::kDone) {
    co_return std::nullopt;
  }
  co_return note_name(
      {wanted.disk, host, Kind::kSnapshot, reply.outcomes(0).export_name(), {start, stage_.tick()}},
      snapshot);
}

Task<> Operator::create() {
  if (!room_for_disk()) co_return;
  const size_t disk = stage_.history.disks.size();
  pb::CreateDiskRequest request;
  request.set_name(fmt::format("d{}", disk));
  request.set_size(draw_disk_size(stage_));
  stage_.history.disks.push_back({.name = request.name()});
  if (co_await command(admin::kCreateDisk, request, {}) == Fate::kDone) adopt(disk, request.size());
}

Task<> Operator::clone() {
  if (snapshots_.empty() || disks_.size() > stage_.plan.max_disks) co_return;
  const size_t origin = random_.pick(snapshots_);
  const size_t disk = stage_.history.disks.size();
  pb::CloneRequest request;
  request.set_snapshot(stage_.history.snapshots[origin].name);
  request.set_name(fmt::format("d{}", disk));
  stage_.history.disks.push_back({request.name(), origin});
  if (co_await command(admin::kClone, request, {Code::kNotFound}) == Fate::kDone) {
    adopt(disk, snapshot_sizes_.at(origin));
  }
}

Task<> Operator::snapshot() {
  if (snapshots_.size() >= stage_.plan.max_snapshots) co_return;
  // Most worth testing is a snapshot in the middle of a burst.
  if (random_.chance(0.6)) co_await stage_.writing.wait_until(stage_.env.now() + 1s);
  if (!disks_.empty()) co_await take_snapshot(random_.pick(disks_));
}

Task<std::optional<size_t>> Operator::take_snapshot(size_t disk) {
  const size_t index = stage_.history.snapshots.size();
  pb::SnapshotRequest request;
  request.set_snapshot(fmt::format("{}@s{}", stage_.history.disks[disk].name, index));
  stage_.history.snapshots.push_back({request.snapshot(), disk, {.start = stage_.tick()}});
  pb::EachDiskRequest each;
  each.set_snapshot(fmt::format("s{}", index));
  each.mutable_disks()->add_names(stage_.history.disks[disk].name);
  const Fate fate =
      co_await (index % 3 == 2 ? command(admin::kSnapshotEach, each, {Code::kNotFound})
                               : command(admin::kCreateSnapshot, request, {Code::kNotFound}));
  if (fate != Fate::kDone) co_return std::nullopt;
  add_snapshot(index);
  co_return index;
}

void Operator::add_snapshot(size_t index) {
  History::Snapshot& snapshot = stage_.history.snapshots[index];
  snapshot.taken.end = stage_.tick();
  snapshots_.insert(index);
  snapshot_sizes_[index] = disk_uses_.at(snapshot.disk).size;
}

Task<> Operator::snapshot_group() {
  if (snapshots_.size() >= stage_.plan.max_snapshots) co_return;
  co_await stage_.writing.wait_until(stage_.env.now() + 1s);
  const size_t first = stage_.history.snapshots.size();
  pb::GroupSnapshotRequest request;
  for (const size_t disk : disks_) {
    if (random_.chance(0.2)) continue;
    const std::string name =
        fmt::format("{}@s{}", stage_.history.disks[disk].name, stage_.history.snapshots.size());
    request.add_names(name);
    stage_.history.snapshots.push_back({name, disk, {.start = stage_.tick()}, kForever, first});
  }
  if (request.names().empty()) co_return;
  // Guests are mostly idle, and only writes that race with the pause can show a torn group.
  stage_.hurry_until = stage_.env.now() + 50ms;
  stage_.hurried.notify_all();
  if (co_await command(admin::kCreateSnapshots, request, {Code::kNotFound, Code::kBusy}) !=
      Fate::kDone) {
    co_return;
  }
  for (int i = 0; i < request.names_size(); ++i) add_snapshot(first + i);
}

void Operator::record_restore(History::Restore restore, Fate fate) {
  if (fate == Fate::kRefused || fate == Fate::kRefusedLate) return;
  stage_.history.restores.push_back(restore);
}

Task<> Operator::roll_back() {
  if (snapshots_.empty()) co_return;
  const size_t snapshot = random_.pick(snapshots_);
  co_await maybe_vacate(stage_.history.snapshots[snapshot].disk);
  co_await roll_back_to(snapshot);
}

Task<> Operator::roll_back_to(size_t snapshot) {
  pb::SnapshotRequest request;
  request.set_snapshot(stage_.history.snapshots[snapshot].name);
  History::Restore restore{
      stage_.history.snapshots[snapshot].disk, snapshot, {.start = stage_.tick()}};
  const Fate fate = co_await command_on(restore.disk, restore.time, admin::kRollback, request,
                                        {Code::kNotFound, Code::kBusy});
  record_restore(restore, fate);
}

Task<> Operator::reset() {
  if (snapshots_.empty()) co_return;
  const size_t snapshot = random_.pick(snapshots_);
  const size_t disk = random_.pick(disks_);
  pb::ResetRequest request;
  request.add_names(stage_.history.disks[disk].name);
  request.set_snapshot(stage_.history.snapshots[snapshot].name);
  request.set_force(random_.chance(0.7));
  History::Restore restore{disk, snapshot, {.start = stage_.tick()}, true};
  std::vector refusals{Code::kNotFound, Code::kBusy};
  // It may not be a clone, or may be larger than the snapshot.
  if (!request.force()) refusals.push_back(Code::kInvalid);
  const Fate fate = co_await command_on(disk, restore.time, admin::kReset, request, refusals);
  record_restore(restore, fate);
}

Task<> Operator::flatten() {
  pb::FlattenRequest request;
  request.add_names(stage_.history.disks[random_.pick(disks_)].name);
  request.set_cancel(random_.chance(0.2));
  co_await command(admin::kFlatten, request, {Code::kNotFound, Code::kBusy});
}

Task<> Operator::resize() {
  const size_t disk = random_.pick(disks_);
  pb::ResizeRequest request;
  request.set_name(stage_.history.disks[disk].name);
  request.set_size(disk_uses_.at(disk).size += random_.between(1, 64) * kSectorBytes);
  // A reset may have made it larger than this.
  co_await command(admin::kResize, request, {Code::kNotFound, Code::kInvalid, Code::kBusy});
}

Task<> Operator::set_limits() {
  pb::LimitsRequest request;
  request.set_name(stage_.history.disks[random_.pick(disks_)].name);
  request.set_weight(random_.between(1, 8));
  request.set_operations_per_second(random_.one_of({0, 20, 1000}));
  request.set_bytes_per_second(random_.one_of({0, 1}) * kMiB);
  co_await command(admin::kSetLimits, request, {Code::kNotFound, Code::kBusy});
}

Task<> Operator::detach() {
  const size_t disk = random_.pick(disks_);
  co_await maybe_vacate(disk);
  pb::DetachRequest request;
  request.add_names(stage_.history.disks[disk].name);
  request.set_force(random_.chance(0.5));
  Interval time{.start = stage_.tick()};
  const Fate fate =
      co_await command_on(disk, time, admin::kDetach, request, {Code::kNotFound, Code::kBusy},
                          request.force() ? "" : "its log cannot be destaged");
  if (fate != Fate::kDone) co_return;
  stage_.history.evictions.push_back({disk, time, request.force()});
}

Task<> Operator::move() { return move_disk(random_.pick(disks_)); }

Task<> Operator::restart_stranded() {
  while (!stage_.calm) {
    if (!co_await stage_.host_stranded.wait_until(stage_.env.now() + 1s)) continue;
    for (const size_t disk : disks_) {
      if (random_.chance(0.6)) tasks_.spawn(stage_.process.watch(move_disk(disk)));
    }
  }
}

Task<> Operator::move_disk(size_t disk) { return start_client(tasks_, disk, any_host(), true); }

Task<std::optional<Target>> Operator::allow_migration(size_t disk, std::optional<size_t> host) {
  pb::MigrateRequest request;
  request.add_names(stage_.history.disks[disk].name);
  if (host) request.set_host(Cluster::host_name(*host));
  request.set_token(host && random_.chance(0.2));
  const size_t index = stage_.history.migrations.size();
  History::Migration& record = stage_.history.migrations.emplace_back(
      History::Migration{disk, host, {.start = stage_.tick()}});
  // It lets a client of that host back in, as an attach does.
  History::Attach* lifted = host ? &stage_.history.attaches.emplace_back(record) : nullptr;
  Interval time = record.time;
  pb::Outcomes reply;
  const Fate fate = co_await command_on(disk, time, admin::kMigrate, request,
                                        {Code::kNotFound, Code::kBusy}, "", &reply);
  if (lifted != nullptr) lifted->refused = fate == Fate::kRefused;
  if (fate != Fate::kDone) co_return std::nullopt;
  record.time = time;
  if (!host) co_return std::nullopt;
  lifted->time = time;
  const std::string& name = reply.outcomes(0).export_name();
  // A relayed source gets a relayed destination, of which the reply says nothing.
  const std::optional<pb::Attachment> made = stage_.cluster.find_attachment(name);
  if (!made && name.contains('~')) co_return std::nullopt;
  const Kind kind = made && made->kind() == pb::Attachment::RELAYED ? Kind::kRelayed : Kind::kVm;
  co_return note_name({disk, *host, kind, name, time, index});
}

Task<> Operator::migrate() {
  const size_t disk = random_.pick(disks_);
  if (random_.chance(stage_.plan.libvirt_share)) {
    co_return tasks_.spawn(
        stage_.process.watch(libvirt_.migrate({.disk = disk, .host = any_host()})));
  }
  std::optional<Target> target = co_await allow_migration(disk, any_host());
  if (!target || stage_.calm) co_return;
  const Duration copying = random_.chance(0.2) ? 0ms : random_.between(0ms, 2s);
  // Two clients with one relayed name would pass for each other.
  const bool is_relayed = stage_.history.attachments[*target->attachment].kind == Kind::kRelayed;
  const uint64_t connections = is_relayed ? 1 : random_.one_of({1, 1, 1, 2});
  for (uint64_t i = 0; i < connections; ++i) {
    tasks_.spawn(live(stage_, *target, stage_.env.now() + copying));
  }
  target.reset();
  if (random_.chance(0.7)) co_return;
  co_await stage_.idle(copying);
  co_await allow_migration(disk, std::nullopt);
}

Task<> Operator::remove_disk() {
  const size_t disk = random_.pick(disks_);
  co_await maybe_vacate(disk);
  pb::RemoveRequest request;
  request.add_names(stage_.history.disks[disk].name);
  Interval time{.start = stage_.tick()};
  const Fate fate =
      co_await command_on(disk, time, admin::kRemoveDisks, request, {Code::kNotFound, Code::kBusy});
  if (fate == Fate::kDone || fate == Fate::kUnknown) disks_.erase(disk);
}

Task<> Operator::remove_snapshot() {
  if (snapshots_.empty()) co_return;
  const size_t snapshot = random_.pick(snapshots_);
  pb::RemoveRequest request;
  request.add_names(stage_.history.snapshots[snapshot].name);
  // For a moment others may still pick it, and race with its removal.
  request.set_force(random_.chance(0.5));
  const Tick start = stage_.tick();
  Tick& asked = stage_.history.snapshots[snapshot].removal_asked;
  asked = std::min(asked, start);
  std::vector refusals{Code::kNotFound};
  if (request.force()) forced_snapshots_.insert(snapshot);
  if (!request.force()) refusals.push_back(Code::kBusy);
  const Fate fate = co_await command(admin::kRemoveSnapshots, request, refusals);
  if (fate == Fate::kRefused) co_return;
  snapshots_.erase(snapshot);
  // A command with force may have done the work meanwhile. No reader is recorded during an upgrade.
  if (forced_snapshots_.contains(snapshot) || stage_.plan.upgrades) co_return;
  if (fate != Fate::kDone || asked != start) co_return;
  const History& history = stage_.history;
  for (const History::Session& session : history.sessions) {
    if (session.snapshot != snapshot || session.opened > start || session.closed < start) continue;
    const History::Client& reader = history.clients[*session.client];
    if (reader.steady && !reader.proxied && std::min(reader.leaving, reader.life.end) == kForever &&
        !history.was_troubled({session.opened, stage_.tick()})) {
      throw Error(Code::kBusy, "{} was removed under a reader", request.names(0));
    }
  }
}

Task<> Operator::read_snapshot() {
  if (snapshots_.empty()) co_return;
  const size_t snapshot = random_.pick(snapshots_);
  if (random_.chance(stage_.plan.libvirt_share)) {
    const Target target{stage_.history.snapshots[snapshot].disk, snapshot, any_host()};
    tasks_.spawn(stage_.process.watch(libvirt_.read_snapshot(target)));
  } else if (const std::optional<Target> target = co_await attach_snapshot(snapshot, any_host())) {
    tasks_.spawn(live(stage_, *target));
  }
}

Task<> Operator::check() { co_await command(admin::kCheck, {}, {}); }

}  // namespace millpond::sim
