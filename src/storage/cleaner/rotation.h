// Which layers' segments a manager holds in memory, once they do not all fit.
//
// Those of images always are. Its own other layers take turns: first those that somebody wants,
// then those that are most garbage, and in a part of the room those that have waited longest.
// Nothing here can make a segment look dead: a closed layer is only left alone.
#pragma once

#include "storage/cleaner/accounts.h"

namespace millpond::cleaner {

class Rotation {
 public:
  Rotation(Env& env, SegmentInventory& segment_inventory, Accounts& accounts,
           const ImageLayout& images, uint64_t most_open)
      : env_(env),
        segment_inventory_(segment_inventory),
        accounts_(accounts),
        images_(images),
        most_open_(most_open) {}

  // After a round. With `wants_all`, there is work that totals do not show. Returns whether the
  // next round has new layers to look at.
  bool turn(const Census& census, bool wants_all);

 private:
  // How one of this manager's layers was when it was last closed.
  struct Visit {
    Revision revision = 0;
    uint64_t segments = 0;
    uint64_t most_garbage = 0;
    bool was_pressing = false;
    bool was_untidy = false;
    Time time = Time::min();
    Duration rest{};  // doubles while visits move nothing
  };
  struct Waiting {
    std::vector<LayerId> names;
    uint64_t segments = 0;
    double garbage_share = 0;
    Time since = Time::min();
  };

  uint64_t open_images(const Census& census);
  bool is_due(const Census::Layer& layer, uint64_t segments, bool wants_all) const;
  std::vector<Waiting> choose(const Census& census, bool wants_all);
  void close_down_to(const Census& census, uint64_t most);
  void note_visit(const Census::Layer& layer, const Account& account);

  Env& env_;
  SegmentInventory& segment_inventory_;
  Accounts& accounts_;
  const ImageLayout& images_;
  const uint64_t most_open_;
  absl::flat_hash_map<LayerId, Visit> visits_;
  uint64_t turns_ = 0;
  Time next_turn_ = Time::min();
  bool has_waiting_ = false;
};

}  // namespace millpond::cleaner
