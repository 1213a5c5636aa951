// Keeps the slowest read and the slowest write of each half second, with where their time went.
// It also feeds each disk's history. Owned by the host's thread.
//
// A request is explained backwards from its end, by the long waits of this thread that can have
// been its own. The node behind each such wait is then asked what it was doing at the time.
#pragma once

#include <array>
#include <deque>
#include <map>
#include <memory>

#include "protocol/cluster/directory.h"
#include "protocol/control/slow.pb.h"
#include "runtime/rpc/inquiry.h"
#include "runtime/rpc/network.h"

namespace millpond::disk {

class LoadRecorder;

class SlowRequests {
 public:
  SlowRequests(rpc::Network& network, const cluster::Directory& directory);
  ~SlowRequests();

  // Any request, as it ends.
  void note(const pb::Disk& disk, bool write, uint64_t bytes, Time began, Time ended);

  Task<pb::SlowRequests> list(pb::SlowQuery query) const;
  LoadRecorder& load() { return *load_; }

 private:
  static constexpr Duration kSlow = 2ms;

  struct Candidate {
    Duration to_beat = kSlow;
    Time ended;
    pb::SlowRequest request;
    std::vector<Wait> path;    // cut so that they do not overlap
    std::vector<Wait> stalls;  // of this thread
  };
  struct Kept {
    Time ended;
    std::string request;  // serialized, which takes a quarter of the memory
  };

  Candidate trace(const pb::Disk& disk, bool write, uint64_t bytes, Time began, Time ended) const;
  // Its longest wait, as far as this thread can tell: the queue, and any other machine that has it.
  std::pair<std::string_view, std::string> main_wait(const Candidate& candidate) const;
  // Of the machine that it waited for. Empty if that has left the cluster.
  std::string address_of(const Wait& wait) const;
  Task<> keep_explaining();
  Task<> explain(Candidate candidate);
  Task<> explain_remote(Candidate& candidate, Wait wait);

  rpc::Network& network_;
  const cluster::Directory& directory_;
  std::array<Candidate, 2> worst_;  // a read and a write
  Condition found_;
  std::map<std::string, rpc::Inquiry> inquiries_;  // by address
  std::deque<Kept> kept_;
  std::unique_ptr<LoadRecorder> load_;
  TaskGroup tasks_;
};

}  // namespace millpond::disk
