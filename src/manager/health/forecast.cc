#include "manager/health/forecast.h"

#include <limits>

#include "manager/health/growth.h"
#include "manager/health/problems.h"
#include "manager/health/unusable_room.h"
#include "runtime/base/wording.h"

namespace millpond::manager {
namespace {

constexpr Duration kBetweenPeaks = 5min;
constexpr int kRestPerCount = 99;
// Time enough to buy drives. The rule in packaging/prometheus/alerts.yml has the same.
constexpr double kWarnBelowDays = 30;

meta::Key<pb::DailyPeaks> peaks_key() { return {"peaks"}; }

}  // namespace

int64_t Forecast::today() const { return context_.env().unix_seconds() / (24h / 1s); }

Task<std::optional<cleaner::Contents>> Forecast::contents() {
  const Semaphore::Permit turn = co_await counting_.acquire();
  const Time began = context_.env().now();
  if (began < good_until_) co_return contents_;
  contents_ = co_await context_.cleaner.contents();
  const Time now = context_.env().now();
  if (contents_) good_until_ = now + kRestPerCount * count_time_.after(now - began);
  co_return contents_;
}

Task<std::optional<Forecast::Basis>> Forecast::read() {
  const std::optional<cleaner::Contents> now = co_await contents();
  if (!now) co_return std::nullopt;
  meta::Reader reader(context_.meta);
  const auto peaks = (co_await reader.get(peaks_key())).value_or(meta::Versioned<pb::DailyPeaks>());
  co_return Basis{*now, growth_of(peaks.record, today()), recent_peak(peaks.record, today())};
}

Task<> Forecast::record_peak() {
  const std::optional<cleaner::Contents> now = co_await contents();
  if (!now) co_return;
  meta::Reader reader(context_.meta, meta::Urgency::kAtLeisure);
  auto peaks = (co_await reader.get(peaks_key())).value_or(meta::Versioned<pb::DailyPeaks>());
  if (!note_peak(peaks.record, today(), now->live())) co_return;
  meta::Transaction transaction(context_.meta);
  transaction.expect(peaks_key(), peaks.revision);
  transaction.put(peaks_key(), peaks.record);
  co_await transaction.commit();
}

Task<> Forecast::keep_history(std::function<bool()> leads) {
  for (;;) {
    co_await context_.env().sleep(kBetweenPeaks);
    if (leads()) co_await attempt(record_peak());
  }
}

void judge_capacity(pb::ClusterStatus& status, const pb::ClusterView& view,
                    const Forecast::Basis& basis) {
  const cleaner::Contents& now = basis.contents;
  pb::Capacity& capacity = *status.mutable_capacity();
  pb::Contents& contents = *capacity.mutable_contents();
  contents.set_image_bytes(now.images);
  contents.set_desktop_bytes(now.desktops);
  contents.set_snapshot_bytes(now.snapshots);
  contents.set_garbage_bytes(now.garbage);
  if (now.live() != 0) {
    contents.set_compression_ratio(static_cast<double>(now.uncompressed) /
                                   static_cast<double>(now.live()));
  }
  if (basis.growth) capacity.set_growth_bytes_per_day(*basis.growth);
  const double growth = basis.growth.value_or(0);
  if (growth < 1) return capacity.set_days_left(std::numeric_limits<double>::infinity());
  if (!status.has_writable_bytes()) return;
  // Garbage is room, and the pool is full once the day's peak does not fit.
  const uint64_t most = now.live() + now.garbage + status.writable_bytes();
  const uint64_t left = most - std::clamp(basis.recent_peak, now.live(), most);
  capacity.set_days_left(static_cast<double>(left) / growth);
  if (capacity.days_left() >= kWarnBelowDays) return;
  add(status, "pool-filling", pb::Problem::WARNING,
      "the pool will be full in " + count_text(static_cast<uint64_t>(capacity.days_left()), "day"),
      fmt::format("its data grows by {} a day, and {} is left",
                  human_size(static_cast<uint64_t>(growth)), human_size(left)),
      advice_on_drives(view));
}

}  // namespace millpond::manager
