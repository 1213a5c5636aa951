// The codes of what `status` can find wrong, and which problems follow from which. Scripts rest on
// the codes, so none is ever changed. Each has a section of docs/runbook.md under its name.
#pragma once

#include <algorithm>
#include <array>
#include <string>
#include <string_view>

#include "protocol/admin/admin.pb.h"

namespace millpond::admin {

struct ProblemKind {
  std::string_view code;
  // The codes, between spaces, of the problems that explain it or must be mended before it can be.
  std::string_view causes = {};
};

inline constexpr std::string_view kMetadataOutages = "metadata-lost metadata-unconfirmed etcd-down";
inline constexpr std::string_view kNodeOutages =
    "drive-failed drive-waiting node-down node-useless node-away";

// Causes come before their effects. Otherwise the order is that in which to see to them.
inline constexpr auto kProblemKinds = std::to_array<ProblemKind>({
    {"no-manager"},
    {"metadata-lost"},
    {"metadata-unconfirmed"},
    {"etcd-down"},
    {"metadata-damaged"},
    {"foreign-cluster"},
    {"key-missing"},
    {"log-awaited"},
    {"log-records-lost"},
    {"data-lost"},
    {"drive-failed"},
    {"drive-waiting"},
    {"node-down", kMetadataOutages},
    {"node-useless"},
    {"host-down", kMetadataOutages},
    {"manager-down", kMetadataOutages},
    {"etcd-member-down"},
    {"node-away"},
    {"machine-away"},
    {"link-cut"},
    {"file-system-full"},
    {"pool-full"},
    {"members-unknown", kMetadataOutages},
    {"no-host", "host-down machine-away"},
    {"disks-stranded", "host-down"},
    {"too-few-nodes", kNodeOutages},
    {"no-spare-node", kNodeOutages},
    {"room-out-of-reach", kNodeOutages},
    {"no-spare-room", "node-away"},
    {"copies-away", "node-away"},
    {"copies-missing", kNodeOutages},
    {"writes-exposed", kNodeOutages},
    {"metadata-copy-behind", kNodeOutages},
    {"copies-rebuilding"},
    {"copies-homeless"},
    {"copies-damaged"},
    {"repair-stalled"},
    {"loss-unknown"},
    {"write-in-doubt"},
    {"log-damaged"},
    {"destage-stuck"},
    {"takeover-held"},
    {"later-copy"},
    {"deletion-stopped"},
    {"etcd-too-small"},
    {"pool-nearly-full"},
    {"pool-filling"},
    {"no-room-to-rebuild"},
    {"domains-unequal"},
    {"throttling"},
    {"node-slow"},
    {"node-flapping"},
    {"node-draining"},
    {"log-replacement"},
    {"host-revoked"},
    {"cache-failed"},
    {"setting-ignored"},
    {"upgrade-incomplete"},
    {"recovery-key-unsaved"},
    {"key-exposed"},
    {"key-change"},
    {"erasure-incomplete"},
    {"schedule-failing"},
    {"guest-not-frozen"},
    {"backup-failing"},
    {"backup-damaged"},
});

// One that is not listed does not compile.
struct ProblemCode {
  consteval ProblemCode(const char* code)  // NOLINT(google-explicit-constructor)
      : text(kProblemKinds
                 .at(std::ranges::find(kProblemKinds, code, &ProblemKind::code) -
                     kProblemKinds.begin())
                 .code) {}

  std::string_view text;
};

pb::Problem& add(pb::ClusterStatus& status, ProblemCode code, pb::Problem::Severity severity,
                 std::string what, std::string why, std::string action);

bool has_problem(const pb::ClusterStatus& status, ProblemCode code);

// Puts the worst trouble first, and each cause before its effects, whose remedy is then the
// cause's. Marks what comes only of maintenance.
void trace_causes(pb::ClusterStatus& status);

// Where the package puts its section. Empty if it has no code.
std::string runbook_link(const pb::Problem& problem);

}  // namespace millpond::admin
