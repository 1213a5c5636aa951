// A Vitastor image with a client and connections of its own, as it has in QEMU.
#pragma once

#include "storm/site.h"

namespace millpond::bench {

// IMAGE or IMAGE@SNAPSHOT, in the cluster that the file `config` names.
Task<std::unique_ptr<Link>> vitastor_link(Env& env, std::string config, std::string name);

}  // namespace millpond::bench
