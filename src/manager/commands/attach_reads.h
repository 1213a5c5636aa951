// What an attach command finds out once for all its disks, so that each then costs only commits.
#pragma once

#include <set>
#include <span>
#include <string>
#include <vector>

#include "manager/commands/context.h"

namespace millpond::manager {

struct Move {
  pb::Disk disk;   // as the command found it
  std::string to;  // empty if that has yet to be chosen
};

// Whether it reports to this manager, and is not silent.
bool is_in_touch(const Context& context, const std::string& host);

// Returns once the host has shown itself alive or is silent. It gives up on one that does neither
// in the time that a verdict takes.
Task<> await_verdict(Context& context, std::string host);
// For each host that has one of the disks, or a client of it, and that which is to take it then.
Task<> await_verdicts(Context& context, std::span<const Move> moves);

// For each, the present records that the command and the host would read. That is only a saving:
// they read what is missing, and the host's commit compares the rest.
Task<std::vector<pb::Excerpt>> read_for_attaches(Context& context, std::span<const Move> moves);

// Tells `host` that the disk's owner is silent, if it is, and so were `clients_hosts` at `judged`.
pb::Verdict verdict_for(const Context& context, const std::string& host, const pb::Disk& disk,
                        const std::set<std::string>& clients_hosts, Time judged);

// The hosts of the disk's clients, other than `but`.
std::set<std::string> hosts_of_clients(const pb::Disk& disk, const std::string& but);

}  // namespace millpond::manager
