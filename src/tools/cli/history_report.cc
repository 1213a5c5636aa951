#include "tools/cli/history_report.h"

#include <fmt/format.h>

#include "protocol/control/load.h"
#include "tools/cli/output.h"
#include "tools/monitor/history_json.h"

namespace millpond::cli {

void show_history(Context& context, const std::string& disk, Duration since, size_t count) {
  pb::DiskHistoryQuery query;
  query.set_name(disk);
  query.set_since(std::time(nullptr) - since / 1s);
  const pb::DiskHistory history = context.call(control::kDiskHistory, query);
  for (const std::string& trouble : history.left_out()) complain(trouble);
  if (context.json) return print_json(monitor::history_json(history, true));
  if (history.periods().empty()) {
    return fmt::print("No request of {} is on record since {}.\n", disk, date_text(query.since()));
  }
  std::vector periods(history.periods().begin(), history.periods().end());
  std::ranges::stable_sort(periods, std::greater(), [](const pb::HistoryPeriod& period) {
    return std::max(period.read_p99_us(), period.write_p99_us());
  });
  periods.resize(std::min(periods.size(), count));
  std::ranges::sort(periods, {}, &pb::HistoryPeriod::start);
  fmt::print("The worst {} of the {} five-minute periods in which {} had requests:\n",
             periods.size(), history.periods_size(), disk);
  Table table({"FROM", "HOST", ">READS/S", ">WRITES/S", ">DATA/S", ">READ P99", ">WRITE P99",
               ">SLOWEST", "WAITED FOR"});
  const auto ms = [](uint64_t us) {
    return us == 0 ? "-" : fmt::format("{:.1f} ms", static_cast<double>(us) / 1000);
  };
  for (const pb::HistoryPeriod& period : periods) {
    const auto rate = [&](uint64_t requests) {
      return fmt::format("{:.1f}", static_cast<double>(requests) / period.seconds());
    };
    table.add(
        {date_text(period.start()), or_dash(fmt::format("{}", fmt::join(period.hosts(), ","))),
         rate(period.reads()), rate(period.writes()),
         human_size((period.read_bytes() + period.written_bytes()) / period.seconds()),
         ms(period.read_p99_us()), ms(period.write_p99_us()), ms(period.slowest_us()),
         or_dash(period.cause()) + (period.machine().empty() ? "" : " on " + period.machine())});
  }
  table.print();
}

}  // namespace millpond::cli
