// `millpond top`.
#include <absl/strings/str_split.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include "tools/cli/commands.h"
#include "tools/cli/top_report.h"
#include "tools/monitor/activity_json.h"

namespace millpond::cli {
namespace {

struct Arguments {
  double seconds = 1;
  std::optional<uint32_t> count;
  std::vector<std::string> disks;
};

// Overwrites the last frame in place, cut to the terminal's size.
void draw(const monitor::Observer::View& view) {
  winsize size{};
  if (ioctl(STDOUT_FILENO, TIOCGWINSZ, &size) != 0 || size.ws_row == 0 || size.ws_col == 0) {
    size = {.ws_row = 24, .ws_col = 80};
  }
  std::vector<std::string> lines = absl::StrSplit(top_text(view, size.ws_row - 1), '\n');
  lines.resize(std::min<size_t>(lines.size(), size.ws_row - 1));
  std::string frame = "\x1b[H";
  for (const std::string& line : lines) frame += "\x1b[2K" + line.substr(0, size.ws_col) + "\n";
  fmt::print("{}\x1b[J", frame);
}

Task<> watch(rpc::Network& network, Context& context, Arguments arguments) {
  Env& env = network.env();
  const bool live = !context.json && !arguments.count && isatty(STDOUT_FILENO) != 0;
  const uint32_t count = arguments.count.value_or(1);
  const Duration interval = from_seconds(arguments.seconds);
  monitor::Observer observer(network, context.config().manager_addresses, context.scope.tenant);
  for (uint32_t shown = 0; live || count == 0 || shown < count; ++shown) {
    if (shown != 0) co_await env.sleep(interval);
    monitor::Observer::View view = co_await observer.look(interval + 5s, arguments.disks);
    context.scope.to_local(view.status);
    if (view.status.nodes().empty() && view.status.health() == "unavailable" && !live) {
      context.exit_status = 1;
    }
    if (context.json) {
      fmt::print("{}\n", monitor::compact(monitor::activity_json(view.status, view.activity)));
    } else if (live) {
      draw(view);
    } else {
      fmt::print("{}{}", shown == 0 ? "" : "\n", top_text(view, SIZE_MAX));
    }
    if (std::fflush(stdout) == 0) continue;
    if (errno == EPIPE) std::clearerr(stdout);  // Its reader has had enough.
    break;
  }
}

}  // namespace

void add_top_command(CLI::App& app, Context& context) {
  auto& arguments = context.make<Arguments>();
  CLI::App& top =
      add_command(app, "top", "Watch latency, throughput, space and the busiest disks",
                  {"top", "top --disk desk-0042", "top --json --count 0 --interval 10"});
  top.add_option("--interval", arguments.seconds, "Seconds between reports")
      ->check(CLI::Range(0.1, 3600.0))
      ->capture_default_str();
  top.add_option("--count", arguments.count,
                 "Print this many reports, or 0 for no end. Without it, a terminal is redrawn "
                 "until Ctrl-C, and anything else gets one report");
  top.add_option("--disk", arguments.disks, "Also show these disks, busy or not");
  add_json(top, context);
  top.callback([&] {
    for (const std::string& name : arguments.disks) {
      pb::DiskInfoRequest request;
      request.set_name(name);
      request.set_brief(true);
      context.call(admin::kDiskInfo, request);
    }
    context.run([&](rpc::Network& network) { return watch(network, context, arguments); });
  });
}

}  // namespace millpond::cli
