#include "tools/libvirt/vm_disks.h"

#include <algorithm>

#include "protocol/control/host_methods.h"
#include "runtime/io/backoff.h"
#include "runtime/io/task_group.h"
#include "runtime/os/os.h"
#include "runtime/rpc/old_release.h"

namespace millpond::libvirt {
namespace {

constexpr Duration kRestartWait = 10s;
constexpr Duration kOrderTimeout = 60s;  // it may have to take a disk from a dead host
constexpr Duration kReleaseTimeout = 2s;

// A file that several machines share may give all their hosts one socket.
const host::Options* host_of(const config::Config& config, const NbdDisk& disk) {
  const host::Options* found = nullptr;
  for (const host::Options& host : config.hosts) {
    if ((found == nullptr || host.name == config.machine) && disk.is_served_at(host.socket)) {
      found = &host;
    }
  }
  return found;
}

// Nothing from a host of 0.6.0, which does not know the order.
template <class Reply>
Task<std::optional<Reply>> send_patiently(rpc::Network& network, const host::Options& host,
                                          rpc::Method<pb::VmOrder, Reply> method,
                                          pb::VmOrder order) {
  Env& env = network.env();
  const Time deadline = env.now() + kRestartWait;
  for (Backoff backoff(20ms, 200ms);; co_await backoff.wait(env)) {
    const Result<Reply> reply =
        co_await attempt(network.peer(host.address).call(method, order, kOrderTimeout));
    if (reply) co_return *reply;
    const Error& error = reply.error();
    if (std::string_view(error.what()).ends_with(rpc::kNotServed)) co_return std::nullopt;
    if (error.code() != Code::kUnavailable) throw Error(error);
    if (env.now() > deadline) {
      throw Error(error.code(), "{} is not available on the host {}: {}. See `millpond status`",
                  order.name(), host.name, error.what());
    }
  }
}

Task<> attach_one(rpc::Network& network, const host::Options& host, pb::VmOrder order,
                  Attached& attached) {
  const auto reply = co_await send_patiently(network, host, control::kAttachVm, order);
  // Such a host opens a disk to any VM that boots.
  if (!reply && (order.migrating() || order.has_resumes())) {
    throw Error(Code::kInvalid, "the host {} still runs Millpond 0.6.0: restart it", host.name);
  }
  if (!reply) co_return;
  if (reply->is_next()) {
    attached.in_use = fmt::format("disk {} is in use on {}", order.name(), reply->source());
  }
  if (reply->snapshot_id() != 0) attached.snapshots[order.name()] = reply->snapshot_id();
}

template <class T>
Task<> without_reply(Task<T> call) {
  co_await call;
}

Task<> void_on_one(rpc::Network& network, const host::Options& host, pb::VmOrder order) {
  if (!co_await send_patiently(network, host, control::kVoidStamps, std::move(order))) {
    throw Error(Code::kInvalid, "the host {} still runs an earlier release: restart it", host.name);
  }
}

Task<> with_network(Env& env, const rpc::Handshake& handshake,
                    const std::function<std::vector<Task<Result<>>>(rpc::Network&)>& make) {
  rpc::Network network(env, handshake);
  for (Result<>& result : co_await gather(env, make(network))) unwrap(std::move(result));
}

}  // namespace

VmDisks::VmDisks(const config::Config& config, const Domain& domain) : config_(config) {
  for (const NbdDisk& disk : domain.disks) {
    const host::Options* host = host_of(config, disk);
    if (host == nullptr || disk.name.contains('~')) continue;
    const auto same = std::ranges::find_if(disks_, [&](const Disk& each) {
      return each.host == host && each.order.name() == disk.name;
    });
    const bool read_only = disk.read_only || disk.name.contains('@');
    if (same != disks_.end()) {
      same->order.set_read_only(same->order.read_only() && read_only);
      continue;
    }
    pb::VmOrder& order = disks_.emplace_back(host).order;
    order.set_name(disk.name);
    order.set_pid_file(pid_file_of(domain.name));
    order.set_read_only(read_only);
  }
}

bool VmDisks::has_writable() const {
  return std::ranges::any_of(disks_, [](const Disk& disk) { return !disk.order.read_only(); });
}

Attached VmDisks::attach(const Memory& memory) const {
  Attached attached;
  for_each([&](rpc::Network& network, Disk disk) {
    disk.order.set_migrating(memory.migrating);
    if (memory.resumes) *disk.order.mutable_resumes() = memory.resumes->process;
    return attach_one(network, *disk.host, disk.order, attached);
  });
  if (!memory.resumes) return attached;
  for (const auto& [name, id] : memory.resumes->snapshots) {
    const auto now = attached.snapshots.find(name);
    if (now == attached.snapshots.end() || now->second == id) continue;
    throw Error(Code::kExists, "snapshot {} has been replaced since this VM opened it", name);
  }
  return attached;
}

void VmDisks::attach_to_running(const pb::Process& process) const {
  for_each([&](rpc::Network& network, Disk disk) {
    *disk.order.mutable_running() = process;
    return without_reply(send_patiently(network, *disk.host, control::kAttachVm, disk.order));
  });
}

void VmDisks::confirm(const pb::Process& process) const {
  for_each([&](rpc::Network& network, Disk disk) {
    *disk.order.mutable_arrived() = process;
    return without_reply(send_patiently(network, *disk.host, control::kConfirmVm, disk.order));
  });
}

void VmDisks::void_stamps(const pb::Process& process) const {
  for_each([&](rpc::Network& network, Disk disk) {
    *disk.order.mutable_resumes() = process;
    return void_on_one(network, *disk.host, disk.order);
  });
}

void VmDisks::void_all_stamps(pb::Process process) const {
  process.set_serial(UINT32_MAX);
  send_once(control::kVoidStamps, process);
}

void VmDisks::release() const { send_once(control::kReleaseVm); }

void VmDisks::send_once(rpc::Method<pb::VmOrder, pb::Done> method,
                        const pb::Process& resumes) const {
  for_each([&](rpc::Network& network, Disk disk) {
    *disk.order.mutable_resumes() = resumes;
    return without_reply(
        attempt(network.peer(disk.host->address).call(method, disk.order, kReleaseTimeout)));
  });
}

void VmDisks::for_each(const std::function<Task<>(rpc::Network&, Disk)>& order) const {
  const tls::Handshake handshake = config::handshake(config_);
  const std::function make = [&](rpc::Network& network) {
    std::vector<Task<Result<>>> orders;
    orders.reserve(disks_.size());
    for (const Disk& disk : disks_) orders.push_back(attempt(order(network, disk)));
    return orders;
  };
  os::run([&](Env& env) { return with_network(env, handshake, make); });
}

}  // namespace millpond::libvirt
