// A host's watch on whether nodes answer it, and how quickly. It works on an idle cluster too.
#pragma once

#include <deque>
#include <map>
#include <string>

#include "protocol/cluster/directory.h"
#include "protocol/cluster/echo.pb.h"
#include "runtime/io/task_group.h"
#include "runtime/rpc/network.h"

namespace millpond::cluster {

// For a log's and a pool's server.
void answer_echoes(rpc::Router& router);

// Calls the log and the pool of each node that it watches, a few times a second, and keeps what it
// finds in the directory. In a small cluster it watches every node. In a large one it watches its
// own logs and a few more, so that each node has several hosts on it at a cost that does not grow.
// A node is slow only by comparison with the others, so that a slow host blames nobody.
// Small calls pass a narrow link quickly once hosts spare it, so a suspect gets long ones too.
// It also connects to the other nodes, one by one, so that a trial of all links needs no handshake.
class Prober {
 public:
  Prober(rpc::Network& network, Directory& directory, const std::string& host);

  // Answers kTryLinks.
  Task<pb::NodeIds> try_links(pb::NodeIds excused);
  // Answers kFindSound.
  Task<pb::NodeIds> find_sound(pb::NodeIds asked);

 private:
  struct Answer {
    Time time;
    Duration took;
  };
  struct Watch {
    Watch(Env& env, BootId node_boot) : boot(std::move(node_boot)), task(env) {}

    BootId boot;
    std::deque<Answer> answers;  // the recent ones, oldest first
    Duration quickest = Duration::max();
    Time failing_since = kNever;
    uint32_t failures = 0;  // in a row
    bool hurried = false;
    uint32_t suspicions = 0;
    Time suspected_until = Time::min();
    Condition suspected;
    uint64_t narrow_bytes_per_second = 0;
    TaskGroup task;
  };

  Task<> run();
  void choose();
  void judge();
  // Most of the nodes that it watches have just answered promptly.
  bool is_calm() const;
  bool are_links_full() const;
  void meet_next_node();
  Task<> meet(pb::Node node);
  bool has_met(const std::string& address);
  Task<> keep_calling(NodeId id, Watch& watch);
  Task<> try_link(pb::Node node, pb::NodeIds& silent);
  Task<Result<>> call_both(const pb::Node& node, size_t log_padding, size_t pool_padding);
  Task<> examine(pb::Node node, pb::NodeIds& sound);
  void note_suspects();
  Task<> keep_gauging(NodeId id, Watch& watch);
  Task<Duration> time_for_padding(NodeId id, size_t padding);
  Task<> call(std::string address, size_t padding = 0);

  rpc::Network& network_;
  Env& env_;
  Directory& directory_;
  uint64_t rank_seed_;
  uint64_t edition_ = 0;  // of the directory, when the nodes were chosen
  std::map<NodeId, Watch> watches_;
  uint32_t hurried_ = 0;  // of those
  uint64_t turns_ = 0;
  TaskGroup meeting_;
  TaskGroup tasks_;
};

}  // namespace millpond::cluster
