#include "tools/libvirt/vm_disks.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>
#include <thread>

#include "protocol/admin/client.h"
#include "protocol/cluster/methods.h"
#include "protocol/control/host_methods.h"
#include "protocol/meta/catalog.h"
#include "protocol/meta/stopped_vms.h"
#include "protocol/meta/vms.h"
#include "runtime/base/address.h"
#include "runtime/base/checksum.h"
#include "runtime/io/backoff.h"
#include "runtime/io/task_group.h"
#include "runtime/os/os.h"
#include "runtime/os/processes.h"
#include "tools/setup/machine.h"

namespace millpond::libvirt {
namespace {

constexpr Duration kRestartWait = 10s;
constexpr Duration kOrderTimeout = 60s;  // it may have to take a disk from a dead host
constexpr Duration kReleaseTimeout = 2s;
constexpr Duration kQuestionWait = 5s;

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

const host::Options* any_host(const config::Config& config) {
  const auto own = std::ranges::find(config.hosts, config.machine, &host::Options::name);
  if (own != config.hosts.end()) return &*own;
  return config.hosts.empty() ? nullptr : &config.hosts.front();
}

// Zero unless it is a snapshot's printed name.
uint64_t printed_snapshot(const std::string& name) try {
  const meta::ExportName parsed = meta::parse_export_name(name);
  return parsed.path.snapshot.empty() ? 0 : parsed.token;
} catch (const Error&) {
  return 0;
}

Task<pb::ClusterStatus> list_hosts(rpc::Network& network, const host::Options& host) {
  admin::Client client(network, host.managers);
  pb::StatusRequest request;
  request.set_hosts_only(true);
  co_return co_await client.call(admin::kStatus, request);
}

Task<std::string> address_for_orders(rpc::Network& network, const host::Options& host) {
  if (!host.address.empty()) co_return host.address;
  const pb::ClusterStatus status = co_await list_hosts(network, host);
  const auto up = std::ranges::find_if(status.hosts(), &pb::HostStatus::up);
  if (up == status.hosts().end()) throw Error(Code::kUnavailable, "no host is up");
  co_return up->address();
}

Task<> ask_source(rpc::Network& network, const host::Options& near, pb::ClientsQuery query,
                  pb::Whereabouts& found) {
  const std::string address = co_await address_for_orders(network, near);
  found = co_await network.peer(address).call(control::kFindClients, query, kQuestionWait);
}

// The answer shows that the host has heard.
Task<> trust_one(rpc::Network& network, const host::Options& host) {
  network.peer(host.address).vouch({rpc::Right::Kind::kAnyDisk});
  co_await network.peer(host.address).call(control::kFindClients, {}, kQuestionWait);
}

// This process and its parent, which for a hook is libvirt.
meta::Processes requesters() {
  meta::Processes processes;
  for (const ProcessName& each : os::lineage() | std::views::take(2))
    *processes.Add() = meta::to_record(each);
  return processes;
}

template <class Reply>
Task<Reply> send_patiently(rpc::Network& network, const host::Options& host,
                           rpc::Method<pb::VmOrder, Reply> method, pb::VmOrder order) {
  Env& env = network.env();
  const Time deadline = env.now() + kRestartWait;
  for (Backoff backoff(20ms, 200ms);; co_await backoff.wait(env)) {
    const std::string address = co_await address_for_orders(network, host);
    if (runs_here(host)) network.peer(address).vouch({rpc::Right::Kind::kAnyDisk});
    const Result<Reply> reply =
        co_await attempt(network.peer(address).call(method, order, kOrderTimeout));
    if (reply) co_return *reply;
    const Error& error = reply.error();
    if (error.code() != Code::kUnavailable) throw Error(error);
    if (env.now() > deadline) {
      throw Error(error.code(), "{} is not available on the host {}: {}. See `millpond status`",
                  order.name(), host.name, error.what());
    }
  }
}

Task<> attach_one(rpc::Network& network, const host::Options& host, pb::VmOrder order,
                  Attached& attached) {
  const Result<pb::VmAttached> answer = co_await attempt(send_patiently(
      network, host, order.id().empty() ? control::kAttachVm : control::kExpectVm, order));
  // To boot, a printed name needs only its reset. It may be of a cluster that is not this
  // machine's.
  const bool is_plain_boot =
      !order.id().empty() && !order.migrating() && !order.has_resumes() && !order.has_stamp();
  const Code code = answer ? Code{} : answer.error().code();
  if (is_plain_boot && (code == Code::kNotFound || code == Code::kDenied)) co_return;
  const pb::VmAttached reply = unwrap(answer);
  if (reply.is_next()) {
    attached.in_use = fmt::format("disk {} is in use on {}", order.name(), reply.source());
  }
  if (reply.is_unreset()) attached.unreset = order.name();
  if (reply.snapshot_id() != 0) attached.snapshots[order.name()] = reply.snapshot_id();
}

template <class T>
Task<> without_reply(Task<T> call) {
  co_await call;
}

// The status is read after the migration is known, so that a later one is never called off.
Task<> keep_one(rpc::Network& network, const host::Options& host, pb::VmOrder order,
                std::string vm) {
  const auto pending = co_await send_patiently(network, host, control::kKeepVm, order);
  if (pending.id() == 0) co_return;
  const std::optional<Status> status = read_status(status_file_of(vm));
  if (!status || status->process.pid() != order.running().pid() || status->may_leave()) {
    throw Error(Code::kStale, "it may be migrating again");
  }
  order.set_migration(pending.id());
  co_await send_patiently(network, host, control::kKeepVm, order);
}

Task<> tell_once(rpc::Network& network, const host::Options& host,
                 rpc::Method<pb::VmOrder, pb::Done> method, pb::VmOrder order) {
  if (host.address.empty()) co_return;
  co_await attempt(network.peer(host.address).call(method, order, kReleaseTimeout));
}

// The records, as far as this machine's key or credential reaches them.
class ManagersStore : public meta::Store {
 public:
  ManagersStore(rpc::Network& network, const host::Options& host)
      : client_(network, host.managers) {}

  Task<pb::ReadReply> read(pb::ReadRequest request) override {
    return client_.call(cluster::kRead, std::move(request));
  }
  Task<pb::CommitReply> commit(pb::CommitRequest request) override {
    return client_.call(cluster::kCommit, std::move(request));
  }

 private:
  admin::Client client_;
};

// What its host would do, for which that host's credential is enough.
Task<> erase_attachments_of(meta::Client meta, std::string name, pb::Process vm) {
  const auto is_its = [&](const pb::Attachment& each) {
    return meta::is_same_process(meta::vm_of(each), vm);
  };
  for (Backoff backoff(20ms, 200ms);; co_await backoff.wait(meta.env)) {
    meta::Reader reader(meta, meta::Urgency::kUrgent);
    std::vector disks{co_await meta::find_disk(reader, name)};
    if (std::ranges::none_of(disks[0].record.attachments(), is_its)) co_return;
    meta::erase_attachments(disks[0].record, is_its);
    const Result<bool> done = co_await attempt(meta::commit_together(meta, std::move(disks)));
    if (!done && done.error().code() != Code::kUndecided) throw Error(done.error());
  }
}

Task<> leave_one(rpc::Network& network, const host::Options& host, pb::VmOrder order,
                 pb::Process process) {
  if (!order.id().empty() || order.name().contains('@') ||
      co_await attempt(
          network.peer(host.address).call(control::kFindClients, {}, kReleaseTimeout))) {
    co_return;
  }
  ManagersStore store(network, host);
  const Result<> left = co_await attempt(
      with_timeout(network.env(), kRestartWait,
                   erase_attachments_of({network.env(), store}, order.name(), process)));
  if (!left) {
    spdlog::warn("disk {} follows its VM only once the host {} is back: {}", order.name(),
                 host.name, left.error().what());
  }
}

Error stale_xml(const std::string& given) {
  return {Code::kExists,
          "this XML is from before this VM was given {}: begin with what `virsh dumpxml "
          "--migratable` prints now",
          given};
}

pb::VmDrives summary_of(const Drives& drives, uint32_t changes) {
  pb::VmDrives summary;
  summary.set_changes(changes);
  for (const auto& [target, name] : drives) {
    const Bytes drive = Bytes::copy(fmt::format("{}={} ", target, name));
    summary.set_checksum(checksum(drive, summary.checksum()));
  }
  return summary;
}

Task<> with_network(Env& env, const rpc::Handshake& handshake,
                    const std::function<std::vector<Task<Result<>>>(rpc::Network&)>& make) {
  rpc::Network network(env, handshake);
  for (Result<>& result : co_await gather(env, make(network))) unwrap(std::move(result));
}

}  // namespace

bool runs_here(const host::Options& host) {
  return !host.address.empty() &&
         setup::Place{bracketed(millpond::host_of(host.address))}.is_this_machine();
}

bool give_every_disk(const config::Config& config, const host::Options& host) try {
  if (!runs_here(host)) return true;
  const tls::Handshake handshake = config::handshake(config);
  const std::function make = [&](rpc::Network& network) {
    std::vector<Task<Result<>>> word;
    word.push_back(attempt(trust_one(network, host)));
    return word;
  };
  os::run([&](Env& env) { return with_network(env, handshake, make); });
  return true;
} catch (const Error&) {
  return false;
}

void check_snapshots(const Snapshots& snapshots, const Stamp& stamp) {
  for (const auto& [name, id] : snapshots) {
    if (!stamp.snapshots.contains(name)) {
      throw Error(Code::kExists, "nothing shows which snapshot this VM knew as {}", name);
    }
    if (stamp.snapshots.at(name) != id) {
      throw Error(Code::kExists, "snapshot {} has been replaced since this VM opened it", name);
    }
  }
}

VmDisks::VmDisks(const config::Config& config, const Domain& domain)
    : config_(config),
      vm_(domain.name),
      stamp_(domain.stamp),
      elsewhere_(std::make_shared<host::Options>()),
      near_host_(config.hosts.empty() ? elsewhere_.get() : any_host(config)) {
  elsewhere_->name = "that the managers named";
  elsewhere_->managers = config.manager_addresses;
  for (const NbdDisk& disk : domain.disks) {
    const host::Options* host = host_of(config, disk);
    const std::string id = disk.has_printed_name() ? meta::parse_export_name(disk.name).id : "";
    const std::string name = id.empty() ? disk.name : disk.name.substr(0, disk.name.find('~'));
    if (host == nullptr && !id.empty()) remote_ = name;
    if (host != nullptr) host_ = (near_host_ = host)->name;
    const bool needs_order = (host != nullptr || !id.empty()) && !name.contains('~');
    if (!needs_order && printed_snapshot(name) == 0) continue;
    drives_.emplace(disk.target, name);
    if (disk.is_medium) media_.emplace(disk.target, name);
    if (!disk.outlasts_restart) impatient_.emplace(disk).name = name.substr(0, name.find('~'));
    if (!needs_order) continue;
    const bool is_remote = host == nullptr;
    if (is_remote) host = any_host(config);
    if (host == nullptr) host = elsewhere_.get();
    const auto same = std::ranges::find_if(disks_, [&](const Disk& each) {
      return each.host == host && each.order.name() == name && each.order.id() == id;
    });
    const bool read_only = disk.read_only || name.contains('@');
    if (same != disks_.end()) {
      same->order.set_read_only(same->order.read_only() && read_only);
      continue;
    }
    pb::VmOrder& order = disks_.emplace_back(host, pb::VmOrder(), is_remote).order;
    order.set_name(name);
    order.set_id(id);
    order.set_pid_file(pid_file_of(domain.name));
    order.set_read_only(read_only);
    order.set_is_backing(disk.is_backing);
  }
}

bool VmDisks::are_all_snapshots() const {
  return remote_.empty() && std::ranges::all_of(disks_, [](const Disk& disk) {
           return disk.order.name().contains('@');
         });
}

std::string VmDisks::find_moved_drive(const Drives& before) const {
  for (const auto& [target, name] : drives_) {
    if (before.contains({target, name})) continue;
    for (const auto& [old_target, old_name] : before) {
      if (old_name != name && !(old_target == target && name.contains('@'))) continue;
      return fmt::format("this VM knows {} as {}, but this XML has {} as {}", old_name, old_target,
                         name, target);
    }
  }
  return "";
}

void VmDisks::check_drives(const Drives& before) const {
  const std::string moved = find_moved_drive(before);
  if (!moved.empty()) throw Error(Code::kExists, "{}", moved);
}

// One that is not open proves nothing alone: an idle drive has no connection after a restart. Nor
// does silence, since a VM with no medium must be able to leave a host that is down.
void VmDisks::check_source_reads_the_same() const {
  const Stamp stamp = stamp_.value_or(Stamp());
  pb::ClientsQuery query;
  *query.mutable_reader() = stamp.process;
  query.set_pid_file(stamp.pid_file);
  query.set_host(stamp.host);
  std::map<std::string, uint64_t> ids;
  for (const auto& [target, name] : drives_) {
    const uint64_t id =
        stamp.snapshots.contains(name) ? stamp.snapshots.at(name) : printed_snapshot(name);
    if (id != 0 && ids.emplace(name, id).second) query.add_snapshots(id);
  }
  if (ids.empty() && media_.empty()) return;

  // The source's service may be a moment behind the status in which the migration begins.
  const auto deadline = std::chrono::steady_clock::now() + kQuestionWait;
  for (;; std::this_thread::sleep_for(50ms)) {
    const pb::Whereabouts found = stamp.host.empty() ? pb::Whereabouts() : ask(query);
    const auto is_open = [&](const std::string& name) {
      return ids.contains(name) && std::ranges::count(found.snapshots(), ids.at(name)) != 0;
    };
    const bool reads_others = std::ranges::any_of(found.snapshots(), [&](uint64_t id) {
      return std::ranges::count(query.snapshots(), id) == 0;
    });
    for (const std::string& name : ids | std::views::keys) {
      if (reads_others && !is_open(name)) throw stale_xml("another snapshot in place of " + name);
    }
    if (found.drives() != 0 && !media_.empty()) {
      if (found.drives() != checksum_of_media()) throw stale_xml("other media");
      return;
    }
    if (std::ranges::all_of(media_ | std::views::values, is_open)) return;
    if (stamp.host.empty() || std::chrono::steady_clock::now() > deadline) {
      throw Error(Code::kExists,
                  "the VM's machine does not show that it still has {} in {}: use current XML, and "
                  "see that the host and millpond-libvirt run there, or eject the medium",
                  media_.begin()->second.substr(0, media_.begin()->second.find('~')),
                  media_.begin()->first);
    }
  }
}

pb::Whereabouts VmDisks::ask(const pb::ClientsQuery& query) const {
  pb::Whereabouts found;
  const tls::Handshake handshake = config::handshake(config_);
  const std::function make = [&](rpc::Network& network) {
    std::vector<Task<Result<>>> question;
    question.push_back(attempt(with_timeout(network.env(), kQuestionWait,
                                            ask_source(network, *near_host_, query, found))));
    return question;
  };
  os::run([&](Env& env) { return without_reply(attempt(with_network(env, handshake, make))); });
  return found;
}

uint32_t VmDisks::checksum_of_media() const { return summary_of(media_, 0).checksum(); }

void VmDisks::check_outlasts_restart() const {
  if (!impatient_) return;
  // QEMU's flash has no error policy, and tells the guest that a failed write has succeeded.
  if (impatient_->target.empty()) {
    throw Error(
        Code::kInvalid,
        "a restart of the host would lose UEFI variables on disk {0}, since QEMU would not "
        "wait for it. Add <reconnect delay='31536000'/> to the <source> of <nvram>. Before libvirt "
        "9.2, use a file instead, which `millpond disk export {0} FILE` makes",
        impatient_->name);
  }
  const char* remedy =
      impatient_->target.starts_with("fd")
          ? "A floppy drive has no error policies, so add <reconnect delay='31536000'/> to its "
            "<source>. Before libvirt 9.2, use a file instead, which `millpond disk export` makes"
          : "Add error_policy='stop' rerror_policy='stop' to that drive's <driver>, or 'report' if "
            "it is to get them";
  throw Error(Code::kInvalid,
              "a restart of the host would give the guest I/O errors on {}, which reads {}. {}",
              impatient_->target, impatient_->name, remedy);
}

Attached VmDisks::attach(const Memory& memory) const {
  // A migration's destination has a name from `disk migrate`, which only follows its source.
  if (memory.resumes && !memory.migrating && !remote_.empty()) {
    throw Error(Code::kExists,
                "disk {} is not on a host's own socket, so no save can be checked against it",
                remote_);
  }
  Attached attached;
  for_each([&](rpc::Network& network, Disk disk) {
    disk.order.set_boots(memory.boots);
    *disk.order.mutable_requesters() = requesters();
    for (const Disk& other : disks_) {
      if (other.order.name() != disk.order.name() && other.order.id().empty() &&
          !other.order.read_only()) {
        disk.order.add_with(other.order.name());
      }
    }
    disk.order.set_migrating(memory.migrating);
    if (stamp_ && (memory.migrating || !disk.is_remote))
      *disk.order.mutable_stamp() = stamp_->process;
    if (memory.resumes && !disk.is_remote) *disk.order.mutable_resumes() = memory.resumes->process;
    // A save's stamp may have been a moment behind a change of medium. Its save token was not.
    if (disk.order.has_resumes() && stamp_ && !find_moved_drive(stamp_->drives).empty()) {
      disk.order.mutable_resumes()->set_drives(summary_of(drives_, 0).checksum());
    }
    if (stamp_) *disk.order.mutable_drives() = summary_of(drives_, stamp_->changes);
    return attach_one(network, *disk.host, disk.order, attached);
  });
  if (memory.resumes) check_snapshots(attached.snapshots, *memory.resumes);
  return attached;
}

void VmDisks::attach_to_running(const pb::Process& process, bool is_plugged) const {
  for_each([&](rpc::Network& network, Disk disk) {
    *disk.order.mutable_running() = process;
    *disk.order.add_requesters() = requesters().at(0);
    if (is_plugged) (*disk.order.mutable_resumes() = process).set_serial(meta::kNoSerial);
    return without_reply(send_patiently(network, *disk.host, control::kAttachVm, disk.order));
  });
}

void VmDisks::confirm(const pb::Process& process) const {
  for_each([&](rpc::Network& network, Disk disk) {
    if (!disk.is_remote) *disk.order.mutable_arrived() = process;
    return without_reply(send_patiently(network, *disk.host, control::kConfirmVm, disk.order));
  });
}

void VmDisks::keep(const pb::Process& process) const {
  for_each([&](rpc::Network& network, Disk disk) {
    *disk.order.mutable_running() = process;
    return keep_one(network, *disk.host, disk.order, vm_);
  });
}

void VmDisks::note_drives(const Stamp& fresh) const {
  for_each([&](rpc::Network& network, Disk disk) {
    *disk.order.mutable_running() = fresh.process;
    *disk.order.mutable_drives() = summary_of(fresh.drives, fresh.changes);
    return without_reply(send_patiently(network, *disk.host, control::kKeepVm, disk.order));
  });
}

void VmDisks::leave(const pb::Process& process) const {
  for_each([&](rpc::Network& network, const Disk& disk) {
    return leave_one(network, *disk.host, disk.order, process);
  });
}

bool VmDisks::keep_stopped(const pb::Process& process) const try {
  for_each([&](rpc::Network& network, Disk disk) {
    *disk.order.mutable_running() = process;
    return with_timeout(network.env(), kReleaseTimeout,
                        keep_one(network, *disk.host, disk.order, vm_));
  });
  return true;
} catch (const Error&) {
  return false;
}

void VmDisks::end(const pb::Process& process) const {
  for_each([&](rpc::Network& network, Disk disk) {
    *disk.order.mutable_running() = process;
    return tell_once(network, *disk.host, control::kEndVm, disk.order);
  });
}

void VmDisks::vouch(const SaveToken& save_token) const {
  Stamp stamp = stamp_.value_or(Stamp());
  stamp.process.set_drives(summary_of(stamp.drives, 0).checksum());
  for_each([&](rpc::Network& network, Disk disk) {
    const bool is_saved = save_token.kind == SaveToken::Kind::kSaved;
    *(is_saved ? disk.order.mutable_stamp() : disk.order.mutable_running()) = stamp.process;
    return without_reply(send_patiently(network, *disk.host, control::kVouchForVm, disk.order));
  });
}

void VmDisks::unplug(const pb::Process& process) const {
  for_each([&](rpc::Network& network, Disk disk) {
    *disk.order.mutable_running() = process;
    return without_reply(send_patiently(network, *disk.host, control::kUnplugFromVm, disk.order));
  });
}

void VmDisks::release() const {
  for_each([&](rpc::Network& network, Disk disk) {
    *disk.order.add_requesters() = requesters().at(0);
    return tell_once(network, *disk.host, control::kReleaseVm, disk.order);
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
