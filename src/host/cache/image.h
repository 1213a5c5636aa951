// What a host knows of one snapshot that is an image, or that a disk here was cloned from.
#pragma once

#include <deque>
#include <map>

#include "host/cache/allowance.h"
#include "host/cache/boot_set.h"
#include "host/cache/swarm.h"
#include "protocol/images/images.h"
#include "runtime/io/backoff.h"
#include "runtime/io/sync.h"
#include "storage/map/chain.h"

namespace millpond::cache {

// One walk through the ranges of a boot set, which may jump and which goes on as the set grows.
class Pass {
 public:
  bool is_through(const Trail& set) const { return visited_ == set.ranges().size(); }
  // The next range that has not been visited. It must not be through.
  size_t next(const Trail& set) {
    done_.resize(set.ranges().size());
    while (cursor_ >= done_.size() || done_[cursor_]) {
      cursor_ = cursor_ >= done_.size() ? 0 : cursor_ + 1;
    }
    return cursor_;
  }
  void visit(const Trail& set, size_t range) {
    done_[range] = true;
    ++visited_;
    blocks_ += set.ranges()[range].count;
  }
  // The range's blocks could not be had after all.
  void take_back(const Trail& set, size_t range) {
    done_[range] = false;
    --visited_;
    blocks_ -= set.ranges()[range].count;
  }
  void jump_to(size_t range) { cursor_ = range; }

  uint64_t blocks() const { return blocks_; }

 private:
  std::vector<bool> done_;
  size_t cursor_ = 0;
  size_t visited_ = 0;
  uint64_t blocks_ = 0;
};

struct Image {
  bool is_image() const { return record.id() != 0; }
  const Trail& wanted() const { return boot_set.members(); }

  // What has been fetched may no longer be all that is wanted, or be where it was.
  void start_over() {
    ++starts;
    loading = {};
    storing = {};
  }

  LayerId layer = 0;
  pb::Image record;  // empty unless it is an image

  BootSet boot_set;
  std::map<uint64_t, uint32_t> parts_counted;  // by boot
  bool whole = false;                          // no boot is known, and the set is all of the image
  std::optional<map::Chain> chain;
  std::unique_ptr<Semaphore> loading_chain = std::make_unique<Semaphore>();

  int clones = 0;  // attached here
  int recorders = 0;
  std::optional<Time> used_at;  // when a clone last left, or an operator asked for it
  Time urged_at = Time::min();
  Time urged_until = Time::min();   // an operator is waiting
  std::shared_ptr<Swarm> swarm;     // for that long
  Time lively_until = Time::min();  // its record may change at any moment, and a clone here cares

  uint64_t booted_blocks = 0;  // read by the clone here that is furthest in its boot
  bool overtaken = false;      // since the last step, a clone has missed a block of the set
  std::deque<map::BlockRange> orphans;  // read at boot, and not in the set

  Allowance allowance{{.for_a_use = 112, .for_a_miss = 200}};  // for the set
  Allowance following{{.for_a_use = 112, .for_a_miss = 200}};  // for Followers
  Allowance guesses{{.for_a_use = 120, .for_a_miss = 50}};     // for read ahead

  uint64_t starts = 0;
  Pass loading;                     // into memory
  Pass storing;                     // into the file
  Time yields_until = Time::min();  // the step under way keeps to the host's stride
  bool file_is_full = false;
  bool lacks_key = false;  // at the last try: the host has not been given it
  Penalty failures{100ms, 30s};
  std::string failure;  // of the last try
};

}  // namespace millpond::cache
