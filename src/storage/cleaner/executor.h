// Everything that a manager's cleaner changes: layers' records, and which segments exist.
#pragma once

#include "runtime/io/task_group.h"
#include "storage/cleaner/herald.h"

namespace millpond::cleaner {

// A read of the pool waits for as long as all nodes of its group are down.
inline constexpr Duration kWorkTimeout = 60s;

class Executor {
 public:
  Executor(
      Tools tools, rpc::Network& network,
      std::function<bool(LayerId)> is_of_image = [](LayerId) { return false; })
      : tools_(tools),
        network_(network),
        is_of_image_(std::move(is_of_image)),
        herald_(network),
        orders_(network.env()) {}

  Herald& herald() { return herald_; }

  // Has the owner of `layer` carry out `order`, or does so here if it has none, and then deletes
  // the victims. Fills in which layer the order is for. An owner that is far later than is usual is
  // left to finish by itself, and this throws kBusy.
  Task<pb::Cleaned> carry_out(const Census::Layer& layer, pb::Cleaning order);

  // Not while its owner is late with an order, nor soon after a slow failure of its own.
  bool takes_orders(const Census::Layer& layer) const;

  // Erases the records of layers that are not in use.
  Task<> drop(std::vector<const Census::Layer*> layers);

  // The caller has shown that the segments are settled and that no map names them.
  Task<> erase(std::vector<pool::StoredSegment> segments);

  uint64_t cleaned_bytes() const { return cleaned_bytes_; }

 private:
  struct Errand {
    std::optional<Result<pb::Cleaned>> result;
    Condition done;
    bool is_late = false;
  };

  Task<pb::Cleaned> send_to_owner(std::string owner, pb::Cleaning order);
  Task<> run_errand(std::string owner, pb::Cleaning order, std::shared_ptr<Errand> errand);
  Task<> erase_emptied(const pb::Cleaned& cleaned);
  Task<meta::Versioned<pb::Layer>> take_term(LayerId id);
  Task<pb::Cleaned> carry_out_here(pb::Cleaning order, Revision& committed);

  Tools tools_;
  rpc::Network& network_;
  std::function<bool(LayerId)> is_of_image_;
  Herald herald_;
  uint64_t cleaned_bytes_ = 0;
  Duration usual_{};  // about the longest that owners have taken of late
  std::multiset<std::string> late_owners_;
  std::map<LayerId, Time> resting_until_;
  TaskGroup orders_;
};

}  // namespace millpond::cleaner
