// etcd's list of members, as one member sees and changes it. Calls throw kUnavailable.
#pragma once

#include "manager/etcd/gateway.h"

namespace millpond::etcd {

class Membership {
 public:
  struct Member {
    std::string id;
    std::string peer;  // "HOST:PORT"
    bool is_learner = false;
    std::string name{};  // these two once it has run
    std::string client{};
  };
  struct List {
    uint64_t cluster = 0;
    std::vector<Member> members;
  };

  Membership(Env& env, const std::string& endpoint, Credentials credentials)
      : gateway_(env, {endpoint}, std::move(credentials)) {}

  // Current as of the call, so it succeeds only on a voting member that is part of a quorum.
  Task<List> list();
  Task<> remove(std::string id);
  // Gives its id.
  Task<uint64_t> add_learner(std::string peer);
  // Fails until the learner has caught up.
  Task<> promote(std::string id);
  // A member syncs its knowledge of what is committed only along with the next entry, so after a
  // crash it may be back on an earlier list, and wait for voters that are gone. This adds an entry.
  Task<> make_durable();
  // With a key that is no part of the metadata, and that make_durable() erases.
  Task<> raise_revision();

 private:
  Gateway gateway_;
};

}  // namespace millpond::etcd
