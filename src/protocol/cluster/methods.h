// What hosts and nodes ask of a manager.
#pragma once

#include "protocol/cluster/cluster.pb.h"
#include "protocol/cluster/echo.pb.h"
#include "protocol/meta/lineage.pb.h"
#include "protocol/meta/store.pb.h"
#include "runtime/base/units.h"
#include "runtime/rpc/method.h"

namespace millpond::cluster {

inline constexpr Duration kPulseInterval = 250ms;

// The calls of meta::Store.
inline constexpr rpc::Method<pb::ReadRequest, pb::ReadReply> kRead{0x0101, rpc::kFromCheckedHosts};
inline constexpr rpc::Method<pb::CommitRequest, pb::CommitReply> kCommit{0x0102,
                                                                         rpc::kFromCheckedHosts};
inline constexpr rpc::Method<pb::KeyNames, pb::DerivedKeys> kDeriveKeys{0x0188,
                                                                        rpc::kFromCheckedHosts};
inline constexpr rpc::Method<pb::CasualtiesQuery, pb::Casualties> kFindCasualties{
    0x0ad0, rpc::kFromCheckedHosts};
inline constexpr rpc::Method<pb::Disk, pb::NeededCuts> kCountNeededCuts{0x0ad3, rpc::kFromAnyHost};

inline constexpr rpc::Method<pb::Pulse, pb::PulseReply> kPulse{0x0201, rpc::kFromCheckedHosts};
inline constexpr rpc::Method<pb::IncumbentQuery, pb::IncumbentReply> kIncumbent{0x0202,
                                                                                rpc::kFromAnyHost};
inline constexpr rpc::Method<pb::SilenceQuery, pb::SilenceReply> kIsSilent{0x0203,
                                                                           rpc::kFromAnyHost};

// Managers of 0.8.4 call 0x0204, and do without an answer. That number is not to be used again.

// For small calls that must not queue behind data.
inline constexpr int kQuietLane = 15;

// From a manager to a pool. It answers with what it remembers of the store, once that is as late as
// the request's leap and revision, and on its drive.
inline constexpr rpc::Method<pb::Sight, pb::Sight> kRemember{0x0230};
inline constexpr Duration kRememberWithin = 2s;

// From a host to a log or a pool.
inline constexpr rpc::Method<pb::Echo, pb::Echo> kEcho{0x0211, rpc::kFromAnyHost | rpc::kToHosts};

// From a manager to a log or a pool: answered once a write to its drive is durable.
inline constexpr rpc::Method<pb::Echo, pb::Echo> kTryDrive{0x0231};
// From a manager to a host: it calls every node that is up, but for those in the request, and
// names the ones that give no answer within seconds.
inline constexpr rpc::Method<pb::NodeIds, pb::NodeIds> kTryLinks{0x0232, rpc::kToHosts};

// From a manager to a host, or to a node's shard.
inline constexpr rpc::Method<pb::Introduction, pb::Echo> kIntroduce{0x0250, rpc::kToHosts};
// From a manager to a host: which of these nodes tell it that their logs and pools work.
inline constexpr rpc::Method<pb::NodeIds, pb::NodeIds> kFindSound{0x0251, rpc::kToHosts};

}  // namespace millpond::cluster
