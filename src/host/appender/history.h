// What a disk's history is, judged from the answers of its log nodes. Pure logic, with no I/O.
#pragma once

#include <bitset>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "host/appender/loss.h"
#include "protocol/log/record.h"
#include "protocol/meta/records.pb.h"

namespace millpond::appender {

// What a survey has learned of one node. A node with no entry has not answered.
struct Testimony {
  bool gone = false;     // wiped or removed, and so will never answer
  bool skipped = false;  // it counts as gone only on an operator's word
  BootId boot;
  uint32_t log = 0;  // see RenewReply
  bool damaged = false;
  bool whole_since_boot = false;  // this and the next: see SurveyReply
  bool unbroken = false;
  Seq unread =
      0;  // if it is `damaged` only in that it did not give records that it lists, the last
  std::vector<log::RecordHeader> headers;
  std::map<log::EpochId, Seq> acknowledged;  // see SurveyReply
  std::map<log::EpochId, Seq> torn;
};
using Testimonies = std::map<NodeId, Testimony>;

struct History {
  // Known to have been acknowledged. Records past it may have been, or may have a single copy.
  Seq mark = 0;
  // The unbroken sequence that follows the destaged records.
  std::vector<log::RecordHeader> records;
  // For each, the members of its epoch that may hold it: by their places, all but those that have
  // answered without it.
  std::vector<std::bitset<8>> holders;
  // If not empty, why acknowledged records may be missing from it.
  std::string loss;
  Loss facts;
  // The next record was in a torn batch, and no log can deny that it was acknowledged.
  bool is_doubtful = false;
  std::vector<pb::SkippedLog> skipped;
};

// Whether record `seq` counts if it is found in `epoch`.
inline bool counts(const pb::Epoch& epoch, Seq seq) {
  return !epoch.has_end() || seq <= epoch.end();
}

// Whether the metadata has gone back in time since the epoch began.
bool is_restored(const pb::Disk& disk, log::EpochId epoch);

// The members of all the disk's epochs.
std::set<NodeId> members_of(const pb::Disk& disk);

// Nothing while a node that has not answered could hold an acknowledged record that the others
// lack, or could still help the old owner to acknowledge one. A loss that `disk` has on record
// stands until what was missing is back.
std::optional<History> judge(const pb::Disk& disk, int copies, const Testimonies& testimonies);

}  // namespace millpond::appender
