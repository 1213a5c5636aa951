// Keeps the marks of a host's disks in the metadata, off the path of any write. Renewals take them
// to the logs much sooner, but nothing on a log shows that it is an old copy. So this is how a
// takeover knows of writes that every log of the epoch has lost. Owned by the host's first loop.
//
// A mark is only ever too low. It stays with its host until a claim has copied it to its epoch.
#pragma once

#include "host/appender/links.h"
#include "protocol/meta/client.h"
#include "protocol/meta/marks.h"

namespace millpond::appender {

// For each disk that is here. One that has nothing in its log has no mark.
using Marks = std::map<DiskId, std::optional<pb::Mark>>;
Marks marks_of(Links& links);

class MarkKeeper {
 public:
  // `collect` gives the marks of all loops.
  MarkKeeper(Links& links, meta::Client meta, const std::string& host,
             std::function<Task<Marks>()> collect);

 private:
  Task<> run();
  Task<> store(Marks here, meta::Urgency urgency);

  Links& links_;
  meta::Client meta_;
  meta::Key<pb::Marks> key_;
  std::function<Task<Marks>()> collect_;
  std::optional<meta::Versioned<pb::Marks>> stored_;  // if that is known
  TaskGroup tasks_;
};

// For the commit that takes `disk` from its owner.
Task<> inherit_mark(meta::Reader& reader, pb::Disk& disk);

}  // namespace millpond::appender
