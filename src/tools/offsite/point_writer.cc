#include "tools/offsite/point_writer.h"

#include "protocol/keys/names.h"
#include "tools/offsite/comparison.h"

namespace millpond::offsite {
namespace {

// Of the bases that are not below the snapshot. Each costs a few reads of the metadata.
constexpr int kMostBranchesWeighed = 3;
// Less is quicker to store again than to look for in the bucket.
constexpr uint64_t kLeastBytesToCompare = kMiB;
constexpr uint64_t kBytesForAThread = 8 * kMiB;
constexpr uint64_t kMostBytesOfShortWork = 512 * kMiB;

}  // namespace

PointWriter::PointWriter(WriterTools& tools, pb::BackupOrder order, pb::BackupReport& report)
    : tools_(tools),
      env_(tools.source.meta.env),
      order_(std::move(order)),
      report_(report),
      source_(tools.source, order_.snapshot()) {}

Task<> PointWriter::run() {
  co_await source_.open();
  for (const pb::BackupBase& base : co_await rank_bases()) {
    if (co_await write_on(base)) co_return report_.set_state(pb::BackupReport::WHOLE);
    if (base.can_be_made()) co_return report_.set_state(pb::BackupReport::LACKS_IMAGE);
  }
  throw Error(Code::kUnavailable, "the restore point that it builds on was removed meanwhile");
}

// Nearest first, and an empty disk last.
Task<std::vector<pb::BackupBase>> PointWriter::rank_bases() {
  std::multimap<uint64_t, pb::BackupBase> by_distance;
  int branches = 0;
  for (const pb::BackupBase& base : order_.bases()) {
    const pb::Snapshot& snapshot = base.snapshot();
    if (!source_.lies_on(snapshot.layer()) &&
        (base.is_image() || snapshot.name().empty() || ++branches > kMostBranchesWeighed)) {
      continue;
    }
    const Result<uint64_t> distance = co_await attempt(source_.distance_from(snapshot));
    if (distance) {
      by_distance.emplace(*distance, base);
    } else if (distance.error().code() != Code::kNotFound) {
      throw Error(distance.error());
    }
  }
  std::vector<pb::BackupBase> bases;
  bases.reserve(by_distance.size() + 1);
  for (auto& [distance, base] : by_distance) bases.push_back(std::move(base));
  bases.emplace_back();
  co_return bases;
}

Task<> PointWriter::await_turn(uint64_t bytes) {
  const Semaphore::Permit first_in_line = co_await tools_.waiting_for_turn.acquire();
  while (tools_.bytes_per_second != 0 && env_.now() < tools_.next_turn) {
    co_await env_.sleep_until(std::min(tools_.next_turn, env_.now() + 100ms));
  }
  if (tools_.bytes_per_second == 0) co_return;
  tools_.next_turn = env_.now() + 1us * (bytes * 1'000'000 / tools_.bytes_per_second);
}

Task<PackedRanges> PointWriter::fetch(std::vector<bucket::Range> ranges) {
  uint64_t bytes = 0;
  for (const bucket::Range& range : ranges) bytes += range.length;
  co_await await_turn(bytes);
  PackedRanges packed = co_await source_.fetch(std::move(ranges));
  report_.set_done_bytes(std::min(report_.done_bytes() + bytes, report_.total_bytes()));
  co_return packed;
}

bucket::Source PointWriter::source_for(const Remote<PointWriter>& remote,
                                       const std::stop_token& stop,
                                       std::vector<bucket::Change> changes, int threads) {
  const auto read = [remote, stop](std::span<const bucket::Range> ranges, std::span<uint8_t> to) {
    const auto fetch = [wanted = std::vector(ranges.begin(), ranges.end())](PointWriter& writer) {
      return writer.fetch(wanted);
    };
    call_and_block(remote, stop, fetch).unpack(to);
  };
  return {std::move(changes), read, threads};
}

Task<> PointWriter::prefer_last(pb::RestorePoint& point, std::vector<bucket::Change>& changes) {
  const Semaphore::Permit threads = co_await tools_.threads_of_long.acquire(bucket::kUsualThreads);
  const auto base = point.has_base() ? std::optional(point.base()) : std::nullopt;
  const auto compare = [order = order_, remote = remote_, base, changes](
                           const bucket::Repository& shared, const std::stop_token& stop) {
    const auto repository = shared.with_keys(from_messages(order.keys()));
    if (!repository->is_whole(order.last())) return changes;
    const std::optional<pb::RestorePoint> last = repository->find(order.last());
    // Past the last point's end, the base may have data that it lacks.
    if (!last || last->size() > order.point().size() ||
        (base && last->size() < order.point().size())) {
      return changes;
    }
    return changes_since_point(*repository, order.last(), base,
                               source_for(remote, stop, changes, bucket::kUsualThreads));
  };
  auto fewer = co_await attempt(tools_.bucket.run(order_.access(), compare));
  // A point that is gone or damaged is no base, and no reason to make no backup.
  if (!fewer && fewer.error().code() == Code::kUnavailable) throw Error(fewer.error());
  if (!fewer || data_bytes_in(*fewer) >= data_bytes_in(changes)) co_return;
  changes = std::move(*fewer);
  *point.mutable_base() = order_.last();
}

Task<bool> PointWriter::write_on(pb::BackupBase base) {
  pb::RestorePoint point = order_.point();
  if (base.has_point()) *point.mutable_base() = base.point();
  if (base.is_image()) *point.mutable_image() = base.point();
  std::vector<bucket::Change> changes = co_await source_.changes_since(base.snapshot());
  report_.set_total_bytes(data_bytes_in(changes));
  if (order_.has_last() && report_.total_bytes() >= kLeastBytesToCompare) {
    co_await prefer_last(point, changes);
    report_.set_total_bytes(data_bytes_in(changes));
  }
  report_.clear_done_bytes();

  const packing::KeyName name = keys::name_of(order_.key());
  const packing::Key key = *(co_await tools_.source.pool.keys().get({name})).find(name);
  const int threads = static_cast<int>(std::clamp<uint64_t>(
      ceil_div(report_.total_bytes(), kBytesForAThread), 1, WriterTools::kMostThreads));
  Semaphore& share = report_.total_bytes() > kMostBytesOfShortWork ? tools_.threads_of_long
                                                                   : tools_.threads_of_short;
  const Semaphore::Permit permit = co_await share.acquire(threads);
  auto write = [remote = remote_, point, key, threads, changes = std::move(changes),
                keys = from_messages(order_.keys())](const bucket::Repository& shared,
                                                     const std::stop_token& stop) mutable {
    return shared.with_keys(keys)->write(point, key,
                                         source_for(remote, stop, std::move(changes), threads));
  };
  const auto written = co_await attempt(tools_.bucket.run(order_.access(), std::move(write)));
  if (!written && written.error().code() != Code::kStale) throw Error(written.error());
  if (written) *report_.mutable_image() = written->image();
  co_return written.has_value();
}

}  // namespace millpond::offsite
