#include <fmt/format.h>

#include "runtime/base/wording.h"
#include "storm/report.h"

namespace millpond::bench {
namespace {

std::string heading(const Report& report) {
  std::string text =
      fmt::format("Boot storm, {}{}{}: {} desktops from {} {}images", report.workload,
                  report.held_out ? ", held out" : "", report.closed_loop ? ", closed loop" : "",
                  report.desktops, report.images, report.patched ? "patched " : "");
  if (report.booted_before) text += " that have booted before";
  if (report.hosts > 0) text += fmt::format(" on {} hosts", report.hosts);
  if (report.morning > 1) text += fmt::format(", morning {}", report.morning);
  if (report.old) text += fmt::format(", a month old in a pool {}% full", report.pool_percent);
  if (report.aged_bytes > 0) text += fmt::format(", aged by {}", human_size(report.aged_bytes));
  text += fmt::format(", {:.1f} s, seed {}\n", report.seconds, report.seed);
  if (report.warm_hosts > 0) {
    text += fmt::format("Hosts whose caches were not cold: {}. {}\n", report.warm_hosts,
                        report.old ? "Restart them during a wait for --start-at."
                                   : "A spare host would avoid that.");
  }
  return text;
}

std::string row(std::string_view label, const Histogram& latencies) {
  if (latencies.count() == 0) return {};
  return fmt::format("{:<22}{:>10}{:>10.2f}{:>10.2f}{:>10.2f}{:>10.2f}\n", label, latencies.count(),
                     in_ms(latencies.quantile(0.5)), in_ms(latencies.quantile(0.99)),
                     in_ms(latencies.quantile(0.999)), in_ms(latencies.max()));
}

std::string latency_table(const Report& report) {
  const Tally& tally = report.tally;
  std::string text = fmt::format("{:<22}{:>10}{:>10}{:>10}{:>10}{:>10}\n", "Latency, ms", "count",
                                 "p50", "p99", "p99.9", "max");
  text += row("writes", tally.latencies.writes) + row("reads", tally.latencies.reads) +
          row("flushes and trims", tally.latencies.others);
  if (tally.reconnections > 0) {
    text += row("writes, other hosts", report.undisturbed.writes);
    text += row("reads, other hosts", report.undisturbed.reads);
  }
  return text + row("time to desktop", tally.time_to_desktop) +
         row("  waiting for I/O", tally.wait_to_desktop) +
         row("each one's whole wait", tally.wait) + row("snapshots", tally.snapshots) +
         row("the client's own lag", tally.lag);
}

std::string minute_table(const Report& report) {
  constexpr size_t kSeconds = 60;
  if (report.timeline.size() < kSeconds) return {};
  std::string text = fmt::format("\n{:<8}{:>10}{:>11}{:>11}{:>10}{:>10}{:>10}{:>11}{:>10}\n",
                                 "Minute", "writes", "write p50", "write p99", "read p50",
                                 "read p99", "MiB sent", "to drives", "kept");
  Totals before;
  for (size_t minute = 0; minute < report.timeline.size() / kSeconds; ++minute) {
    Latencies sum;
    for (size_t i = 0; i < kSeconds; ++i) sum += report.timeline[minute * kSeconds + i];
    text += fmt::format("{:<8}{:>10}{:>11.2f}{:>11.2f}{:>10.2f}{:>10.2f}", minute + 1,
                        sum.writes.count(), in_ms(sum.writes.quantile(0.5)),
                        in_ms(sum.writes.quantile(0.99)), in_ms(sum.reads.quantile(0.5)),
                        in_ms(sum.reads.quantile(0.99)));
    if (minute < report.minutes.size()) {
      const Totals& now = report.minutes[minute];
      const auto written = [](const Totals& at) {
        return at.devices.log_bytes + at.devices.pool_bytes;
      };
      text += fmt::format("{:>10}{:>11}{:>10}", (now.sent_bytes - before.sent_bytes) / kMiB,
                          (written(now) - written(before)) / kMiB,
                          (now.devices.kept_bytes - before.devices.kept_bytes) / int64_t{kMiB});
      before = now;
    }
    text += "\n";
  }
  return text;
}

std::string usage_table(const Report& report) {
  std::string text = fmt::format("{:<22}{:>10}{:>10}{:>20}{:>10}\n", "Role", "processes", "cores",
                                 "CPU us a request", "memory");
  for (const auto& [name, role] : usage_by_role(report)) {
    text += fmt::format("{:<22}{:>10}{:>10.2f}{:>20.1f}{:>10}\n", name, role.processes, role.cores,
                        role.cpu_us_per_request, human_size(role.peak_memory_bytes));
  }
  return text;
}

template <class... Args>
std::string line(std::string_view label, fmt::format_string<Args...> format, Args&&... args) {
  return fmt::format("{:<22}{}\n", label, fmt::format(format, std::forward<Args>(args)...));
}

std::string figures(const Report& report) {
  const Summary summary(report);
  const Tally& tally = report.tally;
  std::string text = line("Rate", "{:.0f} writes and {:.0f} reads a second",
                          summary.writes_per_second, summary.reads_per_second);
  if (tally.never_issued > 0) {
    text += line("Overloaded", "{} requests were still queued at the end", tally.never_issued);
  }
  text += line("Worst disk", "{}: p99 {:.2f} ms, max {:.2f} ms", report.worst_disk.name,
               report.worst_disk.p99_ms, report.worst_disk.max_ms);
  if (tally.reconnections > 0) {
    text += line("Reconnections", "{}; the longest stall was {:.0f} ms", tally.reconnections,
                 summary.longest_stall_ms);
  }
  if (report.clones > 0)
    text += line("Clones", "{} in {:.2f} s", report.clones, report.clone_seconds);
  if (report.settle_seconds > 0)
    text += line("At rest", "{:.0f} s after the storm", report.settle_seconds);
  if (report.devices.log_bytes > 0) {
    text += line("Write amplification", "{:.2f}, all copies: {} became {} of log and {} of pool",
                 summary.write_amplification, human_size(tally.written_bytes),
                 human_size(report.devices.log_bytes), human_size(report.devices.pool_bytes));
    text +=
        line("Kept in the pools", "{:.2f} raw bytes for each written", summary.kept_per_written);
    text += line("Log wraps", "{:.1f}", summary.log_wraps);
  }
  return text;
}

std::string traffic(const Report& report) {
  const Summary summary(report);
  std::string text;
  if (summary.fetched_bytes > 0) {
    text += line("Network", "{:.2f} bytes for each guest byte; {:.2f} sent for each written",
                 summary.network_per_guest_byte, summary.sent_per_written);
    text += line(
        "Fetched by hosts", "{}: {:.1f}% of images' bytes read, {:.2f} times their distinct ones",
        human_size(summary.fetched_bytes), 100 * summary.fetched_share, summary.fetched_per_needed);
  }
  if (report.node_reads > 0) {
    text += line("Waited for", "{} requests to nodes, by the mean desktop's reads",
                 report.node_reads / report.desktops);
  }
  if (summary.device_writes_per_written > 0) {
    text += line("Devices, in the storm",
                 "{:.2f} bytes written for each written; {:.2f} read for each read",
                 summary.device_writes_per_written, summary.device_reads_per_read);
  }
  return text;
}

std::string list(std::string_view label, const Incidents& incidents) {
  std::string text = line(label, "{}", incidents.count);
  for (const std::string& what : incidents.first) text += fmt::format("  {}\n", what);
  return text;
}

std::string verdict(const Report& report) {
  const Tally& tally = report.tally;
  const std::string failures =
      tally.failures.count > 0 ? list("Failed commands", tally.failures) : "";
  if (!report.right()) return failures + list("WRONG READS", tally.wrong_reads);
  return failures + line("Verified", "every byte was right: {} read in the storm, {} read back",
                         human_size(tally.read_bytes), human_size(tally.read_back_bytes));
}

}  // namespace

std::string to_text(const Report& report) {
  return fmt::format("{}\n{}\n{}\n{}{}{}", heading(report),
                     latency_table(report) + minute_table(report), usage_table(report),
                     figures(report), traffic(report), verdict(report));
}

}  // namespace millpond::bench
