// Which members of etcd vote in a quorum, as a client finds by asking each. For one thread.
#pragma once

#include <deque>
#include <set>

#include "manager/etcd/membership.h"
#include "protocol/meta/store.h"
#include "runtime/io/single_flight.h"

namespace millpond::etcd {

// Reads from a member's metrics whom it is connected to. etcd can count the link to its first
// leader twice, and the loss of that only once.
class LinkGauge {
 public:
  std::set<uint64_t> links_in(const std::string& metrics);

 private:
  std::map<uint64_t, int> peaks_;  // since its process started
  std::string started_;
};

class Attendance {
 public:
  Attendance(Env& env, const Options& options);

  // A member that has just fallen silent costs this a timeout. After that it is hardly waited for.
  Task<std::vector<meta::Store::Member>> take() { return rounds_.next(); }

 private:
  struct Attendee {
    Attendee(Env& env, const std::string& endpoint, const Credentials& credentials)
        : address(endpoint),
          membership(env, endpoint, credentials),
          http(env, credentials, {}),
          search(env) {}

    Task<> ask();
    Task<> ask_for_links();
    bool is_cut_from(const Attendee& other) const;

    std::string address;
    Membership membership;
    Http http;
    uint64_t id = 0;  // zero unless its links are known
    bool leads = false;
    std::vector<Membership::Member> roll;  // as it last gave it
    std::set<uint64_t> links;              // the members that it is connected to
    LinkGauge gauge;
    bool up = true;    // when it was last asked
    TaskGroup search;  // the one question to it while it is down
  };

  Task<std::vector<meta::Store::Member>> call_all();
  Task<meta::Store::Member> call(Attendee& attendee);
  void add_forgotten_voters(std::vector<meta::Store::Member>& members) const;

  Env& env_;
  std::deque<Attendee> attendees_;
  // Questions at once would each need a connection, whose handshake takes this thread milliseconds.
  SingleFlight<std::vector<meta::Store::Member>> rounds_;
};

}  // namespace millpond::etcd
