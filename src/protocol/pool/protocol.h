// What hosts, managers and other nodes say to a node's pool.
#pragma once

#include <span>

#include "protocol/pool/pool.pb.h"
#include "protocol/pool/seal.h"
#include "runtime/rpc/method.h"
#include "runtime/rpc/trust.h"

namespace millpond::pool {

// Opens a read or a write.
struct Transfer {
  NodeId node = 0;
  Address address;
  uint32_t count = 0;
  uint32_t group_version = 0;  // of a write
  Purpose purpose = Purpose::kGuest;
  std::array<uint8_t, 3> unused{};
  uint32_t checksum = 0;
};
static_assert(sizeof(Transfer) == 48);

// A Transfer. The answer is the blocks, of which a bad one is all zeros. If the node does not have
// the segment, the answer is its boot id instead.
inline constexpr rpc::Method<rpc::Raw, rpc::Raw> kRead{0x0401, rpc::kFromAnyHost};
inline bool is_boot_id(ByteSpan answer) {
  return answer.size() < kBlockBytes && answer.size() % 2 == 0;
}

// A Transfer, then the blocks of a whole segment. Answered once it is durable, and safe to repeat.
// Throws kBusy while the node has too much queued, and kNoSpace at the limit for its purpose.
inline constexpr rpc::Method<rpc::Raw, pb::PoolDone> kWrite{0x0402, rpc::kFromCheckedHosts};

// Throws kUnavailable if the node's device is making no progress.
inline constexpr rpc::Method<pb::PoolPingRequest, pb::PoolPingReply> kPing{0x0403,
                                                                           rpc::kFromAnyHost};

// Lists a page of a group's segments. Unless `copies_nothing`, it first waits for accepted writes.
inline constexpr rpc::Method<pb::InventoryRequest, pb::InventoryReply> kInventory{0x0404};
inline constexpr uint32_t kInventoryPage = 4096;

inline constexpr rpc::Method<pb::EraseRequest, pb::PoolDone> kErase{0x0405, rpc::kFromCheckedHosts};

// A hint that the node's copy of a segment is bad or missing.
inline constexpr rpc::Method<pb::MendRequest, pb::PoolDone> kMend{0x0406, rpc::kFromAnyHost};

// Copies what the sources have and the node lacks, for a second or two, and says where it stopped.
inline constexpr rpc::Method<pb::CatchUpRequest, pb::CatchUpReply> kCatchUp{0x0407};

// One short read by a guest.
struct Step {
  Address address;
  uint32_t count = 0;
  uint32_t is_passing = 0;  // a hint that they will not be read again soon

  bool is_valid() const { return count <= 32 && address.can_start(count); }
  bool operator==(const Step&) const = default;
};
static_assert(sizeof(Step) == 32);

inline constexpr size_t kMostStepsAtOnce = 96;

// Hosts of 0.2.0 also call 0x0408, for advice, and go on when it fails. Never reuse that id.

// The answer is the blocks of all the steps. One that is bad or missing is all zeros.
inline constexpr rpc::Method<pb::ReadStepsRequest, rpc::Raw> kReadSteps{0x0409, rpc::kFromAnyHost};

// As kWrite, but blocks that the node has logged are only named: see reference.h.
inline constexpr rpc::Method<rpc::Raw, pb::PoolDone> kWriteByReference{0x0420,
                                                                       rpc::kFromCheckedHosts};

// As kWrite, for a straight segment. Throws kStale unless the node knows that the group is open at
// the version named: see node/pool/versions.h.
inline constexpr rpc::Method<rpc::Raw, pb::PoolDone> kWriteStraight{0x0450, rpc::kFromCheckedHosts};

// What a host must have shown on a connection, before it writes the segment there.
inline rpc::Right right_to(SegmentId segment) {
  return {rpc::Right::Kind::kLayer, segment.writer_term(), segment.layer};
}

// The decoders throw kDamaged.
Bytes encode_transfer(Transfer transfer);
Transfer decode_transfer(const Bytes& message);

// Plain blocks travel as all their seals, then all their data. If any is packed, the data is padded
// to an odd length, which tells the two forms apart, and a uint16_t for each block's size follows.
// None of these copies the data, and decoding does not check the seals.
void append_blocks(Rope& message, const SealedBlocks& blocks);
void append_runs(Rope& message, std::span<const SealedRun> runs);  // as one run
inline void append_run(Rope& message, const SealedRun& run) { append_runs(message, {&run, 1}); }
SealedBlocks decode_blocks(const Bytes& bytes, uint32_t count);
SealedRun decode_run(const Bytes& bytes, uint32_t count);

std::string encode_segments(std::span<const StoredSegment> segments);
std::vector<StoredSegment> decode_segments(const std::string& bytes);

std::string encode_steps(std::span<const Step> steps);
std::vector<Step> decode_steps(const std::string& bytes);

pb::SegmentName name_of(SegmentId id);
SegmentId id_of(const pb::SegmentName& name);

// The first name after `id`.
SegmentId successor(SegmentId id);
std::string describe(SegmentId id);

}  // namespace millpond::pool
