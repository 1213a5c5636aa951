#include "node/log/device.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <cstddef>

#include "node/drive/twins.h"
#include "runtime/base/checksum.h"
#include "runtime/base/probe.h"
#include "runtime/io/blank.h"

namespace millpond::logstore {
namespace {

constexpr uint64_t kMinChunkBytes = log::kMaxRecordBytes + 64 * kKiB;
static_assert(framed_bytes(1, log::kMaxDataBytes) + 2 * kBlockBytes <= kMinChunkBytes);
constexpr uint64_t kMaxChunkBytes = 32 * kMiB;
constexpr uint64_t kChunksWanted = 256;
constexpr uint64_t kMinLogBytes = 2 * kMiB;
constexpr uint64_t kMaxLogBytes = kOverflowAt;  // what Entry::sector can address
constexpr int kReadAttempts = 3;
constexpr size_t kMostBadBlocks = 16;

// Written first. No other format keeps its only mark here, so a torn one may be written over.
constexpr uint64_t kSpareAt = Layout::kFirstChunkAt - kBlockBytes;

struct Superblock {
  static constexpr std::array<char, 16> kMagic{"millpond log"};
  static constexpr uint32_t kVersion = 4;
  // A log has this one until its first record of pieces, so that an upgrade can be taken back.
  static constexpr uint32_t kVersionWithoutPieces = 3;

  std::array<char, 16> magic = kMagic;
  uint32_t version = kVersionWithoutPieces;
  uint32_t own_checksum = 0;  // of the whole block, with this field zero
  NodeId node = 0;
  Layout layout;
  uint8_t replaces = 0;
  std::array<uint8_t, 7> padding{};
  Generation kept_through = 0;
  uint64_t pool_salt = 0;
  std::array<uint8_t, kBlockBytes - 72> unused{};

  uint32_t expected_checksum() const {
    Superblock copy = *this;
    copy.own_checksum = 0;
    return checksum(bytes_of(copy));
  }
  bool intact() const { return magic == kMagic && own_checksum == expected_checksum(); }
};
static_assert(sizeof(Superblock) == kBlockBytes);

Bytes sealed_block(Superblock superblock) {
  superblock.own_checksum = superblock.expected_checksum();
  return drive::block_of(bytes_of(superblock));
}

Task<Bytes> read_patiently(File& file, uint64_t start, uint64_t size) {
  for (int attempts = 1;; ++attempts) {
    Result<Bytes> bytes = co_await attempt(file.read(start, size));
    if (bytes || attempts == kReadAttempts) co_return unwrap(std::move(bytes));
    probe("log.read_retried");
  }
}

Superblock superblock_in(const Bytes& front) {
  const auto first = load<Superblock>(front, 0);
  return first.intact() ? first : load<Superblock>(front, kSpareAt);
}

// If a part of it cannot be read, an intact copy of the superblock will do.
Task<Bytes> read_front(File& file) {
  Result<Bytes> front = co_await attempt(read_patiently(file, 0, kBlankBytes));
  for (const uint64_t at : {uint64_t{0}, kSpareAt}) {
    if (front) break;
    const Result<Bytes> block = co_await attempt(read_patiently(file, at, kBlockBytes));
    if (block && load<Superblock>(*block).intact()) front = block;
  }
  co_return unwrap(std::move(front));
}

Task<bool> may_format(File& file, Bytes front) {
  if (superblock_in(front).intact()) co_return false;
  const uint64_t end = round_down(file.size(), kBlockBytes);
  co_return is_blank(front, co_await read_patiently(file, end - kBlankBytes, kBlankBytes),
                     kSpareAt);
}

Superblock new_superblock(Env& env, uint64_t size, NodeId node) {
  const uint64_t room = std::min(size, kMaxLogBytes) - Layout::kFirstChunkAt;
  const uint64_t chunk_bytes =
      std::clamp(round_down(room / kChunksWanted, kBlockBytes), kMinChunkBytes, kMaxChunkBytes);
  Superblock superblock{.node = node,
                        .layout = {.secret = env.random(),
                                   .chunk_bytes = static_cast<uint32_t>(chunk_bytes),
                                   .chunks = static_cast<uint32_t>(room / chunk_bytes)}};
  return superblock;
}

void check_usable(const Superblock& superblock, const std::string& path, uint64_t size,
                  NodeId node) {
  if (superblock.version == 0 || superblock.version > Superblock::kVersion) {
    throw Error(Code::kInvalid, "{} holds a log of format {}: run a newer millpond", path,
                superblock.version);
  }
  if (superblock.node != node) {
    throw Error(Code::kInvalid,
                "{} is the log of node {:016x}, but the pool is that of node {:016x}: correct the "
                "paths, or wipe the log if that node's pool is gone",
                path, superblock.node, node);
  }
  const Layout& layout = superblock.layout;
  if (layout.chunk_bytes < kMinChunkBytes || layout.chunk_bytes > kMaxChunkBytes ||
      layout.chunk_bytes % kBlockBytes != 0 || layout.start_of(layout.chunks) > size) {
    throw Error(Code::kInvalid, "{} is smaller than the log that it held: restore it or wipe it",
                path);
  }
}

}  // namespace

Task<Device> Device::open(Env& env, std::string path, uint64_t size_if_new, NodeId node,
                          bool replaces) {
  std::unique_ptr<File> file = co_await env.open(path, size_if_new);
  const uint64_t size = round_down(file->size(), kBlockBytes);
  if (size < kMinLogBytes) {
    throw Error(Code::kInvalid, "{} is too small for a log: it needs {} MiB or more", path,
                kMinLogBytes / kMiB);
  }
  const Bytes front = co_await read_front(*file);
  Superblock superblock = superblock_in(front);
  if (!superblock.intact()) {
    if (!co_await may_format(*file, front)) {
      throw Error(Code::kInvalid,
                  "{} holds something other than a Millpond log: choose another path, or wipe it",
                  path);
    }
    superblock = new_superblock(env, size, node);
    superblock.replaces = replaces;
  }
  check_usable(superblock, path, size, node);
  // Version 2 is the same without pointers, and 1 without LZ4 records too. Their programs would
  // misread those.
  superblock.version = std::max(superblock.version, Superblock::kVersionWithoutPieces);
  superblock.own_checksum = superblock.expected_checksum();

  // A killed process may have left writes that can be read but are not yet durable.
  co_await file->sync();
  // Making the file's buffers takes milliseconds, which the first guest should not wait for.
  Bytes block = file->write_buffer(kBlockBytes);
  std::ranges::copy(bytes_of(superblock), block.mutable_data());
  co_await drive::mend_twins(*file, {kSpareAt, 0}, block);
  co_return Device(std::make_unique<drive::WatchedFile>(env, std::move(file)), superblock.layout,
                   drive::block_of(block));
}

Task<uint64_t> Device::audit() {
  const Semaphore::Permit alone = co_await superblock_at_rest_->acquire();
  co_return co_await drive::mend_twins(*file_, {kSpareAt, 0}, superblock_);
}

Task<> Device::store_superblock(Bytes block) {
  for (const uint64_t at : {kSpareAt, uint64_t{0}}) {
    co_await file_->rewrite(at, block, File::Durability::kOnReturn);
  }
  superblock_ = std::move(block);
}

Generation Device::kept_through() const { return load<Superblock>(superblock_).kept_through; }

Task<> Device::keep_through(Generation generation) {
  const Semaphore::Permit alone = co_await superblock_at_rest_->acquire();
  auto superblock = load<Superblock>(superblock_);
  superblock.kept_through = generation;
  co_await store_superblock(sealed_block(superblock));
}

Task<> Device::pair_with(uint64_t pool_salt) {
  auto superblock = load<Superblock>(superblock_);
  if (std::exchange(superblock.pool_salt, pool_salt) == pool_salt) co_return;
  superblock.kept_through = kEveryGeneration;
  co_await store_superblock(sealed_block(superblock));
}

Task<> Device::raise_version_and_write(Window window) {
  Semaphore::Permit alone = co_await superblock_at_rest_->acquire();
  if (auto raised = load<Superblock>(superblock_); raised.version < Superblock::kVersion) {
    raised.version = Superblock::kVersion;
    co_await store_superblock(sealed_block(raised));
  }
  takes_pieces_ = true;
  alone = {};
  co_await write(window);
}

Task<bool> Device::is_blank(Env& env, std::string path, uint64_t size_if_new) {
  const std::unique_ptr<File> file = co_await env.open(path, size_if_new);
  if (file->size() < kMinLogBytes) co_return false;
  co_return co_await may_format(*file, co_await read_front(*file));
}

Task<NodeId> Device::owner(Env& env, std::string path, uint64_t size_if_new) {
  const std::unique_ptr<File> file = co_await env.open(path, size_if_new);
  if (file->size() < kMinLogBytes) co_return 0;
  const Superblock superblock = superblock_in(co_await read_front(*file));
  co_return superblock.intact() ? superblock.node : 0;
}

// A log begins in its first chunk, all of which is searched, in case its first batch has rotted.
Task<Device::Use> Device::use_of(Env& env, std::string path, uint64_t size_if_new) {
  const std::unique_ptr<File> file = co_await env.open(path, size_if_new);
  const Superblock superblock = superblock_in(co_await read_front(*file));
  if (!superblock.intact() || superblock.replaces != 0) co_return Use::kUsed;
  check_usable(superblock, path, file->size(), superblock.node);
  const Layout layout = superblock.layout;
  Use use = Use::kUnused;
  for (ChunkId chunk = 0; chunk < layout.chunks; ++chunk) {
    const uint64_t start = layout.start_of(chunk);
    const uint64_t bytes = chunk == 0 ? layout.chunk_bytes : kBlockBytes;
    const Window window(layout, start, co_await read_patiently(*file, start, bytes));
    for (uint64_t at = start; at < window.end(); at += kBlockBytes) {
      const std::optional<Header> header = window.batch_header(at);
      if (!header || header->generation == 0) continue;
      if (header->generation > 1 || header->count > 0) co_return Use::kUsed;
      if (header->damaged == 0) use = Use::kEmpty;
    }
  }
  co_return use;
}

Task<Window> Device::read(uint64_t start, uint64_t end) {
  start = round_down(start, kBlockBytes);
  const uint64_t size = round_up(end, kBlockBytes) - start;
  if (start >= kOverflowAt) co_return Window(layout_, start, co_await read_overflow_(start, size));
  Bytes bytes = co_await read_patiently(*file_, start, size);
  co_return Window(layout_, start, std::move(bytes));
}

Task<Window> Device::salvage(uint64_t start, uint64_t end, std::set<uint64_t>& bad) {
  start = round_down(start, kBlockBytes);
  Bytes whole = Bytes::copy(Bytes::zeros(round_up(end, kBlockBytes) - start));
  for (uint64_t done = 0; done < whole.size(); done += kBlockBytes) {
    const Result<Bytes> block = co_await attempt(read_patiently(*file_, start + done, kBlockBytes));
    if (block) {
      std::ranges::copy(ByteSpan(*block), whole.mutable_data() + done);
      continue;
    }
    // The block may be sound unless it fails both before and after another one has been read.
    const bool is_alone = (co_await attempt(read_front(*file_))).has_value() &&
                          !co_await attempt(read_patiently(*file_, start + done, kBlockBytes));
    bad.insert(start + done);
    if (!is_alone || bad.size() > kMostBadBlocks) {
      throw Error(Code::kIo, "a part of its log cannot be read, so nothing in it is touched: {}",
                  block.error().what());
    }
    probe("log.bad_block_passed");
    spdlog::error("the log's block at byte {} cannot be read: replace the drive", start + done);
  }
  co_return Window(layout_, start, std::move(whole));
}

Task<std::optional<std::vector<Listing>>> Device::read_summary(ChunkId chunk,
                                                               Generation generation) {
  const uint64_t end = layout_.end_of(chunk);
  Result<Window> window = co_await attempt(read(end - kBlockBytes, end));
  const std::optional<Header> header = window ? window->summary_header() : std::nullopt;
  if (!header || header->generation != generation || header->bytes > layout_.chunk_bytes) {
    co_return std::nullopt;
  }
  if (header->bytes > kBlockBytes) window = co_await attempt(read(end - header->bytes, end));
  co_return window ? window->summary_table(*header) : std::nullopt;
}

Task<> Device::write(const Window& window) {
  if (expects_pieces_ && !takes_pieces_) return raise_version_and_write(window);
  written_bytes_ += window.bytes().size();
  return file_->rewrite(window.start(), window.bytes(), File::Durability::kOnReturn);
}

Task<> Device::prepare(ChunkId chunk) {
  const uint64_t start = layout_.start_of(chunk);
  const uint64_t last_block = layout_.end_of(chunk) - kBlockBytes;
  for (uint64_t at = start + kBlockBytes; at < last_block; at += kMiB) {
    co_await file_->write(at, Bytes::zeros(std::min(kMiB, last_block - at)),
                          File::Durability::kAtNextSync);
  }
  // A stamp vouches only for earlier chunks, whose stamps are known to be durable.
  const Header stamp{.prepared = chunk};
  Window first = allocate(start, start + kBlockBytes);
  first.put_batch(stamp, {}, {});
  Window last = allocate(last_block, last_block + kBlockBytes);
  last.put_summary(stamp, {}, last_block);
  co_await file_->write(start, first.bytes(), File::Durability::kAtNextSync);
  co_await file_->write(last_block, last.bytes(), File::Durability::kAtNextSync);
  co_await file_->sync();
}

}  // namespace millpond::logstore
