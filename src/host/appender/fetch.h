// Reads a disk's records back from the logs.
#pragma once

#include <map>
#include <set>

#include "host/appender/links.h"

namespace millpond::appender {

struct Fetched {
  std::map<Seq, Bytes> data;
  bool complete = true;
  std::set<NodeId> unreachable;  // nodes that may hold what is missing
};

// One pass over every member of every epoch of `disk` in which these records count, which stops
// when all are found. A node that is slow to answer does not hold up the next. `sizes` gives each
// record's bytes of data. A takeover's few records come the way that its survey went.
Task<Fetched> fetch(Links& links, pb::Disk disk, std::map<Seq, uint64_t> sizes,
                    bool follows_survey = false);

}  // namespace millpond::appender
