#include "host/role/opening.h"

#include <algorithm>
#include <array>

#include "protocol/meta/migration.h"
#include "protocol/meta/stopped_vms.h"
#include "protocol/meta/vms.h"
#include "runtime/base/probe.h"

namespace millpond::host {
namespace {

constexpr int kMostSockets = 4;

// Their clients would let go whenever the proxy hangs up or exits, so they are told at once to use
// a token. The kernel keeps 15 characters of a program's name.
constexpr auto kProxies = std::to_array<std::string_view>(
    {"socat",   "socat1", "ssh",   "sshd",       "sshd-session", "dropbear",       "dbclient",
     "nc",      "netcat", "ncat",  "nc.openbsd", "stunnel",      "stunnel4",       "spiped",
     "haproxy", "nginx",  "envoy", "ghostunnel", "websocat",     "systemd-socket-"});

bool is_simple(std::string_view program) {
  return program == "fio" || program == "nbdcopy" || program == "nbdinfo";
}

std::string route_of(const Peer& peer) {
  return peer.address.empty() ? std::to_string(peer.user) : "tcp";
}

bool is_named_by(const pb::Attachment& attachment, const Caller& caller) {
  const pb::Client& client = attachment.client();
  if (!caller.name.id.empty())
    return client.id() == caller.name.id && attachment.pid_file().empty();
  if (caller.name.token != 0) return client.token() == caller.name.token;
  return (meta::came_by_name(attachment) || !attachment.pid_file().empty()) &&
         caller.is_process_of(attachment);
}

const pb::Attachment* find_named(const pb::Disk& disk, const Caller& caller) {
  for (const pb::Attachment& attachment : disk.attachments()) {
    if (attachment.client().host() == caller.host && meta::is_live(disk, attachment) &&
        is_named_by(attachment, caller)) {
      return &attachment;
    }
  }
  return nullptr;
}

// Its process must stand for the client.
void check_can_be_seen(const pb::Disk& disk, const pb::Attachment& attachment,
                       const Caller& caller) {
  const Peer& peer = caller.peer;
  const bool is_proxy =
      is_known_proxy(peer.program) ||
      (attachment.kind() == pb::Attachment::TOOL && peer.program == meta::kStorageDaemon);
  // Only its import has that name, and a relayed attachment would outlive one that is killed.
  const bool is_import = meta::is_being_imported(disk) && peer.address.empty();
  if (!is_proxy && (peer.process.pid != 0 || is_import)) return;
  probe("host.unseen_client_refused");
  const std::string who = !peer.address.empty() ? "a client at " + peer.address
                          : is_proxy            ? "a client behind " + peer.program
                                                : "an unknown process";
  throw Error(Code::kDenied,
              "{0} cannot be told from other VMs, so it needs a token. Open the name that "
              "`millpond disk attach {1} --host {2} --token` prints, or a snapshot",
              who, disk.name(), caller.host);
}

void bind_process(const pb::Disk& disk, pb::Attachment& attachment, const Caller& caller) {
  const bool is_free =
      attachment.state() == pb::Attachment::IDLE &&
      (attachment.kind() == pb::Attachment::TOOL || !attachment.client().has_process());
  if (!is_free && (caller.is_process_of(attachment) || !attachment.client().has_process())) return;
  check_can_be_seen(disk, attachment, caller);
  if (!is_free) {
    probe("host.second_process_refused");
    throw Error(Code::kBusy,
                "that name of disk {0} is in use on {1} by {2}. Stop that first, or get another "
                "from `millpond disk attach {0}`",
                disk.name(), caller.host, meta::client_text(attachment));
  }
  attachment.set_program(printable(caller.peer.program));
  attachment.mutable_client()->clear_process();
  if (caller.peer.process.pid == 0) return;
  *attachment.mutable_client()->mutable_process() = meta::to_record(caller.peer.process);
}

// It is the writer from the moment that it opens the disk.
bool opens_as_writer(const pb::Attachment& attachment) {
  return attachment.kind() != pb::Attachment::TOOL && attachment.role() != pb::Attachment::READER;
}

bool is_in_the_way(const pb::Disk& disk, const pb::Attachment& other, const std::string& host,
                   bool active) {
  return other.client().host() != host &&
         (active ? meta::is_active(disk, other) : meta::is_in_use(disk, other));
}

// A destination that has yet to come follows whoever writes.
bool ends_at_a_write(const pb::Disk& disk, const pb::Attachment& other) {
  return meta::state_of(disk, other) == pb::Attachment::IDLE && other.migration() == 0;
}

// One that has come and vanished may be running its VM, so only its source may write beside it.
// That is a firm writer already, or opens as one.
bool ends_at_a_first_write(const pb::Disk& disk, const pb::Attachment& other) {
  return ends_at_a_write(disk, other) ||
         (meta::state_of(disk, other) == pb::Attachment::IDLE && other.is_lost());
}

// Whether `other` is in use, and by neither the client of `own` nor its migration's destination.
bool is_anothers(const pb::Disk& disk, const pb::Attachment& own, const pb::Attachment& other) {
  const bool follows_it = other.state() == pb::Attachment::NEXT && other.has_stamp() &&
                          meta::is_same_process(other.stamp(), meta::vm_of(own));
  return meta::is_in_use(disk, other) && !meta::is_same(other.client(), own.client()) &&
         !follows_it;
}

const pb::Attachment* find_active_on(const pb::Disk& disk, const std::string& host) {
  for (const pb::Attachment& attachment : disk.attachments()) {
    if (attachment.client().host() == host && meta::is_active(disk, attachment)) return &attachment;
  }
  return nullptr;
}

// The others that are here may have read what the new writer is going to change.
void displace_others(pb::Disk& disk, const pb::Client& client, Seq last) {
  meta::end_attachments(disk, std::bind_front(ends_at_a_write, std::cref(disk)), last);
  for (pb::Attachment& other : *disk.mutable_attachments()) {
    if (!meta::is_active(disk, other)) continue;
    const bool is_own = meta::is_same(other.client(), client);
    other.set_role(is_own ? pb::Attachment::WRITER : pb::Attachment::READER);
    other.clear_is_backing();
  }
}

void check_is_that_save(const pb::Process& stamp, const pb::Process& vouched) {
  const auto differ = [](uint64_t a, uint64_t b) { return a != 0 && b != 0 && a != b; };
  if (differ(stamp.memory(), vouched.memory())) {
    throw Error(Code::kExists, "this save has been given the stamp of another, or is damaged");
  }
  if (differ(stamp.drives(), vouched.drives())) {
    throw Error(Code::kExists,
                "this save's XML gives a drive other contents than the VM had: put back what its "
                "stamp lists, with `virsh save-image-edit` or `managedsave-edit`");
  }
  if (stamp.written_until() != 0 && !meta::is_same_save(stamp, vouched)) {
    throw Error(Code::kExists,
                "nothing shows that this save has its own stamp: it has no checksum, and it has "
                "been edited or copied, or is from an earlier release");
  }
}

// The disk may have been written since libvirt's hook looked at it.
void take_stamp(pb::Disk& disk, pb::Attachment& attachment, Seq last) try {
  if (attachment.must_fit()) check_fits(disk, attachment.stamp(), last);
  const pb::Process& vm = meta::vm_of(attachment);
  if (attachment.has_stamp() && !meta::is_same_process(attachment.stamp(), vm)) {
    meta::note_heir(disk, attachment.stamp(), vm);
  }
  attachment.clear_stamp();
  attachment.clear_must_fit();
} catch (const Error& error) {
  throw Error(Code::kDenied, "{}", error.what());
}

// libvirt's hook resets a disk only if it is sure of a boot. QEMU's arguments show whether it is
// one.
void check_is_reset(const pb::Disk& disk, const pb::Attachment& unopened, const Caller& caller) {
  if (!caller.peer.boots || unopened.pid_file().empty() || unopened.client().has_process() ||
      unopened.role() == pb::Attachment::READER || !meta::awaits_reset(disk)) {
    return;
  }
  throw Error(Code::kDenied,
              "a restore or a migration of this VM was expected, so disk {} has not been reset for "
              "a boot: start it again",
              disk.name());
}

void activate(pb::Disk& disk, pb::Attachment& attachment, Seq last) {
  meta::make_idle(disk, attachment, last);
  const bool may_write = may_become_writer(attachment, last);
  const bool is_first = meta::find_writer(disk) == nullptr;
  const bool is_back = attachment.is_lost();
  attachment.clear_is_lost();
  attachment.set_state(pb::Attachment::ACTIVE);
  if (!may_write) return attachment.set_role(pb::Attachment::READER);
  attachment.set_unwritten_at(last);
  if (opens_as_writer(attachment)) {
    // Ending others moves it.
    const pb::Client client = attachment.client();  // NOLINT(performance-unnecessary-copy-*)
    if (!is_back) meta::cancel_migration(disk);
    displace_others(disk, client, last);
  } else if (is_first) {
    attachment.set_role(pb::Attachment::WRITER);
  }
}

}  // namespace

std::string printable(std::string text) {
  std::ranges::replace_if(text, [](char c) { return c < ' ' || c > '~'; }, '?');
  return text;
}

bool is_known_proxy(std::string_view program) { return std::ranges::count(kProxies, program) != 0; }

bool has_exited(const Env& env, const pb::Client& client) {
  return client.has_process() && !env.age_of(meta::from_record(client.process()));
}

bool Caller::is_simple_tool() const { return is_simple(peer.program); }

bool Caller::is_process_of(const pb::Attachment& attachment) const {
  if (peer.process.pid == 0) return false;
  if (attachment.client().has_process()) {
    return meta::is_same_process(attachment.client().process(), meta::to_record(peer.process));
  }
  return !attachment.pid_file().empty() &&
         env->read_pid_file(attachment.pid_file()) == peer.process.pid;
}

Error Caller::refusal() const {
  probe("host.unattached_client_refused");
  const meta::Path& path = name.path;
  const bool is_plain = name.id.empty() && name.token == 0;
  return {Code::kDenied,
          "{1} has no attachment of {0} for this client. One ends when its VM exits, when another "
          "client writes, and when its disk is taken, reset, renamed or removed. Start the client "
          "afresh, with what `millpond disk attach {0} --host {1}` prints{2}",
          path.snapshot.empty() ? path.disk : path.disk + "@" + path.snapshot, host,
          is_plain ? ". A plain name needs libvirt's hook" : ""};
}

pb::Attachment find_for(const pb::Disk& disk, const Caller& caller) {
  const pb::Attachment* found = find_named(disk, caller);
  if (found == nullptr) throw caller.refusal();
  check_is_reset(disk, *found, caller);
  pb::Attachment attachment = *found;
  // A process stays the same client though it gives up its privileges, as QEMU can.
  const bool is_known = attachment.client().has_process() && caller.is_process_of(attachment);
  if (!is_known && !attachment.route().empty() && attachment.route() != route_of(caller.peer)) {
    probe("host.other_route_refused");
    throw Error(Code::kDenied,
                "that name of disk {0} was first opened {1}, and is for no other way in. "
                "`millpond disk attach {0}` prints another",
                disk.name(),
                attachment.route() == "tcp" ? "over TCP" : "by the user " + attachment.route());
  }
  if (meta::kind_of(attachment) != pb::Attachment::RELAYED) bind_process(disk, attachment, caller);
  return attachment;
}

// Through a proxy, a connection that its client has given up could deliver a write at any time.
bool takes_one_connection(const pb::Attachment& attachment) {
  return meta::kind_of(attachment) != pb::Attachment::TOOL ||
         (attachment.one_connection() && !is_simple(attachment.program()) &&
          attachment.program() != "qemu-img");
}

void check_room_for(const pb::Disk& disk, const pb::Attachment& attachment, meta::LastRecord last) {
  if (attachment.state() != pb::Attachment::IDLE) return;
  const std::string& host = attachment.client().host();
  // Only a disk that leaves its host cuts off the clients whom a migration ends.
  const pb::Attachment* rival =
      attachment.migration() != 0 ? find_active_on(disk, host) : meta::find_next(disk);
  const pb::Attachment* writer = find_firm_writer(disk, last);
  // A token of 0.6.0 may be for the restart of a relayed writer whose last writes are still to
  // come.
  const bool may_replace_it = attachment.client().token() != 0 && writer != nullptr &&
                              meta::kind_of(*writer) == pb::Attachment::RELAYED;
  const bool writes = opens_as_writer(attachment) || may_replace_it;
  if ((rival == nullptr || rival->client().host() != host) && (writes || attachment.is_backing())) {
    rival = writer != nullptr || !writes ? writer : find_overlay(disk, attachment);
  }
  if (rival == nullptr || rival->client().host() != host) return;
  probe("host.second_vm_refused");
  throw in_use(disk, host, rival, /*connected=*/rival->client().has_process());
}

void check_fits(const pb::Disk& disk, const pb::Process& stamp, meta::LastRecord last) {
  for (const pb::Process& listed : meta::stopped_vms(disk, last)) {
    if (!meta::is_same_process(listed, stamp)) continue;
    if (stamp.serial() >= listed.serial()) return check_is_that_save(stamp, listed);
    throw Error(Code::kExists,
                "this VM may have written disk {} after this memory was taken: it is a memory "
                "image and no save, or millpond-libvirt has not reported a save with that disk",
                disk.name());
  }
  probe("host.unfit_memory_refused");
  throw Error(Code::kExists,
              "disk {} has been written, reset, rolled back or replaced since this VM last used it",
              disk.name());
}

std::set<std::string> hosts_in_the_way(const pb::Disk& disk, const std::string& host, bool active) {
  std::set<std::string> hosts;
  for (const pb::Attachment& other : disk.attachments()) {
    if (is_in_the_way(disk, other, host, active)) hosts.insert(other.client().host());
  }
  return hosts;
}

void clear_the_way(pb::Disk& disk, const std::string& host, bool active, const Silent& silent,
                   meta::LastRecord last) {
  for (const std::string& other : hosts_in_the_way(disk, host, active)) {
    if (!silent.contains(other)) throw Error(Code::kStale, "the disk is in use on {}", other);
    probe("host.ended_attachment_of_silent_host");
  }
  meta::end_attachments(
      disk, [&](const pb::Attachment& other) { return is_in_the_way(disk, other, host, active); },
      last);
}

void open_attachment(pb::Disk& disk, const Caller& caller, const pb::Attachment& expected,
                     const Silent& silent, meta::LastRecord last) {
  const pb::Attachment own = find_for(disk, caller);
  const bool is_idle = own.state() == pb::Attachment::IDLE;
  const bool visits = meta::is_pending(disk, own.migration());
  if (!meta::is_same(own.client(), expected.client()) || own.migration() != expected.migration()) {
    throw Error(Code::kStale, "the disk's attachments have changed");
  }
  if (!visits) {
    if (is_idle && !last) throw Error(Code::kStale, "the disk's log has not been recovered");
    clear_the_way(disk, caller.host, !is_idle || own.is_lost(), silent, last);
  }
  check_room_for(disk, own, last);
  auto& attachment = const_cast<pb::Attachment&>(*find_named(disk, caller)) = own;
  if (attachment.route().empty()) attachment.set_route(route_of(caller.peer));
  attachment.clear_went_back();
  if (visits) attachment.clear_is_lost();
  attachment.set_first_serial(meta::kNoSerial);
  attachment.clear_peer();
  if (!own.client().has_process() && caller.peer.process.pid != 0) {
    *attachment.mutable_peer() = meta::to_record(caller.peer.process);
  }
  if (is_idle || attachment.has_peer()) attachment.set_program(printable(caller.peer.program));
  if (is_idle) {
    if (visits) {
      attachment.set_state(pb::Attachment::NEXT);
    } else {
      take_stamp(disk, attachment, *last);
      activate(disk, attachment, *last);
    }
  }
  auto& sockets = *meta::find_attachment(disk, own.client())->mutable_sockets();
  const uint64_t socket = caller.peer.socket;
  if (own.client().has_process() && socket != 0 && sockets.size() < kMostSockets &&
      std::ranges::count(sockets, socket) == 0) {
    sockets.Add(socket);
  }
}

const pb::Attachment* find_firm_writer(const pb::Disk& disk, meta::LastRecord last) {
  const pb::Attachment* writer = meta::find_writer(disk);
  if (writer == nullptr) return nullptr;
  return opens_as_writer(*writer) || meta::may_have_written(*writer, last) ? writer : nullptr;
}

// Records that were never acknowledged can be lost with their host, and their numbers used again.
bool is_writer(const pb::Disk& disk, const pb::Attachment& attachment, Seq last) {
  return meta::is_active(disk, attachment) && meta::may_have_written(attachment, last + 1) &&
         (find_firm_writer(disk, last) == &attachment ||
          (find_overlay(disk, attachment) == nullptr &&
           std::ranges::none_of(disk.attachments(),
                                std::bind_front(ends_at_a_first_write, std::cref(disk)))));
}

const pb::Attachment* find_overlay(const pb::Disk& disk, const pb::Attachment& attachment) {
  const auto found = std::ranges::find_if(disk.attachments(), [&](const pb::Attachment& other) {
    return other.is_backing() && is_anothers(disk, attachment, other);
  });
  return found == disk.attachments().end() ? nullptr : &*found;
}

bool may_commit_into(const pb::Disk& disk, const pb::Attachment& attachment) {
  return attachment.is_backing() &&
         std::ranges::none_of(disk.attachments(), [&](const pb::Attachment& other) {
           return other.kind() != pb::Attachment::TOOL && is_anothers(disk, attachment, other);
         });
}

bool may_become_writer(const pb::Attachment& attachment, Seq last) {
  if (attachment.role() != pb::Attachment::CANDIDATE) {
    return attachment.role() == pb::Attachment::WRITER;
  }
  return !attachment.has_unwritten_at() || last <= attachment.unwritten_at();
}

void make_writer(pb::Disk& disk, const pb::Client& client, Seq last) {
  meta::end_attachments(disk, std::bind_front(ends_at_a_first_write, std::cref(disk)), last);
  displace_others(disk, client, last);
  meta::find_attachment(disk, client)->clear_unwritten_at();
}

void prefer_lone_client(pb::Disk& disk, Seq last) {
  const auto is_live = std::bind_front(meta::is_live, std::cref(disk));
  if (std::ranges::count_if(disk.attachments(), is_live) != 1) return;
  pb::Attachment& lone = *std::ranges::find_if(*disk.mutable_attachments(), is_live);
  if (!meta::is_active(disk, lone) || lone.role() != pb::Attachment::CANDIDATE ||
      !may_become_writer(lone, last)) {
    return;
  }
  lone.set_role(pb::Attachment::WRITER);
  lone.set_unwritten_at(last);
}

Error in_use(const pb::Disk& disk, const std::string& host, const pb::Attachment* attachment,
             bool connected, bool overtaken) {
  if (overtaken) {
    return {Code::kBusy,
            "disk {} changed hands during the command, and is in use on {}. To cut that client "
            "off, run it again",
            disk.name(), host};
  }
  const std::string by = attachment == nullptr ? "" : " by " + meta::client_text(*attachment);
  if (connected) {
    return {Code::kBusy, "disk {} is in use on {}{}. Stop its client there first", disk.name(),
            host, by};
  }
  return {Code::kBusy,
          "disk {0} is in use on {1}{2}, which may reconnect at any time. Stop that client first, "
          "or release the disk with `millpond disk detach {0} --force`",
          disk.name(), host, by};
}

}  // namespace millpond::host
