#include "protocol/meta/attachments.h"

#include <absl/strings/escaping.h>
#include <fmt/core.h>

#include <algorithm>

#include "protocol/meta/catalog.h"
#include "protocol/meta/former_clients.h"
#include "protocol/meta/migration.h"
#include "protocol/meta/standby.h"
#include "protocol/meta/stopped_vms.h"

namespace millpond::meta {
namespace {

// Of each kind. The second counts those that many clients may be about to open together.
constexpr ptrdiff_t kMostIdle = 16;
constexpr ptrdiff_t kMostAwaited = 256;

// Its client uses the disk no more.
void retire(pb::Disk& disk, pb::Attachment& attachment, LastRecord last) {
  const bool writes = attachment.role() == pb::Attachment::WRITER;
  if (writes || is_active(disk, attachment)) note_stop(disk, attachment, last);
  if (is_pending(disk, attachment.migration())) {
    disk.mutable_migration()->clear_to();
  }
  attachment.clear_migration();
  attachment.clear_sockets();
  if (!writes) return;
  attachment.set_role(pb::Attachment::CANDIDATE);
  attachment.clear_unwritten_at();
}

void remove_if(pb::Disk& disk, const AttachmentFilter& doomed) {
  auto& all = *disk.mutable_attachments();
  all.erase(std::remove_if(all.begin(), all.end(), doomed), all.end());
}

// Before any is changed, since that can change the state of others.
std::vector<pb::Attachment*> select(pb::Disk& disk, const AttachmentFilter& wanted) {
  std::vector<pb::Attachment*> chosen;
  for (pb::Attachment& attachment : *disk.mutable_attachments()) {
    if (!wanted || wanted(attachment)) chosen.push_back(&attachment);
  }
  return chosen;
}

}  // namespace

pb::Process to_record(const ProcessName& process) {
  pb::Process record;
  record.set_boot(process.boot);
  record.set_pid(process.pid);
  record.set_started(process.started);
  return record;
}

ProcessName from_record(const pb::Process& process) {
  return {process.boot(), process.pid(), process.started()};
}

// When it started may have been hidden from one of those who looked.
bool is_same_process(const pb::Process& a, const pb::Process& b) {
  return a.pid() == b.pid() && a.boot() == b.boot() &&
         (a.started() == b.started() || a.started() == 0 || b.started() == 0);
}

bool is_same(const pb::Client& a, const pb::Client& b) {
  return is_same_process(a.process(), b.process()) && a.id() == b.id() && a.token() == b.token() &&
         a.host() == b.host();
}

bool is_among(const pb::Client& client, const Processes& processes) {
  return client.has_process() && std::ranges::any_of(processes, [&](const pb::Process& process) {
           return is_same_process(process, client.process());
         });
}

std::string client_text(const pb::Attachment& attachment) {
  const pb::Client& client = attachment.client();
  if (client.has_process()) {
    const std::string& program = attachment.program();
    return fmt::format("{} (pid {})", program.empty() ? "a process" : program,
                       client.process().pid());
  }
  if (kind_of(attachment) != pb::Attachment::RELAYED) {
    return attachment.kind() == pb::Attachment::VM ? "a VM" : "a tool";
  }
  // Whoever reads a refusal must not learn the name.
  const std::string token = client.token() != 0 ? fmt::format("{:016x}", client.token())
                                                : absl::BytesToHexString(client.id());
  return fmt::format("the client with the token {}...", token.substr(0, 6));
}

pb::Attachment new_attachment(Env& env, const std::string& host, pb::Attachment::Kind kind) {
  pb::Attachment attachment;
  attachment.set_kind(kind);
  attachment.set_state(pb::Attachment::IDLE);
  pb::Client& client = *attachment.mutable_client();
  client.set_host(host);
  while (client.id().size() < kAttachmentIdBytes) {
    const uint64_t chance = env.random();
    client.mutable_id()->append(reinterpret_cast<const char*>(&chance), sizeof chance);
  }
  return attachment;
}

pb::Attachment::Kind kind_of(const pb::Attachment& attachment) {
  return attachment.client().token() != 0 ? pb::Attachment::RELAYED : attachment.kind();
}

bool came_by_name(const pb::Attachment& attachment) {
  return attachment.client().id().empty() && attachment.client().token() == 0;
}

std::string export_name(const pb::Disk& disk, const pb::Attachment& attachment) {
  const pb::Client& client = attachment.client();
  if (client.token() != 0) return with_token(disk.name(), client.token());
  const bool is_plain = client.id().empty() || !attachment.pid_file().empty();
  return is_plain ? disk.name() : with_id(disk.name(), client.id());
}

const pb::Attachment* find_attachment(const pb::Disk& disk, const pb::Client& client) {
  for (const pb::Attachment& attachment : disk.attachments()) {
    if (is_same(attachment.client(), client)) return &attachment;
  }
  return nullptr;
}

pb::Attachment* find_attachment(pb::Disk& disk, const pb::Client& client) {
  return const_cast<pb::Attachment*>(find_attachment(std::as_const(disk), client));
}

pb::Attachment::State state_of(const pb::Disk& disk, const pb::Attachment& attachment) {
  const pb::Attachment::State state = attachment.state();
  const bool is_left = state != pb::Attachment::ACTIVE && attachment.migration() != 0 &&
                       !is_pending(disk, attachment.migration());
  const bool has_ended =
      state > pb::Attachment::IDLE || is_left || attachment.incarnation() != disk.intent();
  return has_ended ? pb::Attachment::ENDED : state;
}

bool may_have_written(const pb::Attachment& attachment, LastRecord last) {
  return attachment.role() == pb::Attachment::WRITER &&
         (!attachment.has_unwritten_at() || !last || *last > attachment.unwritten_at());
}

pb::Attachment& add_attachment(pb::Disk& disk, pb::Attachment attachment) {
  refuse_standby(disk);
  const pb::Attachment::Kind kind = attachment.kind();
  for (const bool awaited : {false, true}) {
    const auto is_spare = [&](const pb::Attachment& each) {
      // Of the names that are printed for VMs, the first to be opened ends the others.
      const bool is_awaited =
          each.route().empty() && (kind != pb::Attachment::VM || !each.pid_file().empty());
      return each.kind() == kind && is_awaited == awaited && !each.client().id().empty() &&
             state_of(disk, each) == pb::Attachment::IDLE && each.migration() == 0;
    };
    const bool is_token = kind == pb::Attachment::RELAYED;
    ptrdiff_t surplus = std::ranges::count_if(disk.attachments(), is_spare) + 1 -
                        (awaited || is_token ? kMostAwaited : kMostIdle);
    if (surplus > 0 && awaited && is_token && attachment.migration() == 0) {
      throw Error(Code::kBusy,
                  "disk {0} has {1} tokens that were never opened. Use one of them, or end all its "
                  "attachments with `millpond disk detach {0} --force`",
                  disk.name(), kMostAwaited);
    }
    erase_attachments(disk,
                      [&](const pb::Attachment& each) { return is_spare(each) && surplus-- > 0; });
  }
  attachment.set_incarnation(disk.intent());
  return *disk.add_attachments() = std::move(attachment);
}

void make_idle(pb::Disk& disk, pb::Attachment& attachment, LastRecord last) {
  retire(disk, attachment, last);
  attachment.set_state(pb::Attachment::IDLE);
}

void end_attachments(pb::Disk& disk, const AttachmentFilter& doomed, LastRecord last) {
  for (pb::Attachment* attachment : select(disk, doomed)) {
    retire(disk, *attachment, last);
    attachment->set_state(pb::Attachment::ENDED);
  }
  remove_if(disk, [&](const pb::Attachment& attachment) {
    return !is_live(disk, attachment) && attachment.role() != pb::Attachment::WRITER &&
           !leaves_pin(attachment);
  });
}

void erase_attachments(pb::Disk& disk, const AttachmentFilter& doomed, LastRecord last) {
  for (pb::Attachment* attachment : select(disk, doomed)) {
    retire(disk, *attachment, last);
    attachment->clear_client();
  }
  remove_if(disk, [](const pb::Attachment& attachment) { return !attachment.has_client(); });
}

}  // namespace millpond::meta
