// Moves the disks of hosts that have gone silent.
#pragma once

#include <map>
#include <set>
#include <string>

#include "manager/membership/hosts.h"
#include "manager/membership/peers.h"
#include "manager/placement/announcements.h"
#include "runtime/io/sync.h"

namespace millpond::manager {

// The manager only picks a new host and gives the order; that host does the takeover, which is
// safe against any verdict here. Disks are split among managers by id, so one manager sees all the
// moves of a disk, and can hold back one whose hosts keep dying of it. The count and the hold are
// in the owner's list too, for whichever manager comes after it. The hosts that are lost together
// are read together, so that a rack costs few requests to etcd. A disk that a command is about to
// attach is left to that for a moment, for as long as the lost disks keep leaving, and for as long
// as a manager says that it is taking it and some leave now and then. After that it goes to the
// command's host, or it would move twice.
class Failover {
 public:
  Failover(meta::Client meta, const Roster& roster, const Liveness& liveness, Hosts& hosts,
           Peers& peers);

  // The disks that are not being moved, because hosts died of taking them.
  std::vector<DiskId> held_back() const;

  Announcements announcements;

 private:
  struct Loss {
    Time noticed;
    Time next_look;
    Duration pause{};
    // Commands, and other managers for their shares. Set once its disks have been read.
    Time others_first_until = kNever;
    Time progressed{};  // when they were first read, or any lost disk was last seen to have left
    // At the last look, all this manager's share was moving or left to commands.
    bool is_seen_to = false;
    int64_t disks = 0;     // that it owned then
    int64_t departed = 0;  // between the last two looks
    bool looking = false;
    ptrdiff_t managers = 0;  // that shared the work at the last look
  };
  struct Move {
    SessionId to = 0;
    Time ordered;
    bool running = false;
    uint32_t strikes = 0;  // hosts in a row that fell silent soon after they took it
    Time not_before;
    bool is_news = false;  // its back-off is not in the metadata yet
    Revision noted = 0;    // of the last note of a back-off that was written or read
  };
  struct Holdings {
    std::vector<meta::Versioned<pb::DiskRef>> owned;
    std::vector<meta::Versioned<pb::Disk>> share;  // those that are this manager's to move
  };

  Task<> watch();
  void sift_hosts();
  bool is_lost(const pb::Host& host, Liveness::Voice voice, Duration reported) const;
  void review_hosts();
  Task<> look_at(std::vector<std::string> hosts);
  Task<Holdings> read_holdings(meta::Reader reader, std::string host);
  Task<std::set<std::string>> evacuate(std::vector<std::string> hosts);
  Task<> count_departures(meta::Reader reader, const std::vector<std::string>& hosts);
  bool is_being_taken(const pb::Disk& disk) const;
  bool is_left_to_command(const pb::Disk& disk) const;
  bool is_worth_trying(const std::string& host, const pb::Disk& disk) const;
  bool may_move(const pb::Disk& disk);
  void start_moves(std::vector<pb::Disk> disks, std::vector<pb::Excerpt> records);
  bool is_held_elsewhere(const pb::DiskRef& ref) const;
  void recall_backoff(const meta::Versioned<pb::DiskRef>& owned);
  void recall_move(const pb::DiskRef& ref);
  Task<> note_backoff(std::string host, meta::Versioned<pb::DiskRef> owned, Move last);
  bool admit(DiskId disk, SessionId owner);
  void strike(DiskId disk, Move& last) const;
  Task<> move(pb::Disk disk, pb::Excerpt records, std::string to);

  meta::Client meta_;
  const Roster& roster_;
  const Liveness& liveness_;
  Hosts& hosts_;
  Peers& peers_;
  std::vector<std::string> quiet_;  // the hosts that could be lost before the next sifting
  Time sift_at_ = Time::min();
  Time nodes_lacked_at_;          // when too few were last registered and up for a host to serve
  std::set<std::string> served_;  // the hosts that enough logs have heard since
  std::map<std::string, Loss> losses_;
  std::map<DiskId, Move> moves_;
  Semaphore slots_;
  TaskGroup tasks_;
};

}  // namespace millpond::manager
