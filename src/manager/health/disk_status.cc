#include "manager/health/disk_status.h"

#include <fmt/format.h>

#include "protocol/meta/doubt.h"
#include "protocol/meta/skipping.h"

namespace millpond::manager {
namespace {

using pb::Problem;

std::string tally_text(const Census::Tally& tally) {
  return disks_text(tally.disks, tally.example);
}

}  // namespace

void judge_disks(pb::ClusterStatus& status, const Census::Count& count) {
  status.mutable_capacity()->set_provisioned_bytes(count.provisioned_bytes);
  status.set_lost_disks(count.lost.disks);
  status.set_exposed_disks(count.exposed.disks);
  status.set_stranded_disks(count.stranded.disks);
  if (count.lost.disks != 0) {
    add(status, "log-records-lost", Problem::UNAVAILABLE,
        "log records are lost for " + tally_text(count.lost), count.loss,
        "bring back the nodes that had them, or give them up with `millpond disk accept-loss`");
  }
  if (count.doubtful.disks != 0) {
    add(status, "write-in-doubt", Problem::WARNING,
        "a last write may be missing from " + tally_text(count.doubtful),
        std::string(meta::kDoubtWords),
        "check the guest's data, and then clear this with `millpond disk accept-loss`");
  }
  if (count.shut.disks != 0) {
    add(status, "log-awaited", Problem::UNAVAILABLE,
        "a log is awaited for " + tally_text(count.shut),
        count.wait.substr(0, count.wait.find(": ")),
        count.awaited.empty()
            ? "start that node, or mend the network to it. If `start-without` has not helped, no "
              "other log can tell: give it up with `millpond node remove --force`"
            : meta::start_or_skip(count.awaited));
  }
  if (count.stuck.disks != 0) {
    add(status, "destage-stuck", Problem::DEGRADED,
        "the log cannot be destaged for " + tally_text(count.stuck), count.obstacle,
        "make room, bring back what it names, or run `millpond check`; a disk that has lost its "
        "map "
        "must be reset or removed");
  }
  if (count.exposed.disks != 0) {
    add(status, "writes-exposed", Problem::DEGRADED,
        "recent writes lack a copy on " + tally_text(count.exposed),
        "a node that had them in its log has stopped or restarted",
        "wait while their hosts destage them");
  }
  if (count.stranded.disks != 0) {
    add(status, "disks-stranded", Problem::DEGRADED, "no host serves " + tally_text(count.stranded),
        "the owner has stopped", "wait for another host to take over, or start one");
  }
}

}  // namespace millpond::manager
