// Who holds a disk, as its record tells. A hold binds one client to one incarnation of a disk,
// which a reset, a rollback and the import of a backup each replace. It outlasts the client's
// connections if we ended them, and its host's process, since QEMU reconnects only at its next
// request.
//
// Only a hold's own host can see that its client has let go or exited, so whoever finds a hold in
// the way asks that host. If it is silent, the hold may be taken. A client whose hold was taken is
// remembered for as long as it may run, and follows the disk's name to the next disk that has it.
#pragma once

#include <string>
#include <vector>

#include "protocol/meta/records.pb.h"
#include "runtime/io/peer.h"

namespace millpond::meta {

using Processes = google::protobuf::RepeatedPtrField<pb::Process>;

pb::Process to_record(const ProcessName& process);
ProcessName from_record(const pb::Process& process);

bool is_same_process(const pb::Process& a, const pb::Process& b);
bool is_same(const pb::Client& a, const pb::Client& b);
bool is_among(const pb::Client& client, const Processes& processes);
// As "qemu-io (pid 7)".
std::string client_text(const pb::Hold& hold);

// Null if the record does not know the client.
const pb::Hold* find_hold(const pb::Disk& disk, const pb::Client& client);
pb::Hold* find_hold(pb::Disk& disk, const pb::Client& client);
// Its client may use the disk: it is held, visited or suspended.
bool is_live(const pb::Disk& disk, const pb::Hold& hold);
// It is live and not suspended, so it keeps others away while its host answers for it.
bool stands(const pb::Disk& disk, const pb::Hold& hold);
// Whether a hold on another host than `host` stands, and its client has not hung up.
bool has_attended_hold(const pb::Disk& disk, const std::string& host);
// Its client has lost the disk and may still run, so its host admits no newcomer.
bool bars_host(const pb::Disk& disk, const pb::Hold& hold);

// The entry, on any host, by which the client's token or process has lost the disk. Null if there
// is none.
const pb::Hold* find_lost(const pb::Disk& disk, const pb::Client& client);
// For a process that has asked for the disk on `host`, or has itself taken it there. It stays out
// of the hosts that it has left.
void let_move(pb::Disk& disk, const pb::Process& process, const std::string& host);
// A token that has lost its hold only to itself, on another host, is kept out of the old host
// alone.
void pardon_moved_tokens(pb::Disk& disk);

// Both leave alone a hold that is not live, and end the migration of one that is visiting.
void suspend(pb::Disk& disk, pb::Hold& hold);
void take(pb::Disk& disk, pb::Hold& hold);
// `unless_on` names a host whose holds are spared.
void take_holds(pb::Disk& disk, const std::string& unless_on = "");

template <class Predicate>
void erase_holds(pb::Disk& disk, Predicate doomed) {
  auto& holds = *disk.mutable_holds();
  holds.erase(std::remove_if(holds.begin(), holds.end(), std::move(doomed)), holds.end());
}

// Those whom the next disk of this name must keep out. A token needs no entry: it fits no other.
pb::FormerClients clients_to_keep_out(const pb::Disk& disk);
void inherit(pb::Disk& disk, const pb::FormerClients& former);

// A token is `chance` and a check that ties it to the disk's present incarnation.
uint64_t make_token(const pb::Disk& disk, uint32_t chance);
bool token_fits(const pb::Disk& disk, uint64_t token);

}  // namespace millpond::meta
