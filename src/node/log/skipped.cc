#include "node/log/skipped.h"

#include <spdlog/spdlog.h>

#include "protocol/meta/keys.h"
#include "runtime/base/probe.h"

namespace millpond::logstore {
namespace {

bool has_more_than(const pb::SkippedLog& skipped, NodeId node, const Index::Disk* held) {
  if (skipped.node() != node || held == nullptr) return false;
  const auto entries = held->epochs.find(skipped.epoch());
  return entries != held->epochs.end() &&
         entries->second.upper_bound(skipped.last()) != entries->second.end();
}

}  // namespace

bool has_skipped_records(NodeId node, const Index& index, const pb::Release& release) {
  return std::ranges::any_of(release.skipped_logs(), [&](const pb::SkippedLog& skipped) {
    return has_more_than(skipped, node, index.find(release.disk()));
  });
}

Task<bool> report_skipped(meta::Client meta, NodeId node, const Index& index,
                          meta::Versioned<pb::Disk> disk) {
  const Index::Disk* held = index.find(disk.record.id());
  const auto has_more = [&](const pb::SkippedLog& skipped) {
    return has_more_than(skipped, node, held);
  };
  auto& all = *disk.record.mutable_skipped_logs();
  const auto rest = std::remove_if(all.begin(), all.end(), has_more);
  if (rest == all.end()) co_return true;
  all.erase(rest, all.end());
  disk.record.set_doubtful_term(disk.record.term());
  meta::Transaction transaction(meta);
  transaction.expect(meta::disks() / disk.record.id(), disk.revision);
  transaction.put(meta::disks() / disk.record.id(), disk.record);
  if (!co_await transaction.commit()) co_return false;
  probe("log.skipped_records_reported");
  spdlog::error("this log has writes that disk {} has gone on without", disk.record.name());
  co_return true;
}

}  // namespace millpond::logstore
