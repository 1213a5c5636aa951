#include "host/disk/load_recorder.h"

#include "runtime/base/mix.h"

namespace millpond::disk {
namespace {

using control::kCauses;
using control::kPeriodSeconds;

uint8_t cause_number(std::string_view cause) {
  const auto* found = std::ranges::find(kCauses, cause);
  CHECK(found != kCauses.end());
  return static_cast<uint8_t>(found - kCauses.begin());
}

uint8_t longest_cause(std::span<const Duration> times) {
  return static_cast<uint8_t>(std::ranges::max_element(times) - times.begin());
}

uint32_t clipped(uint64_t count) {
  return static_cast<uint32_t>(std::min<uint64_t>(count, UINT32_MAX));
}

}  // namespace

bool LoadRecorder::count(DiskId disk, bool write, uint64_t bytes, Duration took, bool slow,
                         Time now) {
  if (now >= present_.ends) turn_over(now);
  Tally& tally = present_.disks[disk];
  const uint8_t grade = control::grade_of(took);
  ++tally.requests[write];
  tally.bytes[write] += bytes;
  ++tally.grades[write][grade];
  tally.slowest = std::max(tally.slowest, grade);
  if (!slow) return false;
  tally.unblamed += took;
  return tally.unblamed > tally.blamed / 8;
}

void LoadRecorder::blame(DiskId disk, bool write, std::string_view cause,
                         std::string_view machine) {
  Tally& tally = present_.disks.at(disk);
  tally.blames.push_back(
      {cause_number(cause), write, control::machine_tag(machine), tally.unblamed});
  tally.blamed += std::exchange(tally.unblamed, {});
}

void LoadRecorder::note_finding(std::string_view machine, bool write, std::string_view cause,
                                Duration time) {
  present_.findings[{control::machine_tag(machine), write}][cause_number(cause)] += time;
}

void LoadRecorder::turn_over(Time now) {
  const int64_t second = env_.unix_seconds();
  last_ = std::exchange(present_, {});
  present_.start = second - second % kPeriodSeconds;
  present_.opened = now;
  present_.ends = now + (present_.start + kPeriodSeconds - second) * 1s;
}

uint8_t LoadRecorder::Period::cause_of(const Blame& blame) const {
  if (kCauses[blame.cause] != control::kNodeCause) return blame.cause;
  const auto found = findings.find({blame.machine, blame.write});
  return found == findings.end() ? blame.cause : longest_cause(found->second);
}

control::LoadRow LoadRecorder::Period::row_of(const Tally& tally) const {
  control::LoadRow row{.start = static_cast<uint32_t>(start), .slowest = tally.slowest};
  for (const size_t kind : {0, 1}) {
    row.requests[kind] = clipped(tally.requests[kind]);
    row.kib[kind] = clipped((tally.bytes[kind] + kKiB - 1) / kKiB);
    uint8_t& grade = row.p99[kind] = tally.slowest;
    for (uint64_t above = 0; grade > 0; --grade) {
      above += tally.grades[kind][grade];
      if (above > tally.requests[kind] / 100) break;
    }
  }
  ByCause times{};
  for (const Blame& blame : tally.blames) times[cause_of(blame)] += blame.time;
  row.cause = longest_cause(times);
  absl::flat_hash_map<uint32_t, Duration> machines;
  Duration most{};
  for (const Blame& blame : tally.blames) {
    if (cause_of(blame) != row.cause) continue;
    if (const Duration time = machines[blame.machine] += blame.time; time > most) {
      most = time;
      row.machine = blame.machine;
    }
  }
  return row;
}

pb::LoadBatches LoadRecorder::batches(std::string_view host, SessionId session) {
  if (env_.now() >= present_.ends) turn_over(env_.now());
  pb::LoadBatches all;
  for (const Period* period : {&last_, &present_}) {
    if (period->disks.empty()) continue;
    pb::LoadBatch& batch = *all.add_batches();
    batch.set_source(mix(session, period->opened.time_since_epoch().count()));
    batch.set_closed(period == &last_);
    for (const auto& [disk, tally] : period->disks) {
      control::LoadRow row = period->row_of(tally);
      row.disk = disk;
      row.source = static_cast<uint32_t>(batch.source());
      row.host = control::machine_tag(host);
      if (row.cause != 0 && row.machine == control::machine_tag("")) row.machine = row.host;
      row.check = row.sum();
      control::append(*batch.mutable_rows(), row);
    }
  }
  return all;
}

}  // namespace millpond::disk
