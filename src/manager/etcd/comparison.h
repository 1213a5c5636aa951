// Compares the members' copies of the metadata. For one thread.
//
// etcd checks its log, but not its database, and copies that from member to member as it is. Sound
// members give the same answer at the same revision, so a difference means that one is damaged.
// What they agree on, or a lone member has, is held against the records' own checksums.
#pragma once

#include <deque>
#include <optional>

#include "manager/etcd/database.h"
#include "manager/etcd/transactions.h"
#include "runtime/io/usual_time.h"

namespace millpond::etcd {

// The first key for which two replies to one read differ, if there is one.
std::optional<std::string> first_difference(const pb::ReadRequest& request, const pb::ReadReply& a,
                                            const pb::ReadReply& b);

class Comparison {
 public:
  struct Member {
    size_t place = 0;  // among the endpoints
    uint64_t id = 0;
    // If not, it is slow, or damage has it skip every entry. Only a new revision shows which.
    bool answers_commits = true;
  };
  using Members = std::vector<Member>;

  struct Finding {
    bool all_answer_commits() const;
    // A dispute with no majority, and what to do about it.
    std::string impasse() const;

    Members compared;        // those that answered
    std::string dispute;     // who differs from whom, and in what; empty if none does
    Members majority;        // in a dispute, those that agree throughout, if they are most of all
    Members outvoted;        // the rest, if there is a majority
    bool is_shared = false;  // no vote can settle it: a record fails its checksum in most copies
  };

  // After each page it rests for `rest` times as long as that took.
  Comparison(Env& env, Options options, int rest = 0);

  // Leaves out members that do not answer. Throws kUnavailable if one stops meanwhile.
  Task<Finding> run();
  // Holds one member's copy against its checksums, with no rest. Throws likewise.
  Task<Finding> check(Member member);
  // The sound records that the last run found in a lone member's file, if it could have that.
  const std::optional<Fingerprints>& sound_records() const { return sound_records_; }

 private:
  struct Split {
    std::vector<Members> sides;  // only one, if they agree on a record that is damaged
    std::string subject;
  };

  struct Sign {
    uint64_t cluster = 0;
    uint64_t member = 0;
    Revision revision = 0;
  };

  // Asks with an empty commit, or else with an empty read.
  Task<Sign> ask(size_t place, bool by_commit);
  Task<Members> find_members();
  Task<std::vector<Sign>> ask_all(const Members& members);
  Task<std::optional<Split>> split_by_revision(Members members);
  Task<pb::ReadReply> read(Member member, pb::ReadRequest request, std::string prefix);
  Task<std::optional<std::string>> find_outside_prefix(Member member);
  Task<std::optional<Split>> split_by_contents(Members members);
  Task<std::optional<Split>> check_database(Member member);
  Task<std::optional<Split>> split(Members members);
  Finding shared_damage(Members compared, const Split& damage) const;
  Task<Finding> judge(Members members);
  std::string addresses_of(const Members& members) const;

  Env& env_;
  Options options_;
  int rest_;
  UsualTime page_time_;
  std::deque<Gateway> gateways_;
  std::optional<Fingerprints> sound_records_;
};

}  // namespace millpond::etcd
