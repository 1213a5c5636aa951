// The file or block device under a log, and its superblock. Belongs to the log's thread.
#pragma once

#include <functional>
#include <memory>
#include <set>
#include <string>

#include "node/drive/watched_file.h"
#include "node/log/format.h"
#include "runtime/base/checksum.h"
#include "runtime/base/ids.h"
#include "runtime/io/env.h"
#include "runtime/io/sync.h"

namespace millpond::logstore {

class Device {
 public:
  // Formats it if it is blank. Throws kInvalid if it is too small, or holds anything other than
  // the log of `node`. With `replaces`, a blank one follows another that the node has had.
  static Task<Device> open(Env& env, std::string path, uint64_t size_if_new, NodeId node,
                           bool replaces = false);
  // Whether open() would format it.
  static Task<bool> is_blank(Env& env, std::string path, uint64_t size_if_new);
  // The node whose log it holds, or zero.
  static Task<NodeId> owner(Env& env, std::string path, uint64_t size_if_new);
  // A log with no record is kUnused until it is found to lack none, as when a new node registers.
  // One that replaces another is kUsed.
  enum class Use : uint8_t { kUnused, kEmpty, kUsed };
  // Writes nothing.
  static Task<Use> use_of(Env& env, std::string path, uint64_t size_if_new);

  const Layout& layout() const { return layout_; }
  // Tells this log from others that its node has had. Never zero.
  uint32_t id() const { return checksum(bytes_of(layout_.secret)) | 1; }
  drive::WatchedFile& drive() const { return *file_; }
  uint64_t written_bytes() const { return written_bytes_; }

  // The chunks up to this generation may have blocks of a pool that another has replaced.
  Generation kept_through() const;
  // Durable on return.
  Task<> keep_through(Generation generation);
  // Durable on return. Unless the last start was beside the pool with this salt, keeps every chunk.
  Task<> pair_with(uint64_t pool_salt);
  // Stands for the newest, until recovery has found that.
  static constexpr Generation kEveryGeneration = UINT64_MAX;

  // Mends the copies of the superblock that are bad, and returns how many were.
  Task<uint64_t> audit();

  // For positions from kOverflowAt on.
  using OverflowReader = std::function<Task<Bytes>(uint64_t position, uint64_t size)>;
  void read_overflow_through(OverflowReader reader) { read_overflow_ = std::move(reader); }

  // Reads the blocks that cover the range. Tries a few times before it throws.
  Task<Window> read(uint64_t start, uint64_t end);
  // As read, with zeros for the blocks that cannot be read, whose positions it adds to `bad`.
  // Throws kIo if those are too many for a drive that works.
  Task<Window> salvage(uint64_t start, uint64_t end, std::set<uint64_t>& bad);
  // The table that ends a chunk, unless it is unreadable or of another generation.
  Task<std::optional<std::vector<Listing>>> read_summary(ChunkId chunk, Generation generation);

  // An uninitialised window, to fill and write.
  Window allocate(uint64_t start, uint64_t end) const {
    return {layout_, start, file_->write_buffer(end - start)};
  }
  // Durable on return.
  Task<> write(const Window& window);
  // The next write first raises the format's version, to keep out programs that would misread them.
  void expect_pieces() { expects_pieces_ = true; }
  // Fills a chunk that was never used, so that appends find its space allocated, and stamps both
  // its ends with generation 0.
  Task<> prepare(ChunkId chunk);

 private:
  Device(std::unique_ptr<drive::WatchedFile> file, Layout layout, Bytes superblock)
      : file_(std::move(file)), layout_(layout), superblock_(std::move(superblock)) {}

  Task<> store_superblock(Bytes block);
  Task<> raise_version_and_write(Window window);

  std::unique_ptr<drive::WatchedFile> file_;
  Layout layout_;
  Bytes superblock_;
  OverflowReader read_overflow_;
  std::unique_ptr<Semaphore> superblock_at_rest_ = std::make_unique<Semaphore>();
  bool expects_pieces_ = false;
  bool takes_pieces_ = false;
  uint64_t written_bytes_ = 0;
};

}  // namespace millpond::logstore
