// Tells hosts that frozen layers under their disks have changed, before the segments of the older
// versions are deleted. A host that found out only by missing a segment would need the metadata
// store just then, and its guest would wait for that.
//
// So those segments stay while a host does not answer, unless the pool needs the room. It reads
// right in either case.
//
// Those are the owners, and the hosts that have readers of snapshots and are not known to be dead.
// All others are told too, for readers that are not recorded yet.
//
// A flattening moves layers from a source on to a copy. Hosts that have not heard of it still read
// the source, though no census shows that. So the source and its ancestors are left as they are
// while the flattening's record names it, which is until those hosts have heard.
#pragma once

#include <functional>
#include <set>

#include "protocol/meta/flattening.pb.h"
#include "storage/cleaner/census.h"

namespace millpond::cleaner {

class ChangeNotifier {
 public:
  explicit ChangeNotifier(rpc::Network& network) : network_(network) {}

  std::function<bool(const std::string& host)> is_dead = [](const std::string&) { return false; };

  // To be told of every change to the census.
  void note(const LayerSet& touched) { untold_.insert(touched.begin(), touched.end()); }
  // Announces whatever has changed since the last round. `census` must outlive the round. It was
  // read from `began` on, and `flattenings` after it.
  Task<> begin_round(const Census& census, Time began, std::vector<pb::Flattening> flattenings,
                     const std::function<bool(LayerId)>& is_mine);
  // Announces one change that was made during the round. Throws kUnavailable if the layer is then
  // spared. A later scan finds what the change has emptied.
  Task<> announce(LayerId layer, Revision revision);

  // Whether nothing of this layer should be deleted in this round.
  bool spares(LayerId layer) const {
    return spares_shape(layer) || (!is_room_needed_ && unheard_.contains(layer));
  }
  // Whether it must not be dropped, merged or thinned either.
  bool spares_shape(LayerId layer) const { return !is_room_needed_ && left_.contains(layer); }
  // Whether each host that is not dead has heard of what had been moved on to `copy` by then.
  bool has_announced_moves(LayerId copy, Time by) const {
    return moves_heard_.contains(copy) && moves_heard_.at(copy) >= by;
  }
  void set_room_needed(bool is_needed) { is_room_needed_ = is_needed; }

 private:
  using ByHost = std::map<std::string, pb::LayersChanged>;

  std::pair<ByHost, pb::LayersChanged> news_of(const LayerSet& layers) const;
  Task<> announce_moves(Time began, LayerSet copies);
  void add_readers(ByHost& awaited, const pb::LayersChanged& all) const;
  Task<> tell_all(ByHost awaited, pb::LayersChanged everyone);
  Task<> tell(std::string host, pb::LayersChanged news);

  rpc::Network& network_;
  const Census* census_ = nullptr;
  LayerSet untold_;
  Revision announced_ = 0;             // every owner has heard of the changes up to here
  std::set<std::string> silent_;       // in this round
  std::set<std::string> were_silent_;  // in the last
  LayerSet unheard_;                   // whose changes the silent have missed
  LayerSet left_;  // sources that layers have been moved from, and their ancestors
  std::map<LayerId, Time> moves_heard_;  // by copy
  bool is_room_needed_ = false;
};

}  // namespace millpond::cleaner
