// Tells the bucket which of the disks that this cluster has backed up it no longer has, so that a
// site's restore leaves them out. It compares the two each time, and remembers nothing of either.
#pragma once

#include "tools/offsite/access.h"
#include "tools/offsite/shared_look.h"

namespace millpond::offsite {

class RemovalNotes {
 public:
  RemovalNotes(manager::Context& context, std::optional<bucket::Options> options)
      : context_(context), options_(std::move(options)) {}

  // Returns once the bucket knows of every removal, and every return, from before `asked`.
  Task<> cover(Time asked) {
    return look_.since(asked, [this] { return compare(false); });
  }
  // Does that by itself while `leads()`. It also looks after backups, for notes that were lost.
  Task<> keep_up(std::function<bool()> leads);

 private:
  Task<> compare(bool after_backups);

  manager::Context& context_;
  const std::optional<bucket::Options> options_;
  BucketClient bucket_{context_.env()};
  SharedLook look_{context_.env()};
  meta::Bookmark compared_at_;
};

}  // namespace millpond::offsite
