// One run of one drive, from the node's main thread: a member of the cluster with a boot id of its
// own. Its log and its pool start and stop together.
#pragma once

#include <set>

#include "node/role/node.h"
#include "node/shard/shards.h"
#include "protocol/cluster/data_thread.h"
#include "protocol/cluster/uplink.h"

namespace millpond::node {

using cluster::DataThread;
using cluster::Workplace;

// What the drives of a process share.
struct Surroundings {
  Env& env;
  rpc::Network& network;
  const Options& options;
  cluster::Uplink& uplink;
  const shard::Shards& shards;
  const std::vector<std::string>& shard_addresses;
  const std::set<std::string>& failed_pools;  // the paths of those that had, when last stopped
};

struct OpenLog;
struct OpenPool;

class Drive {
 public:
  // `number` is unlike that of any other drive of the process.
  Drive(const Surroundings& surroundings, DriveOptions options, uint32_t number);

  // Until cancelled, or until the log or the pool throws.
  Task<> run(DataThread& log_thread, DataThread& pool_thread);

  // It has both addresses once the drive is open.
  const pb::Node& record() const { return record_; }
  bool is_registered() const { return registered_; }
  // Why it waits for an operator before it opens, if it does.
  const Error* obstacle() const { return obstacle_ ? &*obstacle_ : nullptr; }

  // These throw kUnavailable until that part is open.
  Task<pb::LogReport> log_report() const;
  Task<pb::PoolReport> pool_report() const;
  Task<> finish_settling() const;
  // Whether both its files can be read and written now.
  Task<bool> works_again() const;

 private:
  struct Plan;

  static Task<> serve_log(const Plan& plan, NodeId id, Workplace place);
  static Task<> serve_pool(const Plan& plan, Workplace place);
  void note_obstacle(Error::Reason reason, const std::string& why);
  Task<bool> await_log(const Plan& plan);
  Task<> await_mounts(const Plan& plan);
  Task<> follow_pool(Plan plan, DataThread& log_thread);
  Task<> announce();
  Task<> register_after_leaps();

  const Surroundings& surroundings_;
  Env& env_;
  DriveOptions options_;
  uint32_t number_;
  pb::Node record_;
  bool registered_ = false;
  std::optional<Error> obstacle_;
  pb::PoolReport unopened_pool_;  // while its log is blank
  Remote<OpenLog> log_;
  Remote<OpenPool> pool_;
};

}  // namespace millpond::node
