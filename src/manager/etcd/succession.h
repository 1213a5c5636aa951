// Moves etcd's leadership, and this client, away from a member whose disk is slow. For one thread.
//
// A leader syncs before it sends anything more, so its disk sets the pace of all. Raft replaces it
// only if that takes as long as an election's timeout.
#pragma once

#include <optional>

#include "manager/etcd/gateway.h"

namespace millpond::etcd {

class Succession {
 public:
  // `gateway` speaks gRPC, to the endpoints of `options`.
  Succession(Env& env, Options options, Gateway& gateway);

  // A slow commit has the members' disks compared. Nothing else costs etcd anything.
  void note_commit(Duration took);

 private:
  // What a member's metrics say.
  struct Reading {
    uint64_t id = 0;
    bool leads = false;
    bool learns = false;
    double syncs = 0;
    double sync_seconds = 0;
  };
  using Readings = std::vector<std::optional<Reading>>;

  Task<> compare_disks();
  Task<Readings> read_all();
  Task<std::optional<Reading>> read(std::string endpoint);
  Task<> hand_over(size_t from, uint64_t to);

  Env& env_;
  Options options_;
  Gateway& gateway_;
  Http http_;
  TaskGroup task_;
};

}  // namespace millpond::etcd
