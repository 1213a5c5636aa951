// Where hosts' marks live.
#pragma once

#include "protocol/meta/keys.h"
#include "protocol/meta/marks.pb.h"

namespace millpond::meta {

inline Prefix<pb::Marks> marks() { return {"marks/"}; }  // by host

}  // namespace millpond::meta
