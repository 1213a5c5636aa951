// What is behind one path of a simulated machine: a sparse file in memory, which keeps only the
// promises of File. Every write takes effect at one instant between its call and its return.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <array>
#include <map>
#include <memory>
#include <vector>

#include "runtime/io/env.h"
#include "sim/world/random.h"

namespace millpond::sim {

class World;

// One device under several files. Its reads and writes take their turns in one queue.
struct Medium {
  uint64_t speed = 0;  // bytes a second
  Duration per_request{};
  Duration busy_until{};
};

class Drive {
 public:
  // The durable contents. A block that is absent takes no space; an empty one holds zeros.
  struct Image {
    uint64_t size = 0;  // zero if there is no file
    absl::btree_map<uint64_t, Bytes> blocks;
    absl::btree_set<uint64_t> unwritten{};  // absent ones that take space all the same
  };

  struct Counts {
    uint64_t reads = 0;
    uint64_t writes = 0;
    uint64_t syncs = 0;
    uint64_t bytes_read = 0;
    uint64_t bytes_written = 0;
  };

  explicit Drive(World& world) : world_(world) {}

  Task<std::unique_ptr<File>> open(uint64_t size_if_new);
  // It works until close().
  Task<std::unique_ptr<File>> open_to_read();
  bool is_open() const { return holder_ != nullptr; }
  // Ends the open File's use of the drive. Each write in flight happens now, or never.
  void close();
  // Each unsynced sector keeps any of its versions, or turns to garbage.
  void lose_unsynced();

  // An old copy, as a backup would take it; restore() and wipe() need the file to be closed.
  Image save() const;
  void restore(Image image);
  // The same while it is open, as `dd conv=notrunc` would. What the copy lacks becomes zeros.
  void overwrite(const Image& image);
  void wipe() { restore({}); }

  // The present contents, at once and at any alignment.
  Bytes peek(uint64_t offset, size_t size) const;
  void flip_bit(uint64_t offset, int bit = 0);
  // A byte of a block that holds data, if there is such a block.
  std::optional<uint64_t> pick_byte();
  // Flips one bit of such a byte, and returns its offset.
  std::optional<uint64_t> rot();

  const Counts& counts() const { return counts_; }
  uint64_t allocated_bytes() const {
    return (durable_.blocks.size() + durable_.unwritten.size()) * kBlockBytes;
  }

  Latency read_latency{50us, 200us};
  static constexpr Latency kUsualWriteLatency{100us, 600us};
  Latency write_latency = kUsualWriteLatency;
  // Writes from this offset on that are durable by themselves keep the usual latency.
  uint64_t prompt_from = UINT64_MAX;
  // In bytes a second, or zero for any. Writes queue for it, and reads do not.
  uint64_t write_speed = 0;
  std::shared_ptr<Medium> medium;  // a further limit, if there is one
  double read_error_rate = 0;
  uint64_t bad_byte = UINT64_MAX;        // every read that covers it fails
  uint64_t misread_byte = UINT64_MAX;    // the next read that covers it gives it wrong
  absl::btree_set<uint64_t> bad_blocks;  // by number; each cannot be read until it is written
  // Covers syncs too. A failed write may have happened in part, and a failed sync loses data.
  double write_error_rate = 0;
  // The file system is full: a write to a block that takes no space yet fails.
  bool full = false;
  // While it is full, so does a write to any other block.
  bool copies_on_write = false;
  // It is also full once the file takes this much.
  uint64_t most_bytes = UINT64_MAX;
  // Called with each block of data that has become durable.
  std::function<void(ByteSpan)> on_durable;

 private:
  class Handle;

  struct Version {
    uint64_t write;
    Bytes data;
  };
  struct Write {
    uint64_t offset;
    Bytes bytes;
  };

  uint64_t spare_bytes() const {
    return full ? 0 : most_bytes - std::min(most_bytes, allocated_bytes());
  }
  bool takes_space(uint64_t index) const {
    return durable_.blocks.contains(index) || durable_.unwritten.contains(index);
  }
  Bytes block(uint64_t index) const;
  Duration time_on_medium(uint64_t bytes);
  Duration time_to_write(uint64_t bytes, Latency latency);
  void apply(const Write& write, bool is_durable = false);
  void settle(Bytes& durable, const Bytes& data) const;
  // `through` is a count of the writes that have been applied.
  void make_durable(uint64_t through);
  Result<> finish(const Write& write, File::Durability durability);
  void discard(uint64_t offset, uint64_t size);
  Bytes tear(const std::vector<Version>& versions, const Bytes& old, double garbage_rate);

  World& world_;
  Image durable_;
  absl::btree_map<uint64_t, std::vector<Version>> unsynced_;  // by block, oldest first
  std::map<uint64_t, Write> in_flight_;
  uint64_t issued_ = 0;
  uint64_t applied_ = 0;
  const Handle* holder_ = nullptr;
  uint64_t closings_ = 0;
  std::array<Bytes, 256> last_stored_;  // by their first byte
  Duration busy_until_{};
  Counts counts_;
};

}  // namespace millpond::sim
