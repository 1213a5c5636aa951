// Telling one NBD client from another, and what it is told when it is in the way or unwelcome.
#pragma once

#include "protocol/control/host.pb.h"
#include "runtime/io/env.h"

namespace millpond::host {

// A hold with nothing in it but who `peer` is. `token` is zero for a plain name.
pb::Hold identify(const std::string& host, const Peer& peer, uint64_t token);

// Its process says nothing of the VM behind it.
bool is_known_proxy(const pb::Hold& who);
// Its process is known to make the requests itself. Any other's connections may end, or linger and
// deliver old requests, whatever a VM behind it does.
bool is_direct(const pb::Hold& who);
// It is direct, and never reconnects. True of a recorded hold while only such tools have had it.
bool is_direct_tool(const pb::Hold& who);
// It is direct, and no VM runs in it, so it is not taken for a VM's restart.
bool is_tool(const pb::Hold& who);
// Of a token's recorded hold: a client that is no tool has had it, and is not known to have exited.
bool may_be_a_vms(const pb::Hold& hold);
// Of two processes: they are the same, or workers of a program that starts one for each job.
bool may_be_one_run(const pb::Hold& one, const pb::Hold& other);
// Its address or its process may be that of several VMs, or of one connection of a VM.
bool needs_token(const pb::Hold& who);
// It reconnects by itself, and flushes as it closes a drive that it may write.
bool is_qemu(const pb::Hold& who);

// Only a process on this machine is ever known to be.
bool is_gone(const Env& env, const pb::Client& client);

// Throws kStale if the disk has a client that a forced order is not meant for.
void check_meant(const pb::Disk& disk, const pb::MeantClients& meant);

// `overtaken`: the command was forced, but meant another client.
Error in_use(const pb::Disk& disk, const std::string& host, const pb::Hold* hold, bool connected,
             bool overtaken);

}  // namespace millpond::host
