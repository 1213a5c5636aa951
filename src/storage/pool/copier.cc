#include "storage/pool/copier.h"

#include <numeric>

#include "protocol/keys/names.h"
#include "protocol/pool/lost_sectors.h"
#include "runtime/base/checksum.h"
#include "runtime/base/pieces.h"
#include "storage/pool/delivery.h"
#include "storage/pool/reach.h"
#include "storage/pool/unpacking.h"

namespace millpond::pool {
namespace {

// Longer reads would hold up the guests' behind them.
constexpr uint32_t kMostCopiedInOneRead = 128;
// Reading through fewer unwanted blocks than this costs less than another request.
constexpr uint32_t kLeastSkippedSlots = 16;
constexpr size_t kCopiersReadsInFlight = 4;

// That takes some milliseconds, for which a guest's write may wait for the worker.
constexpr size_t kRecompressedAtOnce = 16;

Block recompress(Block block, const packing::Keys& keys) {
  if (!is_packed(block.data)) return block;
  const uint64_t number = disk_block_of(block.tag);
  std::optional<packing::Packed> packed = packing::recompress(keys, number, block.data);
  if (!packed) throw Error(Code::kDamaged, "block {} has changed in this machine's memory", number);
  return {block.tag, std::move(packed->pieces), packed->checksum};
}

Block pack_again(Block block, const packing::Keys& keys, const pb::Repacking& how) {
  if (how.recompresses()) return recompress(std::move(block), keys);
  if (is_packed(block.data)) {
    if (how.only_plain()) return block;
    // Twice, so that a change in memory before the checksum is taken shows too.
    std::array plain{Bytes::allocate(kBlockBytes), Bytes::allocate(kBlockBytes)};
    for (Bytes& each : plain) {
      packing::unpack(keys, disk_block_of(block.tag), block.data, each.mutable_data());
    }
    block = {block.tag, plain[0], checksum(plain[1])};
  }
  return pack(block, *keys.find(keys::name_of(how.key())),
              how.thorough() ? packing::Effort::kThorough : packing::Effort::kQuick);
}

}  // namespace

ListedBlock listing_of(Address address, const Block& block) {
  return {address, block.tag, static_cast<uint32_t>(block.data.size()),
          is_packed(block.data) ? packing::key_of(block.data).tenant : 0};
}

Task<std::vector<Block>> repack(Client& client, std::vector<Block> blocks, pb::Repacking how) {
  std::vector<packing::KeyName> names;
  if (!how.recompresses()) names.push_back(keys::name_of(how.key()));
  for (const Block& block : blocks) {
    if (is_packed(block.data) && !how.only_plain()) packing::list_keys(block.data, names);
  }
  const packing::Keys found = co_await client.keys().get(std::move(names));
  for (const std::span<Block> part :
       in_pieces(blocks, how.recompresses() ? kRecompressedAtOnce : kMaxSegmentBlocks)) {
    std::vector<Block> some(part.begin(), part.end());
    some = co_await compute(client.peers().env(), [all = std::move(some), found, how]() mutable {
      for (Block& block : all) block = pack_again(std::move(block), found, how);
      return std::move(all);
    });
    // Or each worker's heap would in time grow by a segment, and keep that.
    for (Block& block : some) block.data = Bytes::copy(block.data);
    std::ranges::move(some, part.begin());
  }
  co_return blocks;
}

Task<std::vector<Block>> Copier::read(Address first, uint32_t count) {
  SealedBlocks own;
  if (own_) own = co_await own_(first, count);
  if (own.empty()) co_return co_await client_.read_blocks(first, count);
  std::vector<Block> blocks;
  blocks.reserve(count);
  for (const auto& [seal, data] : own) {
    blocks.push_back({seal.tag(), data, checksum_under(first + blocks.size(), seal, data.size())});
  }
  co_return blocks;
}

Task<pb::TagsReply> Copier::read_tags(pb::TagsRequest request) {
  const Transfer range = decode_transfer(Bytes::copy(request.transfer()));
  Result<std::vector<Block>> blocks =
      co_await client_.reach().unless_stuck(attempt(read(range.address, range.count)));
  pb::TagsReply reply;
  if (!blocks && means_no_good_copy(blocks.error())) co_return reply;
  const std::vector<Block> all = unwrap(std::move(blocks));
  std::vector<ListedBlock> listed;
  listed.reserve(all.size());
  for (const Block& block : all) listed.push_back(listing_of(range.address + listed.size(), block));
  reply.set_blocks(encode_listed(listed));
  co_return reply;
}

Task<> Copier::read_near(std::span<const ListedBlock> listed, std::span<const uint32_t> indexes,
                         std::vector<Block>& blocks) {
  const Address first = listed[indexes.front()].address;
  const uint32_t count = listed[indexes.back()].address.slot + 1 - first.slot;
  Result<std::vector<Block>> result = co_await attempt(read(first, count));
  // The damage may lie in blocks that are not wanted.
  if (!result && means_no_good_copy(result.error()) && count > indexes.size()) {
    co_await read_near(listed, indexes.first(indexes.size() / 2), blocks);
    co_return co_await read_near(listed, indexes.subspan(indexes.size() / 2), blocks);
  }
  const std::vector<Block> found = unwrap(std::move(result));
  for (const uint32_t index : indexes) {
    const Block& block = found[listed[index].address.slot - first.slot];
    if (block_of(block.tag) != block_of(listed[index].tag)) {
      throw Error(Code::kDamaged, "{} has block {} in place of block {}", describe(first.segment),
                  block.tag, listed[index].tag);
    }
    blocks[index] = {block.tag, Bytes::copy(block.data), block.checksum};
  }
}

Task<std::vector<Block>> Copier::read_listed(std::vector<ListedBlock> listed) {
  std::vector<uint32_t> indexes(listed.size());
  std::iota(indexes.begin(), indexes.end(), 0);
  std::ranges::sort(indexes, {}, [&](uint32_t index) { return listed[index].address; });
  const auto at = [&](size_t i) { return listed[indexes[i]].address; };
  std::vector<Block> blocks(listed.size());
  std::vector<Task<>> reads;
  for (size_t first = 0, next = 1; first < indexes.size(); ++next) {
    if (next < indexes.size() && at(next) <= at(next - 1) + kLeastSkippedSlots &&
        at(next) < at(first) + kMostCopiedInOneRead) {
      continue;
    }
    reads.push_back(read_near(listed, std::span(indexes).subspan(first, next - first), blocks));
    first = next;
  }
  co_await run_all(client_.peers().env(), std::move(reads), kCopiersReadsInFlight);
  co_return blocks;
}

Task<pb::CopyReply> Copier::copy(pb::CopyRequest request) {
  const Transfer transfer = decode_transfer(Bytes::copy(request.transfer()));
  std::vector<ListedBlock> listed = load_all<ListedBlock>(bytes_in(request.blocks()));
  const auto can_exist = [](const ListedBlock& block) { return block.address.can_start(1); };
  if (listed.size() != transfer.count || !std::ranges::all_of(listed, can_exist) ||
      request.nodes().empty()) {
    throw Error(Code::kInvalid, "a request to copy blocks is malformed");
  }
  std::vector<Block> read = co_await client_.reach().unless_stuck(read_listed(std::move(listed)));
  if (request.has_repacking())
    read = co_await repack(client_, std::move(read), request.repacking());
  const auto blocks = std::make_shared<const std::vector<Block>>(std::move(read));

  Peers& peers = client_.peers();
  const Nodes nodes(request.nodes().begin(), request.nodes().end());
  pb::CopyReply reply;
  if (co_await deliver_copies(peers, nodes, transfer, blocks, nullptr,
                              [](NodeId) { return false; })) {
    reply.set_segment(encode_segments(std::array{segment_of(transfer.address, *blocks)}));
    reply.set_stored_bytes(stored_bytes(*blocks));
    co_return reply;
  }
  for (const NodeId node : nodes) {
    const Health& health = peers.health(node);
    if (peers.env().now() < health.full_until) reply.add_full_nodes(node);
    if (health.writes.is_avoided(peers.env().now())) reply.add_failing_nodes(node);
  }
  co_return reply;
}

}  // namespace millpond::pool
