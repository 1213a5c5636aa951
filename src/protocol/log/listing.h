// A survey's headers in a quarter of their size. When a rack has died, many of them leave a node
// together, and guests' answers wait beside them.
#pragma once

#include <string>

#include "protocol/log/log.pb.h"
#include "runtime/base/bytes.h"

namespace millpond::log {

void set_headers(pb::SurveyReply& reply, std::string headers, bool packed);
// In whichever form it has them. Throws kDamaged.
Bytes headers_of(const pb::SurveyReply& reply);

}  // namespace millpond::log
