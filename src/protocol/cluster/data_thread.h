// A thread on which a node runs logs, pools or a shard, or a manager writes maps. It outlives its
// jobs, so stopping one never waits for a drive that hangs. It reaches the metadata through the
// process's main thread, to which the object itself belongs.
#pragma once

#include <functional>
#include <string>

#include "protocol/cluster/directory.h"
#include "protocol/meta/client.h"
#include "runtime/io/remote.h"
#include "runtime/io/sync.h"
#include "runtime/rpc/network.h"

namespace millpond::cluster {

// What a job has, on its thread.
struct Workplace {
  rpc::Network& network;
  Directory& directory;  // empty until show() is first called
  meta::Client meta;
};

class DataThread {
 public:
  using Job = std::function<Task<>(Workplace)>;

  // Fails `failure` if the thread cannot run.
  DataThread(rpc::Network& network, std::string name, Remote<meta::Store> store, Promise<> failure);

  // Throws what `job` throws. Cancelling this call cancels the job, ahead of any that is run later.
  Task<> run(Job job);
  // Has the thread's directory follow `directory`, until cancelled.
  Task<> show(Directory& directory);

 private:
  class Inside;

  Env& env_;
  Remote<Inside> inside_;
  uint64_t jobs_run_ = 0;
  TaskGroup thread_;
};

}  // namespace millpond::cluster
