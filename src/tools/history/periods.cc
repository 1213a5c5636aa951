#include "tools/history/periods.h"

namespace millpond::histories {

pb::DiskHistory history_of(std::string_view rows, const std::map<uint32_t, std::string>& names,
                           int64_t now) {
  using control::LoadRow;
  using control::top_us_of;
  const auto requests = [](const LoadRow& row) {
    return uint64_t{row.requests[0]} + row.requests[1];
  };
  std::map<int64_t, std::map<uint32_t, LoadRow>> latest;  // by start and source
  for (const LoadRow& row : load_all<LoadRow>(bytes_in(rows))) {
    LoadRow& kept = latest[row.start][row.source];
    if (requests(row) >= requests(kept)) kept = row;
  }
  const auto name_of = [&](uint32_t tag) { return names.contains(tag) ? names.at(tag) : ""; };
  pb::DiskHistory history;
  for (const auto& [start, sources] : latest) {
    pb::HistoryPeriod& period = *history.add_periods();
    period.set_start(start);
    period.set_seconds(std::clamp<int64_t>(now + 1 - start, 1, control::kPeriodSeconds));
    for (const auto& [source, row] : sources) {
      period.set_reads(period.reads() + row.requests[0]);
      period.set_writes(period.writes() + row.requests[1]);
      period.set_read_bytes(period.read_bytes() + row.kib[0] * kKiB);
      period.set_written_bytes(period.written_bytes() + row.kib[1] * kKiB);
      if (row.requests[0] > 0) {
        period.set_read_p99_us(std::max(period.read_p99_us(), top_us_of(row.p99[0])));
      }
      if (row.requests[1] > 0) {
        period.set_write_p99_us(std::max(period.write_p99_us(), top_us_of(row.p99[1])));
      }
      if (top_us_of(row.slowest) > period.slowest_us()) {
        period.set_slowest_us(top_us_of(row.slowest));
        const bool is_known = row.cause < control::kCauses.size();
        period.set_cause(std::string(is_known ? control::kCauses[row.cause] : ""));
        period.set_machine(name_of(row.machine));
      }
      const std::string host = name_of(row.host);
      if (!host.empty() && std::ranges::count(period.hosts(), host) == 0) period.add_hosts(host);
    }
    std::ranges::sort(*period.mutable_hosts());
  }
  return history;
}

}  // namespace millpond::histories
