// Keeps one node's copy of the history as late as this manager needs it.
//
// Every manager does so by itself. They all have the same changes from etcd, and the node writes
// each once, so they need no leader and no agreement.
#pragma once

#include <functional>

#include "manager/history/feed.h"
#include "runtime/io/task_group.h"
#include "runtime/rpc/network.h"

namespace millpond::manager {

class Holder {
 public:
  // What the holders of one leap's history share.
  struct Source {
    rpc::Network& network;
    meta::Client etcd;
    uint32_t leap;
    Feed feed;
    std::function<void()> on_change;                // of any holder
    std::function<Task<>(pb::Sight)> on_conflict;   // etcd may not continue what a node has
    std::function<void(std::string_view)> on_fork;  // it certainly does not
    std::function<bool()> may_fill;
    bool has_found_copy = false;  // that etcd continues
    Revision wanted = 0;
    Condition wanted_more{};
  };

  Holder(Source& source, pb::Node node);

  const pb::Node& node() const { return node_; }
  // Through which the node has the history on its drive. Zero while that is not known.
  Revision revision() const { return revision_; }
  // Whether it has caught up since it last failed, or lost its copy.
  bool is_current() const { return is_current_; }
  // It has failed a call, and not caught up since.
  bool is_failing() const { return is_failing_; }
  // It has not, or has answered again.
  bool is_worth_awaiting() const { return answers_; }
  // It answers, but is not filled until more nodes have been heard.
  bool is_held_back() const { return is_held_back_; }
  // Its copy is one that a forced recovery has passed over.
  bool is_spared() const { return is_spared_; }
  // Its pool has room for the changes of the present records, but not for more records.
  bool is_cramped() const { return is_cramped_; }
  // The last error since it was current, the node's or etcd's.
  const std::string& trouble() const { return trouble_; }

 private:
  template <class Request>
  Task<pb::HistoryState> call(rpc::Method<Request, pb::HistoryState> method, Request request);
  void note_failure(bool is_lasting);
  Task<> run();
  Task<> bring_up_to_date();
  Task<> require_continued(pb::Sight sight);
  Task<> require_not_passed_over(pb::Sight sight);
  Task<> follow(pb::Sight from);
  Task<> fill();
  Task<> send_page(pb::HistoryFill& fill, pb::HistoryPage page, bool more);

  Source& source_;
  Env& env_;
  pb::Node node_;
  Revision revision_ = 0;
  Revision late_write_ = 0;  // that an append was to bring which has timed out
  Revision filled_at_ = 0;   // by this manager
  bool is_cramped_ = false;
  bool is_current_ = false;
  bool is_failing_ = false;
  bool answers_ = true;
  bool is_held_back_ = false;
  bool is_spared_ = false;
  std::string trouble_;
  TaskGroup task_;
};

}  // namespace millpond::manager
