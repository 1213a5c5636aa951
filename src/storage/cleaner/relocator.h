// Chooses the segments that must be rewritten though that frees nothing: to split a group, to give
// an image its copies, to convert plain blocks, or to recompress cold ones.
#pragma once

#include "storage/cleaner/accounts.h"
#include "storage/cleaner/ages.h"
#include "storage/cleaner/surplus.h"

namespace millpond::cleaner {

class Relocator {
 public:
  struct Round {
    const Census& census;
    Space space;
    bool is_behind = false;  // in making room for guests
    std::function<bool(const Census::Layer&)> may_order;
  };

  Relocator(Tools tools, Accounts& accounts, ImageLayout& images, Duration cold_after)
      : tools_(tools), accounts_(accounts), images_(images), ages_(cold_after) {}

  // To be told of every change to the census.
  void note(const Census& census, const LayerSet& touched) { ages_.note(census, touched); }

  void set_surplus(Surplus surplus) { surplus_ = std::move(surplus); }
  void set_converting(bool converts) { converts_ = converts; }
  bool is_converting() const { return converts_; }
  bool is_urgent() const { return surplus_.is_urgent; }
  // Work that no change of a record announces.
  bool has_work() const {
    return converts_ || !surplus_.bytes.empty() || !images_.due(surplus_.for_images).empty();
  }
  bool has_cold() const { return !cooling_.empty(); }

  // It comes last, and leaves alone the layers that have other work.
  Task<> add_work(const Round& round, std::vector<Holding>& work);
  void note_survivor(LayerId layer, GroupId group) {
    if (images_.is_misplaced(layer, group)) images_.put_off();
  }

 private:
  // A layer that may have segments to recompress.
  struct Cooling {
    size_t left = SIZE_MAX;
    int tries = 0;  // that have failed since that last fell
    Time tried_at = kNever;
  };

  Task<> add_surplus(const Round& round, std::vector<Holding>& work);
  bool add_misplaced(const Round& round, std::vector<Holding>& work);
  void add_excess(const Round& round, ImageLayout::Excess& excess, uint64_t left,
                  std::vector<Holding>& work);
  void add_unconverted(const Round& round, bool images_may_move, std::vector<Holding>& work);
  void follow_ages(const Census& census);
  bool may_recompress(const Round& round) const;
  void add_cold(const Round& round, std::vector<Holding>& work);

  Tools tools_;
  Accounts& accounts_;
  ImageLayout& images_;
  Surplus surplus_;
  bool converts_ = false;
  Time next_busy_conversion_{};
  Ages ages_;
  std::map<LayerId, Cooling> cooling_;
  LayerSet put_off_;  // until more has gone cold, since their orders fail
};

}  // namespace millpond::cleaner
