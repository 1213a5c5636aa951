#include "protocol/meta/migration.h"

#include <algorithm>

namespace millpond::meta {
namespace {

bool may_have_stayed(const Env& env, const pb::Attachment& source) {
  const pb::Process& vm = source.client().process();
  return vm.boot() != env.boot() || env.read_pid_file(stay_file(source.pid_file())) == vm.pid();
}

}  // namespace

const pb::Attachment* find_destination(const pb::Disk& disk, uint64_t migration) {
  for (const pb::Attachment& attachment : disk.attachments()) {
    if (migration != 0 && attachment.migration() == migration && is_live(disk, attachment)) {
      return &attachment;
    }
  }
  return nullptr;
}

const pb::Attachment* find_next(const pb::Disk& disk) {
  const pb::Attachment* found = find_destination(disk, disk.migration().id());
  return found != nullptr && found->state() == pb::Attachment::NEXT ? found : nullptr;
}

bool admits(const pb::Disk& disk, uint64_t migration) {
  return is_pending(disk, migration) || find_destination(disk, migration) != nullptr;
}

const std::string& host_of_destination(const pb::Disk& disk, uint64_t migration) {
  const pb::Attachment* destination = find_destination(disk, migration);
  return destination != nullptr ? destination->client().host() : disk.migration().to();
}

// A writer follows the writer. One that came by name may not have shown itself yet.
bool may_be_source(const pb::Attachment& active, const pb::Attachment& next) {
  return next.role() == pb::Attachment::READER || active.role() == pb::Attachment::WRITER ||
         active.is_backing() ||
         (active.role() == pb::Attachment::CANDIDATE && active.client().id().empty());
}

bool has_source(const pb::Disk& disk, const pb::Attachment& next) {
  return std::ranges::any_of(disk.attachments(), [&](const pb::Attachment& other) {
    if (other.client().host() == next.client().host()) return false;
    return is_active(disk, other) ? may_be_source(other, next)
                                  : is_live(disk, other) && other.is_lost();
  });
}

const pb::Attachment* find_resumable_source(const pb::Disk& disk, uint64_t migration) {
  const pb::Attachment* next = find_destination(disk, migration);
  if (next == nullptr || !next->unconfirmed()) return nullptr;
  for (const pb::Attachment& other : disk.attachments()) {
    if (is_active(disk, other) && may_be_source(other, *next) && !other.pid_file().empty()) {
      return &other;
    }
  }
  return nullptr;
}

// libvirt removes the pid file after the hook.
bool has_left(const Env& env, const pb::Attachment& source) {
  const pb::Process& vm = source.client().process();
  const bool has_stopped =
      env.has_other_link(handover_file(source.pid_file())) ||
      (!env.age_of(from_record(vm)) && env.read_pid_file(source.pid_file()) != vm.pid());
  return has_stopped && !may_have_stayed(env, source);
}

void call_off_if_source_stayed(const Env& env, pb::Disk& disk, const std::string& host) {
  const pb::Attachment* source = find_resumable_source(disk, disk.migration().id());
  if (source != nullptr && source->client().host() == host && may_have_stayed(env, *source)) {
    call_off(disk, disk.migration().id());
  }
}

// In this order, since the checksum is written before the link is made.
uint32_t shown_media(const Env& env, const std::string& pid_file, const pb::Process& vm) {
  const bool is_current = !pid_file.empty() && env.read_pid_file(pid_file) == vm.pid() &&
                          env.has_other_link(media_link(pid_file));
  return is_current ? env.read_pid_file(media_file(pid_file)) : 0;
}

void begin_migration(pb::Disk& disk, uint64_t migration, pb::Attachment destination) {
  cancel_migration(disk);
  pb::Migration& begun = *disk.mutable_migration() = {};
  begun.set_id(migration);
  begun.set_to(destination.client().host());
  begun.set_for_attachment(true);
  destination.set_migration(migration);
  add_attachment(disk, std::move(destination));
}

void cancel_migration(pb::Disk& disk) {
  end_attachments(disk, [&](const pb::Attachment& attachment) {
    return is_pending(disk, attachment.migration());
  });
  if (!disk.has_migration()) return;
  disk.mutable_migration()->clear_to();
  disk.mutable_migration()->clear_moved_to();
}

void finish_migration(pb::Disk& disk, uint64_t migration, LastRecord last, bool moves_gift) {
  const pb::Attachment* found = find_destination(disk, migration);
  if (found == nullptr || !is_in_use(disk, *found)) throw migration_over(disk);
  if (is_active(disk, *found)) return;
  const pb::Client client = found->client();
  end_attachments(
      disk, [&](const pb::Attachment& other) { return !is_same(other.client(), client); }, last);
  disk.mutable_migration()->clear_to();
  disk.mutable_migration()->set_moved_to(client.host());
  if (moves_gift && !disk.given_to().empty()) disk.set_given_to(client.host());
  pb::Attachment& next = *find_attachment(disk, client);
  next.set_state(pb::Attachment::ACTIVE);
  next.clear_unconfirmed();
  next.clear_stamp();
  next.clear_unwritten_at();
  if (next.role() == pb::Attachment::READER) return;
  next.set_role(pb::Attachment::WRITER);
  // The source may write until its host has heard of this, and no tool may then pass for unwritten.
  if (last && !client.id().empty()) next.set_unwritten_at(*last);
}

}  // namespace millpond::meta
