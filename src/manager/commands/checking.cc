// `millpond check`.
#include "manager/commands/checkpoint.h"
#include "manager/commands/commands.h"
#include "manager/commands/lost_groups.h"
#include "manager/commands/pointers.h"
#include "manager/repair/check.h"
#include "manager/repair/loss_finding.h"

namespace millpond::manager {
namespace {

std::string harm_text(const std::string& victim, const cleaner::Harm& harm) {
  return fmt::format(
      "{} {}{}", victim,
      harm.kind == cleaner::Harm::kLost ? "has lost data" : "needs data that is out of reach",
      harm.offset ? fmt::format(", first at byte {}", *harm.offset) : "");
}

}  // namespace

Task<pb::CheckReport> check(Context& context, pb::CheckRequest request) {
  co_await context.roster.refresh(kOperatorPatience);
  cluster::Directory& directory = context.overview.directory();
  if (directory.view().copies() == 0) {
    throw Error(Code::kUnavailable, "the manager has just started");
  }
  Checkpoint checkpoint(context.meta, std::move(request));
  co_await checkpoint.load();
  TaskGroup saver(context.env());
  saver.spawn(checkpoint.keep_saving());
  repair::CheckReport& copies = checkpoint.copies;
  co_await repair::check_copies(context.network, directory, copies);
  pb::CheckReport report;
  report.set_bytes(copies.checked_bytes);
  report.set_mended(copies.mended_segments);
  for (const std::string& problem : copies.problems) report.add_faults(problem);

  const Result<> mapped =
      co_await attempt(has_lost_group(directory) ? map_all_pointers(context)
                                                 : map_pointers_to(context, copies.damaged));
  if (!mapped) {
    report.add_faults(fmt::format("large writes that are not yet destaged may be damaged: {}",
                                  mapped.error().what()));
  }
  cleaner::MapReport& maps = checkpoint.maps;
  // One that is resumed says nothing about the maps that it has read before.
  std::optional<pb::Cluster> before;
  if (mapped && maps.sound_below == 0) before = co_await repair::begin_reading_maps(context.meta);
  co_await context.cleaner.check_maps(
      repair::suspects_of(context.network, directory, context.meta, copies), cleaner::Scope::kAll,
      maps);
  co_await repair::record_loss_finding(context.meta, maps);
  if (before) co_await repair::clear_loss_finding(context.meta, before->loss_finding(), maps);
  if (maps.problems.empty()) co_await attempt(reuse_lost_groups_if_unnamed(context));
  report.set_layers(maps.layers);
  for (const std::string& problem : maps.problems) report.add_faults(problem);
  for (const auto& [victim, harm] : maps.victims) report.add_faults(harm_text(victim, harm));

  meta::Reader reader(context.meta);
  co_await reader.scan<pb::Disk>(meta::disks(), [&](const pb::Disk& disk) {
    if (disk.loss().empty()) return;
    report.add_faults(fmt::format("disk {} is down: {}", disk.name(), disk.loss()));
  });
  saver.cancel();
  co_await attempt(checkpoint.erase());
  co_return report;
}

}  // namespace millpond::manager
