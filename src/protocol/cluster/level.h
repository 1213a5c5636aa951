// What a program can read, as one number that rises with each new format or message. Nodes and
// hosts state theirs in their records, and managers in their pulses. ClusterView.level rises to
// the least of them all, running or not, and never falls: the cluster's record and the nodes'
// drives keep it. Nothing is written in a form of a higher level than its readers have.
#pragma once

#include <cstdint>
#include <string_view>

namespace millpond::cluster {

// That of 0.8.4, the oldest release that this one works beside. A cluster that was stopped at a
// lower one begins at this.
inline constexpr uint32_t kOldestLevel = 6;
// Tenants, and every other form that 0.8.4 cannot read.
inline constexpr uint32_t kTenantsLevel = 7;
inline constexpr uint32_t kConfirmationsLevel = 7;
// Every form that 0.9.0 would misread, or drop when it rewrites a record.
inline constexpr uint32_t kRecordedFactsLevel = 8;

inline constexpr uint32_t kOwnLevel = kRecordedFactsLevel;

inline constexpr std::string_view kUpgradeStep =
    "first upgrade every machine to 0.8.4, or else stop the whole cluster and start all of it with "
    "this version";

// Such a host lets former clients back in, unless their pins keep them out. This version drops
// those, so none of its managers or hosts starts beside one.
inline constexpr std::string_view kOpensByName =
    "runs with `open_by_name`, which this version cannot work beside. First turn that off on every "
    "host, and restart those hosts";

}  // namespace millpond::cluster
