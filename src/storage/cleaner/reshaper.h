// The cleaning that follows from the shape of the tree of layers: it moves no data, and turns what
// nobody can read any more into garbage for the rest of the cleaner to find.
//
// A removed image has no reader, but a reset can give it a child while its record has `whole_size`.
// So nothing that it reads is freed or merged away on the word of a census that shows that mark.
// The mark is cleared once there is something to free, and a later census decides afresh.
#pragma once

#include "runtime/io/usual_time.h"
#include "storage/cleaner/executor.h"

namespace millpond::cleaner {

class Reshaper {
 public:
  Reshaper(Tools tools, Executor& executor, std::function<bool(LayerId)> is_mine)
      : tools_(tools), executor_(executor), is_mine_(std::move(is_mine)) {}

  // To be told of every change to the census.
  void note(const LayerSet& touched) { nameless_.insert(touched.begin(), touched.end()); }
  // Drops the layers that are not in use, merges unnamed ones into their only child, and takes from
  // those with several children what all of them hide. Starts nothing after `deadline`. Returns
  // whether it changed anything.
  Task<bool> reshape(const Census& census, Time deadline);

 private:
  // How far the search for a layer's unread blocks has got.
  struct Search {
    uint64_t next_block = 0;
    uint64_t family = 0;  // a digest of its descendants when this pass began
    Duration spent{};     // on this pass
    Time not_before{};
  };
  struct Pass {
    const Census& census;
    Time deadline;
    bool changed = false;
  };

  Task<> merge_line(Pass& pass, LayerId oldest);
  Task<> clear_marks(std::vector<const Census::Layer*> images) const;
  Task<> search(Pass& pass, const Census::Layer& layer);

  UsualTime searching_;  // for one step
  Tools tools_;
  Executor& executor_;
  std::function<bool(LayerId)> is_mine_;
  LayerSet nameless_;  // all that are unnamed or not in use, and some that may be
  std::map<LayerId, Search> searches_;
};

}  // namespace millpond::cleaner
