// Keeps one member's damaged copy from being believed. For one thread.
//
// A read counts only if two members give it. Whole copies are compared as well: at the start, after
// each election, after a read that differed, and now and then. A member that most contradict is
// removed, and rejoins empty at its next start. While two differ and no majority has settled it,
// nothing is read or committed. Nor is it while a record fails its checksum in most copies.
#pragma once

#include "manager/etcd/first_check.h"
#include "manager/etcd/revision_check.h"

namespace millpond::etcd {

class CrossCheck {
 public:
  using Read = Answer<pb::ReadReply>;

  // `gateway` speaks gRPC, to the endpoints of `options`.
  CrossCheck(Env& env, Options options, Gateway& gateway);

  // Throws kUnavailable while the members' copies are known to differ.
  void require_agreement() const;
  // Throws as Gateway::call does, and kUnavailable if no second member confirms the answer.
  Task<Read> read(std::shared_ptr<const ReadBatch> batch, Duration timeout);
  // Throws as read() does if a lone member would compare a damaged revision.
  Task<> prepare_commit(const CommitBatch& batch, Duration timeout);
  // One member says whether a commit was applied. This throws kUnavailable unless a second agrees,
  // if it says no, its copy has not been compared since it started, or its revision is below
  // `floor`.
  Task<> confirm_commit(std::shared_ptr<const CommitBatch> batch, Answer<pb::CommitReply> answer,
                        Revision floor, Duration timeout);
  // Returns once a read has shown that there is a new leader.
  Task<> next_election();
  // Has the whole copies compared.
  void suspect();

 private:
  // One read, of the member that the gateway chooses and of others.
  struct Hearing {
    std::shared_ptr<const ReadBatch> batch;
    Duration timeout;
    std::optional<Read> first = std::nullopt;
    std::optional<Read> confirmed = std::nullopt;
    std::vector<FirstCheck::Voice> voices = {};  // that gave that
    size_t failures = 0;
    std::string reason = {};                           // for the last of those
    std::optional<size_t> unavailable = std::nullopt;  // the place of the first that was
    Condition news = {};
  };

  Task<Read> ask(Hearing& hearing, Gateway& gateway, Revision revision = 0);
  Task<Read> confirm(Hearing& hearing, size_t place);
  Task<> try_to_confirm(Hearing& hearing, size_t place);
  Task<> check_lone_member();
  Task<> confirm_revisions(const Read& read, Duration timeout);
  Task<Read> ask_lone_member(Hearing& hearing);
  Task<> confirm_some_failures(std::span<const pb::CommitRequest*>& commits, Revision before,
                               Duration timeout);
  Task<> confirm_failures(const CommitBatch& batch, const Answer<pb::CommitReply>& answer,
                          Duration timeout);
  Task<> renew_trust(size_t place, uint64_t term);
  Task<> keep_comparing();
  Task<> compare();

  Env& env_;
  Options options_;
  Gateway& gateway_;
  std::deque<Gateway> members_;
  size_t second_ = 0;  // the member that confirmed a read last
  uint64_t term_ = 0;
  Condition elected_;
  std::vector<uint64_t> compared_in_;  // the term in which each member last agreed with the others
  std::vector<std::string> compared_start_;   // of its process then, unless that has ended
  std::pair<uint64_t, uint64_t> checked_in_;  // a lone member's cluster and term, likewise
  Semaphore checking_{1};
  Comparison comparison_;
  FirstCheck first_check_{env_, options_, comparison_};
  RevisionCheck revision_check_{env_, options_, gateway_};
  std::string dispute_;
  bool is_suspect_ = false;
  Condition suspicion_;
  TaskGroup comparer_;
};

}  // namespace millpond::etcd
