#include "node/pool/superblock.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "node/drive/twins.h"
#include "node/pool/device.h"
#include "runtime/base/checksum.h"
#include "runtime/base/probe.h"
#include "runtime/io/blank.h"

namespace millpond::poolstore {

namespace {

constexpr uint64_t kSmallPoolBlocks = 4 * kGiB / kBlockBytes;

uint32_t checksum_of(Superblock superblock) {
  superblock.checksum = 0;
  return checksum(
      bytes_of(superblock)
          .first(superblock.salt == 0 ? offsetof(Superblock, salt) : sizeof superblock));
}

struct KeystoreHeader {
  uint32_t bytes = 0;
  uint32_t checksum = 0;  // of those bytes
};
constexpr size_t kKeystoreStart = kKeystoreOffset + sizeof(KeystoreHeader);
static_assert(kKeystoreStart + kMostKeystoreBytes == kBlockBytes);

Bytes image_of(Superblock superblock, std::string_view keystore) {
  superblock.checksum = checksum_of(superblock);
  Bytes block = drive::block_of(bytes_of(superblock));
  if (keystore.empty()) return block;
  CHECK(keystore.size() <= kMostKeystoreBytes);
  const KeystoreHeader header{static_cast<uint32_t>(keystore.size()), checksum(bytes_in(keystore))};
  std::ranges::copy(bytes_of(header), block.mutable_data() + kKeystoreOffset);
  std::ranges::copy(keystore, block.mutable_data() + kKeystoreStart);
  return block;
}

Task<> write_copy(File& file, uint64_t home, const Superblock& superblock,
                  std::string_view keystore) {
  return file.write(home * kBlockBytes, image_of(superblock, keystore),
                    File::Durability::kOnReturn);
}

// Throws kNotFound if the block has no trace of a superblock.
Task<Superblock> read_copy(File& file, uint64_t home) {
  // A node that cannot read it does not start.
  constexpr int kTries = 4;
  Result<Bytes> block;
  for (int i = 0; i < kTries; ++i) {
    block = co_await attempt(file.read(home * kBlockBytes, kBlockBytes));
    if (block) break;
  }
  const auto superblock = load<Superblock>(unwrap(std::move(block)));
  if (superblock.magic != Superblock().magic) throw Error(Code::kNotFound, "it is not there");
  if (superblock.checksum != checksum_of(superblock)) throw Error(Code::kDamaged, "it is damaged");
  co_return superblock;
}

Task<bool> may_format(File& file) {
  const Bytes head = co_await file.read(0, kBlankBytes);
  const Bytes tail =
      co_await file.read(round_down(file.size(), kBlockBytes) - kBlankBytes, kBlankBytes);
  co_return is_blank(head, tail, kSuperblockHomes.front() * kBlockBytes);
}

// A small pool has a slot for every block. A large one has a slot for every kRunsPerEntry blocks,
// which no fragmentation can exhaust.
Superblock design(Env& env, uint64_t bytes, NodeId node) {
  Superblock superblock{.blocks = std::min(bytes / kBlockBytes, kMaxPoolBlocks - kEntriesPerPage)};
  superblock.node = node;
  if (node != 0) superblock.salt = env.random() | 1;
  while (superblock.node == 0) superblock.node = env.random();
  const uint64_t slots =
      std::max(std::min(superblock.blocks, kSmallPoolBlocks), superblock.blocks / kRunsPerEntry);
  superblock.index_pages = slots / kEntriesPerPage;
  return superblock;
}

}  // namespace

Task<NodeId> owner_of(File& file) {
  if (file.size() < kMinPoolBytes) co_return 0;
  Result<NodeId> none = 0;
  for (const uint64_t home : kSuperblockHomes) {
    const Result<Superblock> copy = co_await attempt(read_copy(file, home));
    if (copy) co_return copy->node;
    if (copy.error().code() == Code::kIo) none = std::unexpected(copy.error());
  }
  co_return unwrap(std::move(none));
}

Task<bool> is_blank_pool(File& file) {
  co_return file.size() >= kMinPoolBytes&& co_await owner_of(file) == 0 &&
      co_await may_format(file);
}

Task<std::string> read_keystore(Env& env, File& file) {
  Result<std::string> none;
  bool never_had_one = false;
  for (const uint64_t home : kSuperblockHomes) {
    const Result<Bytes> block =
        co_await patiently(env, [&] { return file.read(home * kBlockBytes, kBlockBytes); });
    if (!block) {
      none = std::unexpected(block.error());
      continue;
    }
    never_had_one |= *block == image_of(load<Superblock>(*block), {});
    const auto header = load<KeystoreHeader>(*block, kKeystoreOffset);
    if (header.bytes == 0 || header.bytes > kMostKeystoreBytes) continue;
    const Bytes keystore = block->slice(kKeystoreStart, header.bytes);
    if (checksum(keystore) == header.checksum) co_return std::string(keystore.text());
  }
  co_return never_had_one ? std::string() : unwrap(std::move(none));
}

Task<> write_superblock(File& file, Superblock superblock, std::string keystore) {
  for (const uint64_t home : kSuperblockHomes)
    co_await write_copy(file, home, superblock, keystore);
}

Task<uint64_t> audit_superblock(File& file, const Superblock& superblock,
                                std::string_view keystore) {
  return drive::mend_twins(file,
                           {kSuperblockHomes[0] * kBlockBytes, kSuperblockHomes[1] * kBlockBytes},
                           image_of(superblock, keystore));
}

Task<Superblock> open_or_format(Env& env, File& file, std::string path, IdSource id_if_new) {
  if (file.size() < kMinPoolBytes) {
    throw Error(Code::kInvalid, "{} is too small for a pool: give it at least {} MiB", path,
                kMinPoolBytes / kMiB);
  }
  const Result<Superblock> first = co_await attempt(read_copy(file, kSuperblockHomes[0]));
  const Result<Superblock> second = co_await attempt(read_copy(file, kSuperblockHomes[1]));
  if (!first && !second) {
    if (!co_await may_format(file)) {
      for (const Error& error : {first.error(), second.error()}) {
        if (error.code() == Code::kNotFound) continue;
        throw Error(error.code(), "cannot read either superblock of the pool in {}: {}", path,
                    error.what());
      }
      throw Error(Code::kInvalid, "{} holds something other than a pool: name another, or erase it",
                  path);
    }
    NodeId node = 0;
    if (id_if_new) node = co_await id_if_new();
    const Superblock superblock = design(env, file.size(), node);
    co_await write_superblock(file, superblock, {});
    spdlog::info("formatted a pool of {} MiB in {}", file.size() / kMiB, path);
    co_return superblock;
  }
  Superblock superblock = first ? *first : *second;
  if (superblock.version == 0 || superblock.version > kFormatVersion) {
    throw Error(Code::kInvalid, "{} has pool format {}, and this program reads format {}", path,
                superblock.version, kFormatVersion);
  }
  if (superblock.index_pages == 0 || superblock.index_pages > superblock.blocks / kEntriesPerPage ||
      superblock.blocks >= kMaxPoolBlocks) {
    throw Error(Code::kDamaged, "the superblock of the pool in {} makes no sense", path);
  }
  if (superblock.blocks > file.size() / kBlockBytes) {
    throw Error(Code::kInvalid, "{} is shorter than the pool of {} MiB that it held", path,
                superblock.blocks * kBlockBytes / kMiB);
  }
  if (!first || !second || first->checksum != second->checksum) {
    probe("poolstore.superblock_mended");
    const std::string keystore = co_await read_keystore(env, file);
    co_await write_copy(file, kSuperblockHomes[first ? 1 : 0], superblock, keystore);
  }
  co_return superblock;
}

}  // namespace millpond::poolstore
