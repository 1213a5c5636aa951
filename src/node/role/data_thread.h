// A thread on which a node runs logs, pools or a shard. It outlives its jobs, so stopping one never
// waits for a drive that hangs. It reaches the managers through the node's one Uplink.
//
// The object itself belongs to the node's main thread.
#pragma once

#include <functional>
#include <string>

#include "protocol/cluster/uplink.h"
#include "runtime/io/remote.h"
#include "runtime/io/sync.h"

namespace millpond::node {

// What a job has, on its thread.
struct Workplace {
  rpc::Network& network;
  cluster::Directory& directory;  // empty until show() is first called
  meta::Client meta;
};

class DataThread {
 public:
  using Job = std::function<Task<>(Workplace)>;

  // Fails `failure` if the thread cannot run.
  DataThread(rpc::Network& network, std::string name, Remote<cluster::Uplink> uplink,
             Promise<> failure);

  // Throws what `job` throws. Cancelling this call cancels the job, ahead of any that is run later.
  Task<> run(Job job);
  // Has the thread's directory follow `directory`, until cancelled.
  Task<> show(cluster::Directory& directory);

 private:
  class Inside;

  Env& env_;
  Remote<Inside> inside_;
  uint64_t jobs_run_ = 0;
  TaskGroup thread_;
};

}  // namespace millpond::node
