// Setting up a cluster of real machines.
//
// Every machine's file lists etcd's members and the managers, and beyond those only its own node
// and host. So a machine joins without a change on any other.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "tools/config/config.h"
#include "tools/setup/machine.h"

namespace millpond::setup {

// Writes `file`, with the cluster's keys and etcd's certificates beside it. Each of `machines` is
// NAME=ADDRESS, and runs etcd and a manager; one is this machine. Throws kExists or kInvalid.
config::Config init(const std::filesystem::path& file, const std::vector<std::string>& machines,
                    int copies, const Machine& machine);

// All that `machine` needs to join, secrets included: a credential for its host, the cluster's key
// and, only if it runs them, the master key and the certificates of its manager and its member of
// etcd. With `host_only` its one secret is the credential. `machine` is NAME, or NAME=ADDRESS to
// give it a member and a manager, as it must be while fewer than three have them.
std::string invite(const config::Config& own, const std::string& machine, bool host_only = false);

// Writes `file` and the secrets from an invitation. An empty `address` stands for the one in the
// invitation, or else the one from which this machine reaches the managers. One that only runs a
// host keeps no key but its credential. Joining again in the same way only renews that. One that
// has joined already, and is given a member, keeps its settings. Throws kExists or kInvalid.
config::Config join(const std::filesystem::path& file, const std::string& invitation,
                    const std::string& address, Machine machine);

// Replaces the cluster's key and the host's credential of a machine that has joined already, as far
// as it has them. An invitation without the key puts a credential in its place. Throws kInvalid.
void take_keys(const config::Config& config, const std::string& invitation);

}  // namespace millpond::setup
