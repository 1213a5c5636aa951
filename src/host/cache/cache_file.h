// Images' blocks in a file or device of the host's own, which outlasts a restart. For the host's
// thread.
//
// It is never trusted and never needed. Each block that it gives has been checked against its seal.
// So a write that was torn, lost or late costs only a read from a node.
#pragma once

#include <absl/container/btree_map.h>

#include <functional>
#include <map>
#include <set>

#include "host/cache/chunk.h"
#include "runtime/io/backoff.h"
#include "storage/pool/client.h"

namespace millpond::cache {

class CacheFile : public pool::LocalCopies {
 public:
  // Uses at most `size` bytes. Throws kInvalid if the file holds something else.
  static Task<std::unique_ptr<CacheFile>> open(Env& env, std::string path, uint64_t size);

  // Condemns the chunks that fail `holds`, which are not read again. Call it before any read.
  void keep_only(absl::FunctionRef<bool(const ChunkHeader&)> holds);
  bool has_condemned() const { return !condemned_.empty(); }
  // Takes one such chunk's bytes off the device.
  Task<> erase_condemned();

  // How many of these blocks, from the first, it holds or else lacks.
  struct Stretch {
    bool held = false;
    uint32_t count = 0;
  };
  Stretch stretch(pool::Address address, uint32_t count) const;

  // For guests. While the device is slow, it holds nothing.
  bool holds(pool::Address address) const override;
  Task<pool::SealedRun> read(pool::Address address, uint32_t count) override;
  // As read, however long it takes.
  Task<pool::SealedRun> read_patiently(pool::Address address, uint32_t count);

  bool has_room() const { return !free_.empty(); }
  // Condemns a chunk that `may_go`, if there is one.
  bool give_up_one(absl::FunctionRef<bool(const ChunkHeader&)> may_go);
  // It must have room. Throws what the device does.
  Task<> store(Chunk chunk);
  // So that a loss of power does not undo the work so far.
  Task<> sync();
  bool is_unsynced() const { return unsynced_; }

  // Both change only what it has in memory.
  void favour(pool::Address address);
  void favour_none_of(uint64_t image);

  bool has_any_of(uint64_t image) const { return chunks_by_image_.contains(image); }
  uint64_t held_bytes() const { return held_bytes_; }
  uint64_t capacity_bytes() const { return chunk_count_ * kChunkBytes; }
  // It rises whenever a chunk is damaged, cannot be read, or goes with its image.
  uint64_t losses() const { return losses_; }

 private:
  using Key = std::pair<pool::SegmentId, uint32_t>;  // the slot after a run
  struct Place {
    uint32_t chunk;
    uint16_t at;  // in blocks
    uint16_t run;
  };
  struct Stored {
    ChunkHeader header;
    uint64_t serial = 0;
  };
  using Index = absl::btree_map<Key, Place>;

  CacheFile(Env& env, std::unique_ptr<File> file, uint64_t size);

  Task<> claim(const std::string& path);
  Task<> load_zone(uint32_t zone);
  Task<> condemn_beyond_size();
  Index::const_iterator next_run(pool::Address address) const;
  const ChunkHeader::Run& run_of(const Place& place) const;
  void add(uint32_t chunk, ChunkHeader header);
  void condemn(uint32_t chunk);

  Env& env_;
  std::unique_ptr<File> file_;
  uint32_t chunk_count_;
  absl::btree_map<uint32_t, Stored> chunks_;
  std::set<uint32_t> free_;
  std::set<uint32_t> condemned_;  // also those that are being written
  std::map<uint64_t, uint32_t> chunks_by_image_;
  Index index_;  // its runs never overlap
  bool unsynced_ = false;
  uint32_t hand_ = 0;
  uint64_t serials_ = 0;
  uint64_t held_bytes_ = 0;
  uint64_t losses_ = 0;
  Penalty slowness_{20ms, 10s};
};

}  // namespace millpond::cache
