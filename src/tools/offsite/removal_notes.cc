#include "tools/offsite/removal_notes.h"

#include <absl/container/flat_hash_set.h>
#include <spdlog/spdlog.h>

#include "protocol/admin/backups.h"
#include "protocol/meta/lifecycle.h"
#include "protocol/meta/standby.h"
#include "runtime/io/usual_time.h"

namespace millpond::offsite {
namespace {

// A comparison lists all the bucket's records, so it gets this part of the time.
constexpr int kRestPerComparison = 30;
constexpr Duration kLeastBetweenComparisons = 2s;
constexpr Duration kMostBetweenComparisons = 5min;

Task<bool> has_changed(meta::Reader& reader, std::string prefix, meta::Bookmark since) {
  const auto keys = co_await reader.changed_keys(std::move(prefix), since);
  co_return !keys || !keys->empty();
}

}  // namespace

Task<> RemovalNotes::compare(bool after_backups) {
  meta::Reader first(context_.meta);
  const meta::Bookmark here = co_await first.bookmark();
  if (!co_await has_changed(first, meta::disk_names().text, compared_at_) &&
      !(after_backups && co_await has_changed(first, meta::backup_jobs().text, compared_at_))) {
    co_return;
  }
  const pb::BucketAccess access = access_to(options_);
  const auto list = [](bucket::Repository& repository, const std::stop_token&) {
    return repository.series();
  };
  std::vector<bucket::SeriesState> changes = co_await bucket_.run(access, list);

  // Read after the listing, so each of those disks was there before.
  meta::Reader reader(context_.meta);
  const auto cluster = co_await reader.get(meta::cluster_key());
  if (!cluster) co_return;
  std::erase_if(changes, [&](const bucket::SeriesState& each) {
    return each.series.site != cluster->record.id() || !each.has_points;
  });
  absl::flat_hash_set<uint64_t> present;
  if (!changes.empty()) {
    co_await reader.scan<pb::Disk>(meta::disks(), [&](const pb::Disk& disk) {
      if (!meta::is_gone(disk)) present.insert(meta::first_id_of(disk));
    });
  }
  std::erase_if(changes, [&](const bucket::SeriesState& each) {
    return present.contains(each.series.disk) != (each.is_removed || each.is_lost);
  });
  // Metadata that has gone back in time lacks disks that nobody has removed.
  for (bucket::SeriesState& each : changes) {
    const bool is_absent = !present.contains(each.series.disk);
    each.is_lost = is_absent && cluster->record.deletion_stopped();
    each.is_removed = is_absent && !each.is_lost;
  }
  const auto note = [changes](bucket::Repository& repository, const std::stop_token&) {
    repository.note_removals(changes);
  };
  co_await bucket_.run(access, note);
  compared_at_ = here;
}

Task<> RemovalNotes::keep_up(std::function<bool()> leads) {
  Env& env = context_.env();
  std::string last_trouble;
  UsualTime usual;
  for (Duration rest{};;) {
    co_await env.sleep(
        std::clamp(std::exchange(rest, {}), kLeastBetweenComparisons, kMostBetweenComparisons));
    if (!leads()) continue;
    const Time began = env.now();
    const Result<> done = co_await attempt(look_.since(began, [this] { return compare(true); }));
    rest = (done ? kRestPerComparison : 1) * usual.after(env.now() - began);
    const std::string trouble = done ? "" : done.error().what();
    if (std::exchange(last_trouble, trouble) != trouble && !done) {
      spdlog::warn("the bucket cannot be told of removed disks: {}", trouble);
    }
  }
}

}  // namespace millpond::offsite
