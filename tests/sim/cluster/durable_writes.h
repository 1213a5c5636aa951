// Which racks have ever had each write on durable storage, judged from their drives' bytes alone.
// It knows no format of the log or the pool: a write is known by its stamp, or by its pieces' MACs.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <map>

#include "protocol/packing/key.h"
#include "runtime/base/ids.h"
#include "sim/checker/stamp.h"

namespace millpond::sim {

class DurableWrites {
 public:
  using KeyOf = std::function<packing::Key(DiskId, uint32_t tenant)>;

  explicit DurableWrites(KeyOf key_of) : key_of_(std::move(key_of)) {}

  void note_disk(DiskId disk) {
    if (!disks_.contains(disk)) disks_[disk] = {key_of_(disk, 0), key_of_(disk, 1)};
  }
  void note_durable(size_t rack, ByteSpan block);

  // How many racks have had some part of the write of these sectors.
  int copies_of(Stamp stamp, uint64_t first, uint32_t count);

 private:
  using Holders = uint64_t;  // a bit for each rack

  void note_pieces(size_t rack, ByteSpan block);
  Holders holders_of(const packing::Key& key, uint64_t offset, const Bytes& data) const;

  KeyOf key_of_;
  std::map<DiskId, std::array<packing::Key, 2>> disks_;  // by tenant
  std::vector<packing::KeyName> writers_;  // those with durable pieces, the latest last
  std::vector<Holders> by_stamp_;
  absl::flat_hash_map<uint64_t, Holders> by_mac_;
};

}  // namespace millpond::sim
