// Telling whether the store is a continuation of what somebody once saw.
//
// A revision alone cannot show it: a store that was put back soon counts past it again. So each
// manager records its start, and a Sight names the last start as well as a revision. A store that
// continues a Sight has that start, and no later one at or before that revision.
//
// Only a recovery makes good a store that has gone back. It begins a *leap*, and Sights from before
// then prove nothing.
#pragma once

#include "protocol/meta/client.h"
#include "protocol/meta/lineage.pb.h"

namespace millpond::meta {

inline Key<pb::Lineage> lineage_key() { return {"lineage"}; }
inline Prefix<pb::Compared> compared() { return {"compared/"}; }  // by node

// A leap moves the terms of disks and layers, and the versions of groups, to this. Each leap is
// more than one past the last, so no count gets from one to the next by itself.
inline constexpr int kLeapShift = 20;
constexpr uint32_t first_count(uint32_t leap) { return leap << kLeapShift; }
constexpr bool is_leap_between(uint32_t term, uint32_t later) {
  return later > term && later - term >= first_count(1);
}
// A recovered store counts its revisions from this.
constexpr Revision base_of_leap(uint32_t leap) { return Revision{leap} << 40; }
// Its record names an owner, but no host has taken it since a leap.
inline bool has_lost_owner_to_leap(const pb::Disk& disk) {
  return !disk.owner().empty() && disk.term() != 0 && disk.term() % first_count(1) == 0;
}

// Of a store that had `lineage` at `revision`.
pb::Sight sight_of(const pb::Lineage& lineage, Revision revision);
// Whether that store has lost something that it had at `sight`. It must have been read afterwards.
bool contradicts(const Versioned<pb::Lineage>& lineage, Revision revision, const pb::Sight& sight);

// All that a Sight is made of and held against, as of one revision.
struct Standing {
  Versioned<pb::Lineage> lineage;
  Revision revision = 0;

  pb::Sight sight() const { return sight_of(lineage.record, revision); }
  bool contradicts(const pb::Sight& earlier) const {
    return meta::contradicts(lineage, revision, earlier);
  }
};
Task<Standing> read_standing(Reader& reader);

// Whether its last leap ended after that revision.
bool has_leapt_since(const Versioned<pb::Lineage>& lineage, Revision revision);
// A node has a copy only once every manager is at this level, and so leaps only in a recovery.
inline constexpr uint32_t kCopyLevel = 7;
inline bool is_as_late(const pb::Sight& sight, const pb::Sight& as) {
  return std::pair(sight.leap(), sight.revision()) >= std::pair(as.leap(), as.revision());
}
// Makes sure of a contradiction, since a stale read looks the same, and then records it for the
// managers. False if there is none. Another cluster's store contradicts nothing.
Task<bool> refute(Client client, pb::Sight sight);
// Whether a manager of 0.8.4 serves a store that has gone back, and nobody has accepted that yet.
// Its newest state may still be put back.
Task<bool> went_back_unasked(Reader& reader);

// These two are for a commit that expects the record's revision.
pb::Lineage with_refutation(Versioned<pb::Lineage> lineage, uint32_t leap);
pb::Lineage with_start(Versioned<pb::Lineage> lineage, uint64_t id);

}  // namespace millpond::meta
