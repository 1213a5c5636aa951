#include "node/log/skipped.h"

#include <spdlog/spdlog.h>

#include "runtime/base/probe.h"

namespace millpond::logstore {
namespace {

// Returns whether that is news.
bool add_findings(Index& index, DiskId id, pb::SkippedLog& skipped) {
  Seq acknowledged = index.marks().of({id, skipped.epoch()});
  Seq last = acknowledged;
  if (const Index::Disk* disk = index.find(id); disk && disk->epochs.contains(skipped.epoch())) {
    for (const Entry& entry : disk->epochs.at(skipped.epoch())) {
      acknowledged = std::max(acknowledged, entry.mark);
      last = std::max(last, entry.seq);
    }
  }
  const auto before = std::pair(skipped.has_more(), skipped.was_acknowledged());
  if (last > skipped.last()) skipped.set_has_more(true);
  if (acknowledged > skipped.last()) skipped.set_was_acknowledged(true);
  return before != std::pair(skipped.has_more(), skipped.was_acknowledged());
}

}  // namespace

bool has_unreported(const Index::Disk& disk) {
  return std::ranges::any_of(disk.skipped, [&](const auto& each) {
    const auto& [epoch, skipped] = each;
    return !skipped.has_more() && disk.epochs.contains(epoch);
  });
}

Task<> report_skipped(meta::Client meta, Index& index, const meta::Versioned<pb::Disk>& disk) {
  if (disk.record.skipped_logs().empty()) co_return;
  pb::Disk next = disk.record;
  bool is_news = false;
  for (pb::SkippedLog& skipped : *next.mutable_skipped_logs()) {
    if (skipped.node() == index.node()) is_news |= add_findings(index, next.id(), skipped);
  }
  if (!is_news) co_return;
  meta::Transaction transaction(meta);
  transaction.expect(meta::disks() / next.id(), disk.revision);
  transaction.put(meta::disks() / next.id(), next);
  if (!co_await transaction.commit()) co_return;
  probe("log.skipped_records_reported");
  spdlog::error("this log has writes that disk {} has gone on without, and keeps them",
                next.name());
}

}  // namespace millpond::logstore
