// `millpond disk busiest`.
#include <ctime>

#include "protocol/admin/tenants.h"
#include "tools/cli/output.h"
#include "tools/cli/tenant_commands.h"
#include "tools/monitor/tenant_json.h"

namespace millpond::cli {
namespace {

struct BusiestArguments {
  std::string at;
  std::optional<Duration> span;
  std::optional<int> count;
};

// The last time that the local clock showed HH:MM.
int64_t last_time_of_day(const std::string& text) {
  const std::time_t now = std::time(nullptr);
  std::tm local{};
  localtime_r(&now, &local);
  const char* rest = strptime(text.c_str(), "%H:%M", &local);
  if (rest == nullptr || *rest != '\0') {
    throw CLI::ValidationError("--at", "expected a time of day, such as 09:00");
  }
  local.tm_sec = 0;
  local.tm_isdst = -1;
  if (std::tm today = local; std::mktime(&today) > now) --local.tm_mday;
  return std::mktime(&local);
}

void show_busiest(Context& context, const BusiestArguments& arguments) {
  const int64_t seconds = arguments.span.value_or(5min) / 1s;
  pb::BusiestRequest request;
  request.set_limit(arguments.count.value_or(10));
  request.set_since(arguments.at.empty() ? std::time(nullptr) - seconds
                                         : last_time_of_day(arguments.at));
  if (!arguments.at.empty()) request.set_until(request.since() + seconds);
  const pb::BusiestReply reply = context.call(admin::kBusiestDisks, request);

  Json disks = Json::array();
  Table table({"DISK", "HOST", ">READS", ">READ", ">WRITES", ">WRITTEN"});
  for (const pb::DiskIo& disk : reply.disks()) {
    const pb::IoTotals& io = disk.io();
    disks.push_back({{"name", disk.name()}, {"host", disk.host()}, {"io", monitor::io_json(io)}});
    table.add({disk.name(), disk.host(), std::to_string(io.reads()), human_size(io.read_bytes()),
               std::to_string(io.writes()), human_size(io.written_bytes())});
  }
  if (context.json) {
    return print_json({{"since", reply.since()}, {"until", reply.until()}, {"disks", disks}});
  }
  fmt::print("From {} to {}:\n", date_text(reply.since()), date_text(reply.until()));
  table.print();
}

}  // namespace

void add_busiest_command(CLI::App& family, Context& context) {
  auto& arguments = context.make<BusiestArguments>();
  CLI::App& command =
      add_command(family, "busiest", "List the disks that were busiest at a time in the last day",
                  {"disk busiest --at 09:00", "disk busiest --for 24h --count 50"});
  command.add_option("--at", arguments.at, "The local time at which to start; else it ends now")
      ->type_name("HH:MM");
  add_duration(command, "--for", arguments.span, "How long a time to add up; by default 5m");
  add_count(command, "--count", arguments.count, 1, INT32_MAX, "Disks to list; by default 10");
  add_json(command, context);
  command.callback([&] { show_busiest(context, arguments); });
}

}  // namespace millpond::cli
