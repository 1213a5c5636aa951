#include "sim/cluster/libvirt.h"

#include <spdlog/spdlog.h>

#include "protocol/control/host_methods.h"
#include "protocol/meta/migration.h"
#include "runtime/base/probe.h"
#include "sim/cluster/workload.h"

namespace millpond::sim {

namespace {

constexpr Duration kHookPatience = 10s;
// A little more than an unconfirmed write waits.
constexpr Duration kLongestMirror = 12s;

}  // namespace

// Its process exits, and its hook runs, when this is destroyed.
class Libvirt::Domain {
 public:
  Domain(Libvirt& libvirt, Target given) : target(std::move(given)), libvirt_(libvirt) {
    target.machine = std::make_shared<Machine>(libvirt.stage_, target);
    order.set_name(target.machine->export_name());
    // A domain has the same pid file each time, and libvirt starts it only once on each machine.
    for (int copy = 0; copy == 0 || !libvirt.pid_files_.insert(order.pid_file()).second; ++copy) {
      order.set_pid_file(
          fmt::format("/run/libvirt/host{}/{}-{}.pid", target.host, order.name(), copy));
    }
  }
  Domain(const Domain&) = delete;
  ~Domain() {
    libvirt_.stage_.world.wires().pid_files.erase(order.pid_file());
    const Machine& machine = *target.machine;
    libvirt_.hooks_.spawn(libvirt_.release(
        target.host, order, machine.is_saved ? std::optional(machine.index()) : std::nullopt));
  }

  Target target;
  pb::VmOrder order;

 private:
  Libvirt& libvirt_;
};

template <class Reply>
Task<Result<Reply>> Libvirt::call_hook(rpc::Method<pb::VmOrder, Reply> method, size_t host,
                                       pb::VmOrder order) {
  rpc::Caller& peer = stage_.network.peer(Cluster::address_of(Cluster::host_name(host)));
  spdlog::info("hook {:#x} on host{}: {}", method.id, host, order.ShortDebugString());
  stage_.commanding.notify_all();
  for (const Time deadline = stage_.env.now() + kHookPatience;; co_await stage_.idle(200ms)) {
    Result<Reply> reply = co_await attempt(peer.call(method, order, kHookPatience));
    spdlog::info("hook {:#x} for {}: {}", method.id, order.pid_file(),
                 reply ? "done " + reply->ShortDebugString() : reply.error().what());
    if (reply || reply.error().code() != Code::kUnavailable || stage_.env.now() > deadline) {
      co_return reply;
    }
  }
}

Task<bool> Libvirt::prepare(Domain& domain) {
  History& history = stage_.history;
  Target& target = domain.target;
  const Machine& machine = *target.machine;
  Interval time{.start = stage_.tick()};
  const size_t command = history.commands.size();
  history.commands.push_back({target.disk, time});
  const Result<pb::VmAttached> reply =
      co_await call_hook(control::kAttachVm, target.host, domain.order);
  const Code code = reply ? Code{} : reply.error().code();
  if (code == Code::kUnavailable || code == Code::kUndecided) co_return false;
  history.commands[command].time.end = time.end = stage_.tick();
  if (code == Code::kExists) probe("sim.resume_refused");
  if (code == Code::kBusy || code == Code::kExists) {
    history.refusals.push_back({machine.index(), time, false, reply.error().what()});
  } else if (code != Code::kNotFound && code != Code::kNoSpace) {
    unwrap(Result<pb::VmAttached>(reply));
  }
  if (!reply) co_return false;

  machine.record().attachment = target.attachment = history.attachments.size();
  History::Attachment& made = history.attachments.emplace_back(History::Attachment{
      target.disk, target.host,
      target.snapshot ? History::Attachment::kSnapshot : History::Attachment::kVm,
      domain.order.name(), time});
  if (reply->is_next()) {
    made.migration = history.migrations.size();
    made.confirmed = Interval{.start = kForever};
    history.migrations.push_back({target.disk, target.host, time});
  }
  co_await stage_.idle(stage_.random.one_of<Duration>({1ms, 1ms, 200ms}));
  stage_.world.wires().pid_files[domain.order.pid_file()] = machine.name().pid;
  // A source here claims to have stopped, and yet writes for as long as it can.
  stage_.world.wires().linked_files.insert(meta::handover_file(domain.order.pid_file()));
  stamps_[machine.index()] = meta::to_record(machine.name());
  co_return true;
}

Task<> Libvirt::confirm(Domain& domain, Time at) {
  // A VM that runs has opened its disk.
  const size_t client = domain.target.machine->index();
  while (std::ranges::count(stage_.history.sessions, client, &History::Session::client) == 0) {
    co_await stage_.idle(10ms);
  }
  co_await stage_.env.sleep_until(at);
  std::optional<Interval>& time = stage_.history.attachments[*domain.target.attachment].confirmed;
  *domain.order.mutable_arrived() = stamps_.at(client);
  if (time) time->start = stage_.tick();
  if (!co_await call_hook(control::kConfirmVm, domain.target.host, domain.order) || !time)
    co_return;
  time->end = stage_.tick();
  last_started_[domain.target.disk] = client;
  probe("sim.migration_confirmed");
}

Task<> Libvirt::release(size_t host, pb::VmOrder order, std::optional<size_t> saved) {
  bool released = true;
  if (saved) {
    pb::VmOrder save_token;
    save_token.set_name(order.name());
    *save_token.mutable_stamp() = stamps_.at(*saved);
    released = (co_await call_hook(control::kVouchForVm, host, save_token)).has_value();
    save_token.set_allocated_running(save_token.release_stamp());
    if (!co_await call_hook(control::kVouchForVm, host, save_token)) released = false;
  }
  if (!co_await call_hook(control::kReleaseVm, host, order)) released = false;
  pid_files_.erase(order.pid_file());
  if (!saved || !released) co_return;
  History::Client& client = stage_.history.clients[*saved];
  client.saved = stage_.tick();
  saves_[client.disk].push_back(*saved);
}

Task<> Libvirt::run(Target target, std::optional<size_t> resumes) {
  Domain domain(*this, std::move(target));
  Machine& machine = *domain.target.machine;
  machine.can_be_saved = true;
  machine.record().resumes = resumes;
  if (resumes) *domain.order.mutable_resumes() = stamps_.at(*resumes);
  if (!co_await prepare(domain)) co_return;
  if (resumes) probe("sim.resumed");
  last_started_[domain.target.disk] = machine.index();
  co_await live(stage_, domain.target);
}

Task<> Libvirt::migrate(Target target) {
  Random& random = stage_.random;
  Domain domain(*this, std::move(target));
  domain.order.set_migrating(true);
  const auto source = last_started_.find(domain.target.disk);
  if (source != last_started_.end() &&
      stage_.history.clients[source->second].life.end == kForever) {
    *domain.order.mutable_resumes() = stamps_.at(source->second);
    if (stage_.history.attachment_of(source->second)->host != domain.target.host) {
      domain.target.machine->record().migrates = source->second;
    }
  }
  if (!co_await prepare(domain)) co_return;
  if (random.chance(0.25)) {
    probe("sim.mirror");
    co_return co_await mirror(stage_, domain.target, random.between(100ms, kLongestMirror));
  }
  const Time moves = stage_.env.now() + random.between(0ms, random.one_of<Duration>({50ms, 2s}));
  const bool is_given_up = random.chance(0.15);
  TaskGroup service(stage_.env);
  if (!is_given_up) service.spawn(confirm(domain, moves + random.between(0ms, 50ms)));
  domain.target.machine->can_be_saved = !is_given_up;
  co_await live(stage_, domain.target, is_given_up ? kNever : moves);
}

Task<> Libvirt::read_snapshot(Target target) {
  Domain domain(*this, std::move(target));
  domain.order.set_read_only(true);
  if (co_await prepare(domain)) co_await live(stage_, domain.target);
}

}  // namespace millpond::sim
