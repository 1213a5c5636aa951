// The run of a node in which it was removed. If that goes on, it does not register again after a
// recovery, as one does that the metadata has forgotten.
#pragma once

#include "protocol/meta/keys.h"

namespace millpond::meta {

inline Prefix<pb::Member> removed_nodes() { return {"removed-node/"}; }  // by name

}  // namespace millpond::meta
