// The list of nodes, sent as its difference from one that the receiver has.
#pragma once

#include <deque>
#include <map>
#include <string>
#include <vector>

#include "protocol/cluster/cluster.pb.h"

namespace millpond::cluster {

using NodeList = google::protobuf::RepeatedPtrField<pb::NodeView>;

// A manager's side. Use of space changes on all nodes all the time, and goes as bare numbers. The
// rest of a node seldom changes, and goes only then.
class NodeEditions {
 public:
  void publish(uint64_t tag, NodeList nodes);
  const NodeList& nodes() const { return nodes_; }

  // Adds to `reply` what makes the present list out of that with `tag`. False if that is not known,
  // or had other nodes. The reply is then only fit to be sent.
  bool add_changes(uint64_t tag, pb::PulseReply& reply);

 private:
  NodeList nodes_;
  std::deque<uint64_t> tags_;         // of the editions with these same nodes, newest first
  uint64_t edition_ = 0;              // the newest's number
  std::vector<uint64_t> changed_in_;  // for each node, the last edition to change more than usage
  google::protobuf::RepeatedField<uint64_t> usage_;
  uint64_t usage_changed_in_ = 0;
  std::map<uint64_t, std::string> changes_;  // encoded, since each edition that somebody has had
};

// A parser merges the parts of a message, so a long list that thousands of processes ask for at
// once is encoded one time, and added to each reply as bytes.
void add_to_view(pb::PulseReply& reply, const std::string& encoded_view);

// The receiver's side. False, with `nodes` spoilt, if the changes do not fit them.
bool apply_changes(const pb::PulseReply& reply, NodeList& nodes);

}  // namespace millpond::cluster
