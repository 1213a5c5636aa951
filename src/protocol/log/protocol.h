// What hosts and a node's log say to each other.
#pragma once

#include <vector>

#include "protocol/log/log.pb.h"
#include "protocol/log/record.h"
#include "runtime/rpc/method.h"
#include "runtime/rpc/trust.h"

namespace millpond::log {

// A node answers a survey no sooner than this after its last grant for the disk, or its own start.
inline constexpr Duration kLease = 1s;
inline constexpr uint64_t kMaxFetchBytes = 4 * kMiB;

// About what a record takes of a log, if it has a batch to itself.
constexpr uint64_t room_for(uint64_t data_bytes) { return data_bytes + kBlockBytes; }

// Host to node: the 16 bytes of the boot id that the record's epoch names for this node, then one
// record. A record may arrive more than once, and out of order.
inline constexpr rpc::Notice<rpc::Raw> kAppend{0x0301, rpc::kFromCheckedHosts};
inline constexpr size_t kBootIdBytes = 16;
// The same, with the record's data packed: see packing.h.
inline constexpr rpc::Notice<rpc::Raw> kAppendPacked{0x0320, rpc::kFromCheckedHosts};
// The boot id, and then several records of one disk and epoch, end to end. Each is answered as if
// it had come alone. From kTenantsLevel on.
inline constexpr rpc::Notice<rpc::Raw> kAppendRun{0x0342, rpc::kFromCheckedHosts};

enum class Verdict : uint64_t {
  kDurable = 1,
  kFenced = 2,     // a later term has surveyed this disk
  kWrongBoot = 3,  // the node has restarted since the epoch was made
  kFull = 4,       // not stored: send it again later
  kFailed = 5,     // the log's device has failed
};

struct Ack {
  DiskId disk;
  EpochId epoch;
  Seq seq;
  Verdict verdict;
};

// Node to host: one Ack for each append, as many as are ready, then a checksum of them all.
inline constexpr rpc::Notice<rpc::Raw> kAcks{0x0302};

// Grants a read lease, for kLease from when it was asked, on each disk whose term is not fenced.
// It counts only for epochs that name the boot id in the reply. The log stores the request's
// marks soon afterwards, and gives them to surveys.
inline constexpr rpc::Method<pb::RenewRequest, pb::RenewReply> kRenew{0x0303,
                                                                      rpc::kFromCheckedHosts};

// Fences the disk's earlier terms, waits out their leases and accepted appends, and lists headers.
inline constexpr rpc::Method<pb::SurveyRequest, pb::SurveyReply> kSurvey{0x0304,
                                                                         rpc::kFromCheckedHosts};

// From a manager. Fences the owners from before a leap, and waits out their leases.
inline constexpr rpc::Method<pb::Leap, pb::Leap> kFenceBefore{0x0330};

// The records that the node holds intact, of those asked for, one after another.
inline constexpr rpc::Method<pb::FetchRequest, rpc::Raw> kFetch{0x0305, rpc::kFromCheckedHosts};

// Host to node, after a commit. A record no longer counts if it is destaged, or past its epoch's
// end, or in an unlisted epoch that is older than the term or than a listed epoch. A node that
// misses this asks the metadata store.
inline constexpr rpc::Notice<pb::Release> kRelease{0x0306, rpc::kFromCheckedHosts};

// Node to host, on the connection of each disk's latest append: these hold its oldest records.
inline constexpr rpc::Notice<pb::DestageWanted> kDestageWanted{0x0307};

// Host to node, among its appends, which get through a congested link when renewals do not. It
// keeps the host from being taken for dead, and grants nothing. One that says `heard_manager`
// lets the appends that follow it take half of the log's free room.
inline constexpr rpc::Notice<pb::StillHere> kStillHere{0x0321, rpc::kFromAnyHost};

// What a host must have shown on a connection, before it speaks there of that term of a disk.
inline rpc::Right right_to(DiskId disk, uint32_t term) {
  return {rpc::Right::Kind::kLog, term, disk};
}

Bytes encode_acks(std::span<const Ack> acks);
std::vector<Ack> decode_acks(const Bytes& message);
pb::Release release_for(const pb::Disk& disk);

}  // namespace millpond::log
