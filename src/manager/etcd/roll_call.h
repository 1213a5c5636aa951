// Decides which members start from their disks when etcd has no quorum, as after a power cut.
//
// Any one disk may be an old copy, but every commit is on another as well, and so in the log that
// Raft ranks first. So a member starts only once all the others are running or have said how far
// their logs go, and only if those that run or rank above it are not yet a majority. The first
// quorum then includes the best log, and elects a leader that has it. The rest rejoin as learners.
//
// Among equal logs, the member that has started in vain more often ranks lower, since etcd may be
// crashing on its database.
//
// Only logs of one cluster are compared, and a member does not start unless more of those that it
// hears belong to its cluster than to others. A new cluster is founded only once every member has
// said that it has no data: otherwise those without could elect one that lacks committed entries.
//
// If all the others run and cannot elect, as when only this member reaches them all, one of them
// has the best log. This member then starts so that it can make no other log win.
//
// A member whose database is broken may have the best log. It takes the database of one that is
// behind it, which holds only committed entries, and etcd applies the rest of its own log to that.
//
// A member that waits answers at its peer address, which etcd is not using yet.
#pragma once

#include <map>
#include <optional>
#include <set>

#include "manager/etcd/http.h"
#include "manager/etcd/member.h"
#include "manager/etcd/start.pb.h"
#include "manager/etcd/wal.h"

namespace millpond::etcd {

inline constexpr rpc::Method<pb::RollQuery, pb::RollAnswer> kRoll{0x0801};
inline constexpr rpc::Method<pb::DatabaseQuery, pb::DatabasePart> kDatabasePart{0x0802};

class RollCall {
 public:
  // Answers the others until it is destroyed. `log` is empty for a member with no data.
  RollCall(rpc::Network& network, const MemberOptions& options, std::optional<Log> log);

  // Whether this member may help to found a new cluster now.
  Task<bool> may_found();
  struct Turn {
    std::vector<std::string> following;  // as in a Start
  };
  // Throws kUnavailable, with the reason, unless this member may start from its disk now.
  Task<Turn> require_turn();

 private:
  enum class Standing : uint8_t { kUnheard, kRunning, kAhead, kBehind };
  struct Other {
    std::string name;
    Standing standing = Standing::kUnheard;
    uint64_t cluster = 0;  // zero if it has none, or does not say
    bool founding = false;
    std::string peer = {};  // these two only if it runs
    uint64_t id = 0;
    bool has_moved = false;  // it knows most members by addresses that are not configured
  };

  // Members that run keep dialling this address with their certificates, which is no news.
  struct Quiet final : rpc::Handshake {
    explicit Quiet(const rpc::Handshake& handshake) : real(handshake) {}
    Task<rpc::Proved> as_client(std::unique_ptr<Stream> stream) const override {
      return real.as_client(std::move(stream));
    }
    Task<rpc::Proved> as_server(std::unique_ptr<Stream> stream) const override;

    const rpc::Handshake& real;
  };

  Task<pb::RollAnswer> answer(pb::RollQuery query);
  Task<pb::DatabasePart> give_database(pb::DatabaseQuery query);
  bool is_founding() const { return options_.founding && (!log_ || log_->unused); }
  bool yields_tie_to(const pb::RollAnswer& other) const;
  Task<Other> ask(MemberAddress member);
  // Leaves out those that the operator has excused, unless they are waiting too.
  Task<std::vector<Other>> ask_all();
  Task<std::optional<Turn>> find_turn_among_candidates(std::vector<Other> others);
  Task<std::string> fetch_database(std::string member);
  Task<> mend_database(std::vector<Other> others);
  Task<Turn> find_turn(std::vector<Other> others);
  void require_kin(const std::vector<Other>& others) const;

  rpc::Network& network_;
  const MemberOptions& options_;
  std::optional<Log> log_;
  const uint64_t vain_starts_;
  Time undecided_since_ = kNever;
  Position undecided_at_{};  // the end of the best log then, which any new leader moves
  const Time began_;
  std::set<std::string> excused_;
  std::set<std::string> seen_waiting_;
  std::map<std::string, Time> learning_since_;
  Http http_;
  rpc::Router router_;
  Quiet quiet_;
  rpc::Network answering_;
  rpc::Server server_;
};

// Whether so many wait with their data lost that only a recovery can give etcd a quorum.
Task<bool> has_lost_most(rpc::Network& network, std::vector<MemberAddress> members);

// Has the members that are waiting go on without `absent`, this once. Returns how many were told.
Task<size_t> start_without(rpc::Network& network, std::vector<MemberAddress> members,
                           std::string absent);

}  // namespace millpond::etcd
