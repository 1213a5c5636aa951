// How the managers of a cluster that began with one machine hear of the next ones.
//
// An invitation changes no configuration, since a member that is listed and never comes would be
// waited for. The new member adds itself to etcd, and the others go by etcd's list.
#pragma once

#include "tools/config/config.h"

namespace millpond::setup {

// Returns, and sets `has_grown`, once etcd has a working member that `config` lacks, and the
// configuration would have if it were loaded again. Never on a machine that has no member itself.
Task<> await_new_members(Env& env, const config::Config& config, bool& has_grown);

}  // namespace millpond::setup
