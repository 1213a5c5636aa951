// A disk's own boot set: those ranges of its boot list that have blocks which are not its image's.
// It follows the guest's place in the list, and says what to fetch next. It belongs to no thread.
#pragma once

#include <absl/container/btree_set.h>

#include <optional>
#include <span>
#include <vector>

#include "host/cache/boot_set.h"
#include "storage/map/boot_list.h"

namespace millpond::cache {

class OwnSet {
 public:
  OwnSet() = default;
  // `own` has the number of such blocks in each range of `list`.
  OwnSet(Trail list, std::span<const uint32_t> own);

  bool has_list() const { return list_.blocks() > 0; }

  void note_read(map::BlockRange range);
  // After note_read, if memory lacks the range. False if the list does not have it.
  bool note_miss(map::BlockRange range);

  // How many own blocks lie between the guest and the next range to fetch, if there is one. After
  // the end of the list comes what the guest has skipped.
  std::optional<uint64_t> lead() const;
  // The next ranges, with about that many own blocks. It gives them again only after a miss,
  // and only until it has given twice the set.
  std::vector<map::BlockRange> take(uint64_t blocks);

 private:
  uint32_t next() const;
  uint32_t own_at(uint32_t place) const { return before_[place + 1] - before_[place]; }

  Trail list_;
  std::vector<uint32_t> before_;  // own blocks before each range, and then in all
  absl::btree_set<uint32_t> unfetched_;
  uint32_t place_ = 0;
  uint64_t taken_ = 0;  // own blocks
};

// The list that follows a boot: what that read, and then what only earlier ones did, for a time.
map::BootList next_boot_list(const Trail& boot, const map::BootList& earlier);

}  // namespace millpond::cache
