// The store's latest changes, as they are sent to nodes. They have no gap, and continue the state
// that the feed began with.
#pragma once

#include <deque>

#include "protocol/meta/history.pb.h"
#include "protocol/meta/lineage.h"
#include "runtime/io/sync.h"

namespace millpond::manager {

class Feed {
 public:
  // It takes the changes from `watched`, and holds them against `etcd` itself.
  Feed(meta::Client etcd, meta::Store& watched, pb::Sight from) : etcd_(etcd), watched_(watched) {
    begin(std::move(from));
  }

  // Whether it has, or will come to, what follows `revision`.
  bool covers(Revision revision) const { return revision >= steps_.front().revision; }
  // Some of that, of which there must be some. Throws kStale if it cannot be had without a gap.
  Task<pb::HistoryAppend> after(Revision revision);
  // Begins again at the store's present state.
  Task<> skip_ahead();
  // That state. Throws kUnavailable unless it continues the feed.
  Task<pb::Sight> present() const;

 private:
  struct Step {
    Revision revision = 0;
    std::shared_ptr<const pb::Sight> sight;  // as of the lineage's last change
    std::string change{};                    // empty where the feed began
  };

  static pb::Sight sight_after(const Step& step);
  void begin(pb::Sight from);
  Task<> fetch();
  Task<> confirm(pb::Sight sight);
  void add(const pb::Change& change);

  meta::Client etcd_;
  meta::Store& watched_;
  std::deque<Step> steps_;  // the first is only there to be followed
  size_t bytes_ = 0;
  std::optional<uint64_t> session_;
  Semaphore fetching_;
};

}  // namespace millpond::manager
