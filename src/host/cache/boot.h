// One boot of a clone. If its image wants another boot on record, it reports what it reads as it
// goes, so that clones which are only seconds behind it gain. Private to src/host/cache.
#pragma once

#include "host/cache/follower.h"
#include "host/cache/library.h"
#include "host/cache/read_ahead.h"

namespace millpond::cache {

class Boot {
 public:
  Boot(Library& library, std::shared_ptr<Image> image);

  // Spawn it. It returns once the boot has ended and is reported.
  static Task<> watch(std::shared_ptr<Boot> boot);

  void note_read(map::BlockRange range);
  ReadAhead& read_ahead() { return read_ahead_; }
  Follower& follower() { return follower_; }
  void end();
  bool has_ended() const { return ended_; }

  // Whether the image has too few boots of its own, or one that is still being reported.
  static bool is_needed(const pb::Image& image, int64_t unix_seconds);
  // Whether the image's boot set rests on a whole boot, or the file has some of it. Until then
  // nothing says that clones which read in other orders will all read the same.
  static bool is_set_known(const Library& library, const Image& image);

 private:
  // Which of the image's boots this one should replace, or their number to be added after them.
  std::optional<int> vacancy_in(const pb::Image& image) const;
  bool may_be_a_scan(map::BlockRange range);
  bool is_crowded_out() const;
  bool has_news() const;
  Task<> report();
  void stop_recording();

  Library& library_;
  std::shared_ptr<Image> image_;
  const uint64_t id_;
  const Time began_;
  uint64_t blocks_read_ = 0;
  Time read_at_;  // roughly
  bool ended_ = false;
  Condition ending_;
  ReadAhead read_ahead_;
  Follower follower_;

  std::optional<Trail> trail_;  // only a few boots on a host have one
  map::BlockRange run_;         // the latest reads, while each began where the last ended
  uint32_t parts_ = 0;
  size_t reported_ranges_ = 0;
  Time reported_at_;
};

}  // namespace millpond::cache
