#include "host/role/attaching.h"

#include <absl/cleanup/cleanup.h>

#include "host/role/pins.h"
#include "protocol/admin/client.h"
#include "protocol/admin/lifecycle_methods.h"
#include "protocol/meta/given.h"
#include "protocol/meta/migration.h"
#include "protocol/meta/stopped_vms.h"
#include "protocol/meta/vms.h"
#include "runtime/base/outcome.h"
#include "runtime/base/probe.h"

namespace millpond::host {
namespace {

Task<pb::Disk> read_disk(meta::Client meta, std::string name) {
  meta::Reader reader(meta, meta::Urgency::kUrgent);
  co_return (co_await meta::find_disk(reader, std::move(name))).record;
}

Task<std::optional<pb::Disk>> read_disk_if_any(meta::Client meta, std::string name) {
  if (name.contains('@')) co_return std::nullopt;
  Result<pb::Disk> disk = co_await attempt(read_disk(meta, std::move(name)));
  if (!disk && disk.error().code() == Code::kNotFound) co_return std::nullopt;
  co_return unwrap(std::move(disk));
}

// A printed name may lead through a proxy to any host.
bool is_for_vm(const pb::Attachment& attachment, const std::string& host,
               const pb::VmOrder& order) {
  if (!order.id().empty()) return attachment.client().id() == order.id();
  return attachment.client().host() == host && attachment.pid_file() == order.pid_file();
}

bool is_of_running(const pb::VmOrder& order, const pb::Attachment& attachment) {
  return order.has_running() && meta::is_same_process(meta::vm_of(attachment), order.running());
}

// The VM's own, once its process has opened it.
const pb::Attachment* find_in_use(const pb::Disk& disk, const std::string& host,
                                  const pb::VmOrder& order) {
  for (const pb::Attachment& attachment : disk.attachments()) {
    if (is_for_vm(attachment, host, order) && meta::is_in_use(disk, attachment)) return &attachment;
  }
  return nullptr;
}

// A printed name is not the hook's to end.
void erase_unused(pb::Disk& disk, const std::string& host, const pb::VmOrder& order) {
  meta::erase_attachments(disk, [&](const pb::Attachment& attachment) {
    return order.id().empty() && is_for_vm(attachment, host, order) &&
           !meta::is_in_use(disk, attachment);
  });
}

void check_order(const pb::VmOrder& order) {
  if (order.pid_file().empty()) throw Error(Code::kInvalid, "the VM has no pid file");
}

void check_still_named(const pb::Disk& disk, const pb::VmOrder& order) {
  if (disk.name() != meta::parse_path(order.name()).disk) {
    throw Error(Code::kStale, "the disk has been renamed");
  }
}

// The hook has compared the XML's drives with its stamp, but both may be old.
void check_is_current(const pb::VmOrder& order, const pb::VmDrives& drives) {
  if (!order.has_drives() || order.drives().changes() >= drives.changes() ||
      order.drives().checksum() == drives.checksum()) {
    return;
  }
  throw Error(Code::kExists,
              "this XML is from before a disk or a medium was given to or taken from this VM: "
              "begin with what `virsh dumpxml --migratable` prints now");
}

// A VM of 0.6.0 has no stamp, and nor has one of 0.8.0 that opens only printed names.
void check_has_source(const pb::Disk& disk, const pb::VmOrder& order) {
  const auto is_source = [&](const pb::Attachment& each) {
    const bool is_old = order.id().empty() ? meta::came_by_name(each) && order.resumes().pid() == 0
                                           : each.first_serial() != meta::kNoSerial;
    if (is_old) return meta::is_active(disk, each);
    // One that is idle may only be between two connections, unless it is not plugged.
    if (each.route().empty() && !meta::is_active(disk, each)) return false;
    return meta::is_live(disk, each) && !meta::is_pending(disk, each.migration()) &&
           order.resumes().pid() != 0 && meta::is_same_process(meta::vm_of(each), order.resumes());
  };
  if (!order.has_resumes()) return;
  const auto source = std::ranges::find_if(disk.attachments(), is_source);
  if (source != disk.attachments().end()) return check_is_current(order, source->drives());
  if (order.resumes().pid() == 0) {
    throw Error(Code::kExists,
                "this VM has no stamp to check against disk {}: see that millpond-libvirt runs on "
                "its machine",
                disk.name());
  }
  throw Error(Code::kExists, "disk {} has been written, reset or replaced, or taken from this VM",
              disk.name());
}

void note_stamp(pb::Attachment& attachment, const pb::VmOrder& order) {
  attachment.clear_stamp();
  if (order.has_resumes() || order.has_stamp()) {
    *attachment.mutable_stamp() = order.has_resumes() ? order.resumes() : order.stamp();
  }
  attachment.set_must_fit(order.has_resumes() && !order.migrating());
}

// The one that is to follow `vm`, or zero.
uint64_t migration_of(const pb::Disk& disk, const pb::Process& vm) {
  const uint64_t id = disk.migration().id();
  const pb::Attachment* destination = meta::find_destination(disk, id);
  const bool follows = destination != nullptr && destination->has_stamp() &&
                       meta::is_same_process(destination->stamp(), vm);
  return follows && meta::is_pending(disk, id) ? id : 0;
}

bool changes_at_stop(const pb::Disk& disk) {
  return disk.on_stop().has_next_image() || meta::awaits_reset(disk);
}

// A printed name that has ended will not open, and must not reset the disk either.
bool is_due_at_boot(const pb::Disk& disk, const pb::VmOrder& order) {
  if (order.id().empty()) return changes_at_stop(disk);
  if (disk.withheld() && disk.on_stop().reset()) {
    throw Error(Code::kBusy,
                "disk {0} has not been reset for a boot, and this machine's host may not do that. "
                "Run `millpond disk stopped {0}`, and give the VM a new token",
                disk.name());
  }
  return changes_at_stop(disk) &&
         std::ranges::any_of(disk.attachments(), [&](const pb::Attachment& each) {
           return each.client().id() == order.id() && meta::is_live(disk, each);
         });
}

bool is_last_and_unsaved(const pb::Disk& disk, const pb::Process& vm) {
  const meta::Processes vms = meta::vms_of(disk);
  if (vms.empty() || !meta::is_same_process(*vms.rbegin(), vm)) return false;
  const auto is_vouched_for = [&](const pb::Attachment& each) {
    return meta::is_same_process(meta::vm_of(each), vm) && each.first_serial() != meta::kNoSerial;
  };
  return std::ranges::none_of(disk.attachments(), is_vouched_for) &&
         std::ranges::none_of(disk.stopped_vms().processes(), [&](const pb::Process& each) {
           return meta::is_same_process(each, vm) && each.serial() != meta::kNoSerial;
         });
}

void add(pb::Disk& disk, pb::Attachment attachment, bool must_write, meta::LastRecord last) {
  const auto id_of = [](const pb::Attachment& each) { return each.client().id(); };
  if (std::ranges::count(disk.attachments(), id_of(attachment), id_of) != 0) return;
  if (must_write) {
    check_room_for(disk, attachment, last);
  } else if (attachment.kind() != pb::Attachment::TOOL && find_firm_writer(disk, last) != nullptr) {
    if (!last) throw Error(Code::kStale, "the disk's log has not been recovered");
    attachment.set_role(pb::Attachment::READER);
  }
  meta::add_attachment(disk, std::move(attachment));
}

}  // namespace

// `edit` joins the commit that claims the disk, if there is one, and is run again afterwards.
Task<pb::Disk> Attaching::bring(pb::AttachOrder order, OwnedDisks::Edit edit) {
  const OwnedDisks::Edit tidied = clients_.tidying(std::move(edit));
  const bool is_for_vm =
      order.has_attachment() && order.attachment().kind() != pb::Attachment::TOOL;
  const auto aim = is_for_vm ? OwnedDisks::Wish::kAttach : OwnedDisks::Wish::kOther;
  const std::shared_ptr<OwnedDisk> owned =
      co_await disks_.attach(order, {.edit = tidied, .aim = aim});
  if (!owned->is_opening()) co_await clients_.update(owned, tidied, meta::era_of(order));
  owned->was_attached = true;
  disks_.attended_at = context_.env.now();
  co_return owned->disk->record();
}

Task<pb::Attached> Attaching::attach(pb::AttachOrder order) {
  auto reader = meta::Reader::knowing(context_.meta, meta::Urgency::kUrgent, order.records());
  const auto seen = co_await reader.get(meta::disks() / order.disk());
  if (!seen) throw Error(Code::kNotFound, "the disk has been removed");
  if (seen->record.withheld()) throw meta::not_given(seen->record.name(), context_.host);
  // A client that may be connected here is cut off only by a detach.
  const auto is_meant = [meant = order.meant(), this](const pb::Attachment& attachment) {
    const pb::Client& client = attachment.client();
    return (client.host() != context_.host || attachment.state() == pb::Attachment::IDLE) &&
           std::ranges::any_of(meant.clients(), std::bind_front(meta::is_same, std::cref(client)));
  };
  pb::Disk rest = seen->record;
  meta::end_attachments(rest, is_meant);
  pb::UnusedOrder question;
  question.set_overtaken(order.forced());
  const auto judged_silent = [verdict = order.verdict(), this] {
    if (!is_fresh(verdict, context_.env, context_.session)) return Silent();
    return Silent(verdict.hosts().begin(), verdict.hosts().end());
  };
  std::set<std::string> doubtful = hosts_in_the_way(rest, context_.host, true);
  for (const std::string& host : judged_silent()) doubtful.erase(host);
  const Silent asked = co_await ask_about_clients(network_, uplink_, rest, doubtful, question);
  if (order.attachment().must_write()) co_await clients_.await_departures(order.disk());

  pb::Attachment fresh =
      meta::new_attachment(context_.env, context_.host, order.attachment().kind());
  fresh.set_one_connection(order.attachment().one_connection());
  const pb::Disk disk = co_await bring(order, [=, this](pb::Disk& record) {
    const meta::LastRecord last = disks_.last_record(record);
    meta::end_attachments(record, is_meant, last);
    Silent silent = judged_silent();
    silent.insert(asked.begin(), asked.end());
    clear_the_way(record, context_.host, true, silent, last);
    if (order.has_attachment()) add(record, fresh, order.attachment().must_write(), last);
  });
  pb::Attached attached;
  for (const pb::Attachment& attachment : disk.attachments()) {
    if (attachment.client().id() != fresh.client().id()) continue;
    attached.set_export_name(meta::export_name(disk, attachment));
    attached.set_is_reader(attachment.role() == pb::Attachment::READER);
  }
  co_return attached;
}

std::shared_ptr<const Attaching::Arrival> Attaching::note_arrival(const pb::VmOrder& order) {
  std::erase_if(arrivals_, [](const auto& each) { return each.expired(); });
  auto arrival = std::make_shared<Arrival>(Arrival{order.name(), order.pid_file(),
                                                   context_.env.read_pid_file(order.pid_file()),
                                                   order.requesters()});
  arrivals_.push_back(arrival);
  return arrival;
}

bool Attaching::has_exited(const pb::Process& requester) const {
  return requester.boot() == context_.env.boot() &&
         !context_.env.age_of(meta::from_record(requester));
}

// Every run of a VM has the same pid file, so the last one's release would undo this start.
Task<> Attaching::outlast_releases(const Arrival& arrival) {
  while (releases_.contains({arrival.name, arrival.pid_file})) co_await release_ended_.wait();
}

// libvirt starts a VM only once its hook has the answer. If one has started meanwhile, this order
// is an earlier hook's, and could give that VM back a disk that has been taken from it since.
void Attaching::check_in_time(const Arrival& arrival) const {
  if (arrival.is_released ||
      std::ranges::any_of(arrival.requesters, std::bind_front(&Attaching::has_exited, this))) {
    throw Error(Code::kBusy, "this start of the VM has been given up");
  }
  const uint32_t pid = context_.env.read_pid_file(arrival.pid_file);
  if (pid == 0 || pid == arrival.pid) return;
  throw Error(Code::kBusy, "another run of this VM has started meanwhile");
}

Task<> Attaching::report_stop(const pb::VmOrder& order, Revision revision) {
  pb::VmStoppedRequest request;
  request.mutable_intent()->set_id(meta::new_id(context_.env));
  request.mutable_intent()->set_revision(revision);
  request.mutable_intent()->set_actor("host " + context_.host);
  request.add_names(order.name());
  request.set_token(order.id());
  admin::require_success(co_await uplink_.call(admin::kVmStopped, std::move(request)));
}

Task<pb::Done> Attaching::end_vm(pb::VmOrder order) {
  if (order.read_only() || order.name().contains('@')) co_return {};
  meta::Reader reader(context_.meta, meta::Urgency::kUrgent);
  const pb::Disk disk = (co_await meta::find_disk(reader, order.name())).record;
  // If the word is late, the next run may have been saved.
  if (changes_at_stop(disk) && is_last_and_unsaved(disk, order.running()))
    co_await report_stop(order, reader.revision());
  co_return {};
}

// Nothing shows the crash of a VM behind a proxy or a network, but that it boots with its token
// again. Without a reset it would take that over as it is. A QEMU that its host sees must have
// exited.
Task<> Attaching::free_token(pb::Disk disk, const pb::VmOrder& order, const Arrival& arrival) {
  const pb::Attachment* own = find_in_use(disk, context_.host, order);
  if (own == nullptr) co_return;
  pb::ClientsQuery query;
  pb::ClientsQuery::Entry& entry = *query.add_entries();
  entry.set_disk(disk.id());
  *entry.mutable_client() = own->client();
  const pb::Whereabouts found =
      co_await find_clients_on(network_, context_.meta, own->client().host(), query);
  const bool has_crashed = meta::is_hidden(*own) && found.answers_size() == 1 &&
                           found.answers(0) != pb::Whereabouts::CONNECTED;
  const auto let_go = [=, this, client = own->client()](pb::Disk& record) {
    check_in_time(arrival);
    pb::Attachment* token = meta::find_attachment(record, client);
    if (has_crashed && token != nullptr && meta::is_active(record, *token) &&
        clients_.whereabouts(record.id(), client) != pb::Whereabouts::CONNECTED) {
      meta::make_idle(record, *token, disks_.last_record(record));
    }
  };
  const Places::Ref ref = disks_.ref(disk.id());
  co_await disks_.edit(disk.id(), clients_.tidying(let_go), true);
}

// A stop may go unreported, as when the VM's machine dies. And a boot gives up the last run's save.
Task<> Attaching::end_last_run(const pb::VmOrder& order, const Arrival& arrival) {
  // First, since a manager takes a run that is listed after the report for a later one.
  if (!order.id().empty()) {
    const pb::Disk seen = co_await read_disk(context_.meta, order.name());
    if (!is_due_at_boot(seen, order)) co_return;
    co_await free_token(seen, order, arrival);
  }
  meta::Reader reader(context_.meta, meta::Urgency::kUrgent);
  const pb::Disk disk = (co_await meta::find_disk(reader, order.name())).record;
  if (!is_due_at_boot(disk, order)) co_return;
  check_in_time(arrival);
  const Result<> reset = co_await attempt(report_stop(order, reader.revision()));
  if (reset) co_return;
  // The hook lets a printed name boot if its disk is none of this machine's business.
  const Code code = reset.error().code();
  const bool is_mistakable =
      !order.id().empty() && (code == Code::kNotFound || code == Code::kDenied);
  throw is_mistakable ? Error(Code::kBusy, "{}", reset.error().what()) : reset.error();
}

Task<pb::VmAttached> Attaching::attach_vm(pb::VmOrder order, const Arrival& arrival) {
  check_order(order);
  co_await outlast_releases(arrival);
  const meta::Path path = meta::parse_path(order.name());
  if (!path.snapshot.empty()) {
    const pb::Disk disk = co_await read_disk(context_.meta, path.disk);
    meta::Reader reader(context_.meta, meta::Urgency::kUrgent);
    const uint64_t id =
        meta::id_of((co_await meta::find_snapshot(reader, disk, path.snapshot)).record);
    check_in_time(arrival);
    co_await pin_for_vm(context_.meta, context_.host, path, order.pid_file(), id);
    pb::VmAttached attached;
    attached.set_snapshot_id(id);
    co_return attached;
  }
  if (order.boots() && !order.read_only()) co_await end_last_run(order, arrival);
  pb::Attachment attachment = meta::new_attachment(context_.env, context_.host, pb::Attachment::VM);
  attachment.set_pid_file(order.pid_file());
  if (order.has_running()) *attachment.mutable_client()->mutable_process() = order.running();
  if (order.read_only()) attachment.set_role(pb::Attachment::READER);
  attachment.set_is_backing(order.is_backing());
  note_stamp(attachment, order);
  Result<pb::VmAttached> attached = co_await attempt(try_attach_vm(order, attachment, arrival));
  if (!attached && attached.error().code() == Code::kBusy && order.migrating()) {
    // The source may have been between two connections, so that the disk seemed free.
    const pb::Disk disk = co_await read_disk(context_.meta, order.name());
    if (meta::find_next(disk) == nullptr && !hosts_in_the_way(disk, context_.host, true).empty()) {
      throw Error(Code::kStale, "the migration's source has come back");
    }
  }
  co_return unwrap(std::move(attached));
}

Task<pb::VmAttached> Attaching::try_attach_vm(const pb::VmOrder& order,
                                              const pb::Attachment& attachment,
                                              const Arrival& arrival) {
  const std::string host = context_.host;
  pb::Disk disk = co_await read_disk(context_.meta, order.name());
  if (disk.withheld()) throw meta::not_given(disk.name(), host);
  const Places::Ref ref = disks_.ref(disk.id());
  co_await clients_.await_departures(disk.id());
  clients_.tidy(disk);
  pb::VmAttached attached;
  attached.set_is_unreset(!order.boots() && !order.read_only() && changes_at_stop(disk));
  if (const pb::Attachment* own = find_in_use(disk, host, order);
      own != nullptr &&
      context_.env.read_pid_file(order.pid_file()) == own->client().process().pid()) {
    attached.set_is_next(own->unconfirmed());
    co_return attached;
  }
  if (const auto sources = hosts_in_the_way(disk, host, true);
      order.migrating() && !sources.empty()) {
    attached.set_source(*sources.begin());
    co_await make_next(std::move(disk), order, attachment, arrival);
    attached.set_is_next(true);
    co_return attached;
  }
  const Silent silent =
      co_await ask_about_clients(network_, uplink_, disk, hosts_in_the_way(disk, host, false), {});
  // The disk may only seem to be here, if this host has been out of touch.
  if (const std::shared_ptr<OwnedDisk> here = disks_.find(disk.id())) {
    co_await disks_.see_through(here, here->disk->refresh());
  }
  pb::AttachOrder fetch;
  fetch.set_disk(disk.id());
  co_await bring(fetch, [=, this](pb::Disk& record) {
    if (meta::find_attachment(record, attachment.client()) != nullptr) return;
    const meta::LastRecord last = disks_.last_record(record);
    check_still_named(record, order);
    check_in_time(arrival);
    // Another disk may refuse the VM, so this one is taken from nobody until QEMU opens it.
    pb::Disk cleared = record;
    clear_the_way(cleared, host, false, silent, last);
    check_room_for(cleared, attachment, last);
    if (order.migrating()) check_has_source(cleared, order);
    if (attachment.must_fit()) check_fits(cleared, attachment.stamp(), last);
    erase_unused(record, host, order);
    meta::add_attachment(record, attachment);
  });
  // A save of it will not fit what the disk held when it was last unplugged.
  if (order.has_running()) {
    co_await meta::forget_stops_in_snapshots(context_.meta, disk.id(), order.running());
  }
  co_return attached;
}

// An earlier destination that is still there may be running already.
Task<> Attaching::make_next(pb::Disk disk, const pb::VmOrder& order, pb::Attachment attachment,
                            const Arrival& arrival) {
  const std::string host = context_.host;
  Silent silent;
  if (const pb::Attachment* next = meta::find_next(disk)) {
    if (next->client().host() == host) throw in_use(disk, host, next, /*connected=*/true);
    silent = co_await ask_about_clients(network_, uplink_, disk, {next->client().host()}, {});
  }
  attachment.set_unconfirmed(!order.read_only());
  const auto begin = [=, this, id = meta::new_id(context_.env)](pb::Disk& record) {
    if (meta::find_attachment(record, attachment.client()) != nullptr) return;
    const pb::Attachment* next = meta::find_next(record);
    if (hosts_in_the_way(record, host, true).empty() ||
        (next != nullptr && !silent.contains(next->client().host()))) {
      throw Error(Code::kStale, "the disk's attachments have changed");
    }
    check_still_named(record, order);
    check_in_time(arrival);
    check_has_source(record, order);
    erase_unused(record, host, order);
    meta::begin_migration(record, id, attachment);
    *record.mutable_migration()->mutable_with() = order.with();
  };
  const auto record = co_await disks_.edit(disk.id(), clients_.tidying(begin), true);
  if (!record) throw meta::no_such_disk(order.name());
  co_await nudge_owner(network_, context_.meta, *record);
}

Task<pb::VmAttached> Attaching::expect_vm(pb::VmOrder order, const Arrival& arrival) {
  check_order(order);
  if (order.boots() && !order.read_only()) co_await end_last_run(order, arrival);
  if (order.boots() && !order.has_stamp()) co_return {};
  const pb::Disk disk = co_await read_disk(context_.meta, order.name());
  const Places::Ref ref = disks_.ref(disk.id());
  co_await clients_.await_departures(disk.id());
  const auto expect = [=, this](pb::Disk& record) {
    check_in_time(arrival);
    if (order.migrating()) check_has_source(record, order);
    for (pb::Attachment& own : *record.mutable_attachments()) {
      if (!is_for_vm(own, context_.host, order)) continue;
      if (meta::state_of(record, own) != pb::Attachment::IDLE) break;
      note_stamp(own, order);
      own.set_unconfirmed(order.migrating() && meta::is_pending(record, own.migration()));
      if (own.must_fit()) check_fits(record, own.stamp(), disks_.last_record(record).value_or(0));
      return;
    }
    if (!order.has_resumes()) return;
    throw Error(Code::kExists, "this VM's name of disk {} has ended, or is in use", record.name());
  };
  co_await disks_.edit(disk.id(), clients_.tidying(expect), true);
  pb::VmAttached attached;
  attached.set_is_unreset(!order.boots() && !order.read_only() && changes_at_stop(disk));
  co_return attached;
}

Task<> Attaching::confirm_vm(pb::VmOrder order) {
  check_order(order);
  if (order.name().contains('@')) co_return;
  const pb::Disk disk = co_await read_disk(context_.meta, order.name());
  const Places::Ref ref = disks_.ref(disk.id());
  const pb::Attachment* own = find_in_use(disk, context_.host, order);
  if (own == nullptr) co_return;
  if (order.has_arrived() && !meta::is_same_process(order.arrived(), meta::vm_of(*own))) {
    co_return;
  }
  if (own->client().host() != context_.host) {
    co_await disks_.edit(
        disk.id(),
        [client = own->client()](pb::Disk& record) {
          if (pb::Attachment* found = meta::find_attachment(record, client))
            found->clear_unconfirmed();
        },
        true);
    co_return;
  }
  // A reader follows its source by itself, but only while it has a connection.
  const bool is_next = own->state() == pb::Attachment::NEXT;
  if (is_next && !own->unconfirmed() && meta::has_source(disk, *own)) {
    throw Error(Code::kBusy, "disk {} is still in use on {}", disk.name(), disk.owner());
  }
  if (is_next) co_await disks_.take_by_migration(disk.id(), own->migration());
  clients_.note_confirmed(disk.id(), own->client());
}

Task<pb::PendingMigration> Attaching::keep_vm(pb::VmOrder order) {
  std::optional<pb::Disk> disk = co_await read_disk_if_any(context_.meta, order.name());
  if (disk && (order.migration() != 0 || order.has_drives())) {
    const Places::Ref ref = disks_.ref(disk->id());
    const auto keep = [order](pb::Disk& record) {
      meta::call_off(record, order.migration());
      for (pb::Attachment& each : *record.mutable_attachments()) {
        if (order.has_drives() && is_of_running(order, each))
          *each.mutable_drives() = order.drives();
      }
    };
    disk = co_await disks_.edit(disk->id(), keep, true);
  }
  pb::PendingMigration pending;
  if (disk) pending.set_id(migration_of(*disk, order.running()));
  co_return pending;
}

// A snapshot may have copied the list since the VM stopped.
Task<> Attaching::vouch_for_vm(pb::VmOrder order) {
  if (order.stamp().pid() == 0 && order.running().pid() == 0) {
    throw Error(Code::kInvalid, "the order names no process");
  }
  std::optional<pb::Disk> disk = co_await read_disk_if_any(context_.meta, order.name());
  if (!disk) co_return;
  const Places::Ref ref = disks_.ref(disk->id());
  const auto vouch = [this, order](pb::Disk& record) {
    if (order.has_running()) return meta::forget_heir(record, order.running());
    meta::vouch_for(record, order.stamp(), disks_.last_record(record));
  };
  disk = co_await disks_.edit(disk->id(), clients_.tidying(vouch), true);
  if (!disk || order.has_running()) co_return;
  co_await meta::vouch_in_snapshots(context_.meta, *disk, order.stamp());
}

// It only becomes idle, so that an order which is late costs a VM that has plugged it again
// nothing.
Task<pb::Done> Attaching::unplug_from_vm(pb::VmOrder order) {
  const std::optional<pb::Disk> disk = co_await read_disk_if_any(context_.meta, order.name());
  if (!disk) co_return {};
  const Places::Ref ref = disks_.ref(disk->id());
  const auto let_go = [this, order](pb::Disk& record) {
    for (pb::Attachment& own : *record.mutable_attachments()) {
      if (is_for_vm(own, context_.host, order) && meta::is_active(record, own) &&
          is_of_running(order, own) &&
          clients_.whereabouts(record.id(), own.client()) != pb::Whereabouts::CONNECTED) {
        meta::make_idle(record, own, disks_.last_record(record));
        if (order.id().empty()) own.clear_route();  // as one that was never plugged
      }
    }
  };
  co_await disks_.edit(disk->id(), clients_.tidying(let_go), true);
  co_return {};
}

Task<> Attaching::release_vm(pb::VmOrder order) {
  check_order(order);
  // Once its hook has gone, the next start may have come before it.
  if (std::ranges::any_of(order.requesters(), std::bind_front(&Attaching::has_exited, this))) {
    co_return;
  }
  for (const auto& each : arrivals_) {
    const std::shared_ptr<Arrival> arrival = each.lock();
    if (arrival && arrival->name == order.name() && arrival->pid_file == order.pid_file()) {
      arrival->is_released = true;
    }
  }
  const auto entry = releases_.emplace(order.name(), order.pid_file());
  const absl::Cleanup ended = [&] {
    releases_.erase(entry);
    release_ended_.notify_all();
  };
  co_await despite_lost_races([&] { return try_release_vm(order); });
}

Task<> Attaching::try_release_vm(pb::VmOrder order) {
  const meta::Path path = meta::parse_path(order.name());
  if (!path.snapshot.empty()) {
    co_return co_await unpin_for_vm(context_.meta, context_.host, path, order.pid_file());
  }
  const std::optional<pb::Disk> disk = co_await read_disk_if_any(context_.meta, order.name());
  if (!disk) co_return;
  const Places::Ref ref = disks_.ref(disk->id());
  if (const pb::Attachment* own = find_in_use(*disk, context_.host, order)) {
    co_await clients_.await_departures(disk->id(), std::bind_front(meta::is_same, own->client()));
  }
  const auto erase = [host = context_.host, order](pb::Disk& record) {
    if (!order.has_running()) return erase_unused(record, host, order);
    meta::erase_attachments(record, std::bind_front(is_of_running, order));
  };
  co_await disks_.edit(disk->id(), clients_.tidying(erase), true);
}

}  // namespace millpond::host
