#include "tools/offsite/removal_notes.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "manager/commands/sites.h"
#include "protocol/meta/lifecycle.h"
#include "protocol/meta/standby.h"
#include "runtime/io/usual_time.h"

namespace millpond::offsite {
namespace {

// A comparison lists all the bucket's notices, so it gets this part of the time.
constexpr int kRestPerComparison = 30;
constexpr Duration kLeastBetweenComparisons = 2s;
constexpr Duration kMostBetweenComparisons = 5min;

Task<bool> has_changed(meta::Reader& reader, std::string prefix, meta::Bookmark since) {
  const auto keys = co_await reader.changed_keys(std::move(prefix), since);
  co_return !keys || !keys->empty();
}

// A clone names the disk, so it is not one that the metadata has forgotten. False if it is here.
Task<bool> note_removed_image(manager::Context& context, const pb::BackupJob& job) {
  meta::Reader reader(context.meta);
  const auto holder = co_await reader.get(meta::disks() / job.disk());
  if (holder && !meta::is_gone(holder->record)) co_return false;
  pb::Disk former;
  former.set_id(holder ? meta::first_id_of(holder->record) : job.disk());
  former.set_name(job.removed_from());
  former.set_snapshots_taken(1);
  meta::Transaction transaction(context.meta);
  transaction.expect(meta::disks() / job.disk(), holder ? holder->revision : 0);
  co_await manager::leave_notice(context, reader, transaction, former, pb::DiskNotice::REMOVED);
  if (!co_await transaction.commit()) throw Error(Code::kUnavailable, "its disk has changed");
  co_return true;
}

}  // namespace

bucket::Notice notice_from(const pb::DiskNotice& left, uint64_t site) {
  return {{left.tenant(), site, left.first_id()},
          static_cast<bucket::Fate>(left.fate()),
          left.generation(),
          left.taken_at(),
          static_cast<uint64_t>(left.order()),
          left.took_over(),
          left.taken()};
}

std::optional<bucket::Notice> correction_of(const bucket::Notice& last, const pb::Standby* standby,
                                            const meta::Ancestry& ancestry) {
  bucket::Notice later = last;
  ++later.order;
  if (standby != nullptr) {
    // It claims nothing, so it cannot undo a removal.
    if (last.fate != bucket::Fate::kHeld || standby->snapshot().empty()) return std::nullopt;
    later.fate = bucket::Fate::kGivenUp;
    return later;
  }
  const auto [generation, number] = meta::takeover_by(last.series.site, ancestry);
  if (last.fate == bucket::Fate::kHeld && last.generation == generation) return std::nullopt;
  later.fate = bucket::Fate::kHeld;
  later.generation = generation;
  later.taken_at = number;
  return later;
}

Task<> RemovalNotes::cover(pb::BackupJob job, Time asked) {
  if (!job.removed_from().empty()) {
    if (co_await note_removed_image(context_, job)) asked = context_.env().now();
  }
  co_await look_.since(asked, [this] { return compare(); });
}

Task<> RemovalNotes::compare_if_due() {
  meta::Reader reader(context_.meta);
  const Time now = context_.env().now();
  if (now < next_comparison_) {
    if (!co_await has_changed(reader, meta::disk_names().text, compared_at_) &&
        !co_await has_changed(reader, meta::disk_notices().text, compared_at_)) {
      co_return;
    }
  }
  co_await look_.since(now, [this] { return compare(); });
}

Task<> RemovalNotes::compare() {
  meta::Reader first(context_.meta);
  const meta::Bookmark here = co_await first.bookmark();
  const pb::BucketAccess access = access_to(options_);
  const auto list = [](bucket::Repository& repository, const std::stop_token&) {
    return repository.notices();
  };
  bucket::Notices notices = co_await bucket_.run(access, list);

  // Read after the listing, so it is later than each of those.
  meta::Reader reader(context_.meta);
  const auto cluster = co_await reader.get(meta::cluster_key());
  if (!cluster) co_return;
  const uint64_t site = cluster->record.id();
  std::map<uint64_t, bucket::Notice> news;
  co_await reader.scan<pb::DiskNotice>(meta::disk_notices(), [&](const pb::DiskNotice& left) {
    const bucket::Notice notice = notice_from(left, site);
    const bucket::Notice* told = notices.find(left.first_id(), site);
    if (told == nullptr || notice.outranks(*told)) notices.add(news[left.first_id()] = notice);
  });
  if (!notices.empty()) {
    co_await reader.scan<pb::Disk>(meta::disks(), [&](const pb::Disk& disk) {
      const bucket::Notice* last = notices.find(meta::first_id_of(disk), site);
      if (last == nullptr || meta::is_gone(disk)) return;
      const auto later =
          correction_of(*last, disk.has_standby() ? &disk.standby() : nullptr, disk.ancestry());
      if (later) news[last->series.disk] = *later;
    });
  }
  const auto tell = [news](bucket::Repository& repository, const std::stop_token&) {
    const auto all = std::views::values(news);
    repository.add_notices({all.begin(), all.end()});
  };
  co_await bucket_.run(access, tell);
  next_comparison_ = context_.env().now() + kMostBetweenComparisons;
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
    const Result<> done = co_await attempt(compare_if_due());
    rest = (done ? kRestPerComparison : 1) * usual.after(env.now() - began);
    const std::string trouble = done ? "" : done.error().what();
    if (std::exchange(last_trouble, trouble) != trouble && !done) {
      spdlog::warn("the bucket cannot be told of removed disks: {}", trouble);
    }
  }
}

}  // namespace millpond::offsite
