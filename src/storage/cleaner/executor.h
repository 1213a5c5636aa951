// Everything that a manager's cleaner changes: layers' records, and which segments exist.
#pragma once

#include "runtime/io/remote.h"
#include "runtime/io/task_group.h"
#include "runtime/io/usual_time.h"
#include "storage/cleaner/change_notifier.h"
#include "storage/cleaner/layer_writer.h"

namespace millpond::cleaner {

class Executor {
 public:
  struct Options {
    std::function<bool(LayerId)> is_of_image;
    // The addresses of the hosts that are serving, and may be given any key.
    std::function<std::vector<std::string>()> trusted_hosts;
  };

  Executor(Tools tools, rpc::Network& network, Remote<LayerWriter> writer, Options options)
      : tools_(tools),
        network_(network),
        writer_(std::move(writer)),
        options_(std::move(options)),
        change_notifier_(network),
        orders_(network.env()) {}

  ChangeNotifier& change_notifier() { return change_notifier_; }

  // Has the owner of `layer` carry out `order`, or does so here if it has none, and then deletes
  // the victims. Fills in which layer the order is for. An owner that is far later than is usual is
  // left to finish by itself, and this throws kBusy.
  Task<pb::Cleaned> carry_out(const Census::Layer& layer, pb::Cleaning order);

  // `job.host` is the owner of the disk, if it has one.
  Task<LayerWriter::Filled> fill(LayerWriter::Filling job);

  // Not while its owner is late with an order, nor soon after a slow failure of its own.
  bool takes_orders(const Census::Layer& layer) const;

  // Erases the records of layers that are not in use.
  Task<> drop(std::vector<const Census::Layer*> layers);

  // The caller has shown that the segments are final and that no map names them.
  Task<> erase(std::vector<pool::StoredSegment> segments);

  uint64_t cleaned_bytes() const { return cleaned_bytes_; }

 private:
  struct PendingOrder {
    std::optional<Result<pb::Cleaned>> result;
    Condition done;
    bool is_late = false;
  };

  Task<pb::Cleaned> send_to_owner(std::string owner, pb::Cleaning order);
  Task<> run_pending_order(std::string owner, pb::Cleaning order,
                           std::shared_ptr<PendingOrder> pending_order);
  Task<> erase_emptied(const pb::Cleaned& cleaned);
  std::string host_for_keys(const std::string& owner) const;

  Tools tools_;
  rpc::Network& network_;
  Remote<LayerWriter> writer_;
  Options options_;
  ChangeNotifier change_notifier_;
  uint64_t cleaned_bytes_ = 0;
  UsualTime usual_{500ms};  // about the longest that owners have taken of late
  std::multiset<std::string> late_owners_;
  std::map<LayerId, Time> resting_until_;
  TaskGroup orders_;
};

}  // namespace millpond::cleaner
