// Everything that a manager's cleaner changes: layers' records, and which segments exist.
#pragma once

#include "storage/cleaner/herald.h"

namespace millpond::cleaner {

// A read of the pool waits for as long as all nodes of its group are down.
inline constexpr Duration kWorkTimeout = 60s;

class Executor {
 public:
  Executor(Tools tools, rpc::Network& network)
      : tools_(tools), network_(network), herald_(network) {}

  Herald& herald() { return herald_; }

  // Has the owner of `layer` carry out `order`, or does so here if it has none, and then deletes
  // the victims. Fills in which layer the order is for.
  Task<pb::Cleaned> carry_out(const Census::Layer& layer, pb::Cleaning order);

  // Erases the records of layers that are not in use.
  Task<> drop(std::vector<const Census::Layer*> layers);

  // The caller has shown that the segments are settled and that no map names them.
  Task<> erase(std::vector<pool::StoredSegment> segments);

  uint64_t cleaned_bytes() const { return cleaned_bytes_; }

 private:
  Task<meta::Versioned<pb::Layer>> take_term(LayerId id);
  Task<pb::Cleaned> carry_out_here(pb::Cleaning order, Revision& committed);

  Tools tools_;
  rpc::Network& network_;
  Herald herald_;
  uint64_t cleaned_bytes_ = 0;
};

}  // namespace millpond::cleaner
