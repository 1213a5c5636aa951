// What the cache needs to hear of one attached disk: whose clone it is, and what it reads at boot.
// For the host's thread.
//
// A boot begins with the disk's first read on this host, or with a read of its first block. It ends
// when the disk has been quiet for a minute, or has read for too long or too much.
#pragma once

#include <memory>

#include "storage/map/extent.h"
#include "storage/pool/extent_cache.h"

namespace millpond::cache {

class Boot;
struct Image;
struct Library;

class Clone {
 public:
  // `origin` is the layer of the snapshot that it was cloned from, or zero.
  Clone(Library& library, LayerId origin);
  Clone(const Clone&) = delete;
  ~Clone();

  void note_read(map::BlockRange range);
  // After note_read, if memory lacks the range. Says how its blocks should be cached.
  pool::Favour note_miss(map::BlockRange range);
  bool is_booting() const { return boot_ != nullptr; }

 private:
  void begin_boot();
  void wake_warmer();
  void note_orphan(map::BlockRange range);

  Library& library_;
  std::shared_ptr<Image> image_;
  std::shared_ptr<Boot> boot_;
  bool has_read_ = false;
};

}  // namespace millpond::cache
