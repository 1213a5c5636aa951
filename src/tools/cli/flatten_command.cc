#include "tools/cli/flatten_command.h"

#include <thread>

#include "protocol/admin/flatten.h"
#include "runtime/base/outcome.h"
#include "tools/cli/disk_report.h"
#include "tools/cli/output.h"
#include "tools/cli/progress.h"

namespace millpond::cli {
namespace {

constexpr Duration kBetweenFlattenQueries = 250ms;

// Gives why the disk is not flat, if it is not.
std::optional<Error> await_flattening(Context& context, const std::string& name) {
  Progress line;
  pb::FlattenQuery query;
  query.set_name(name);
  for (Duration troubled{};; std::this_thread::sleep_for(kBetweenFlattenQueries)) {
    const pb::FlattenProgress progress = context.call(admin::kFlattenProgress, query);
    if (progress.is_flat()) return {};
    if (!progress.is_running()) {
      return Error(Code::kBusy, "it was cancelled, or the disk has been given an image again");
    }
    troubled = progress.trouble().empty() ? 0s : troubled + kBetweenFlattenQueries;
    if (troubled > context.patience) {
      return Error(Code::kBusy, "it is held up, and goes on by itself unless you use --cancel: {}",
                   progress.trouble());
    }
    line.show(fmt::format("Flattening {}: {} of at most {}", name,
                          human_size(progress.copied_bytes()), human_size(progress.total_bytes())));
  }
}

void await_outcome(Context& context, pb::Outcome& outcome) {
  std::optional<Error> failure;
  try {
    failure = await_flattening(context, outcome.name());
  } catch (const Error& error) {
    failure = error;
  }
  if (!failure) return;
  outcome.set_code(std::to_underlying(failure->code()));
  outcome.set_error(left_open(*failure).what());
}

}  // namespace

void add_flatten_command(CLI::App& family, Context& context) {
  auto& names = context.make<std::vector<std::string>>();
  auto& request = context.make<pb::FlattenRequest>();
  auto& no_wait = context.make<bool>();
  CLI::App& command =
      add_command(family, "flatten",
                  "Give clones, and their snapshots, a copy of what they read from their image",
                  {"disk flatten desk-0001", "disk flatten desk-{0001..0200} --no-wait"});
  add_operands(command, "NAME", names, "The disks, which may be in use");
  command.add_flag("--no-wait", no_wait,
                   "Only start it. It goes on by itself, as it does if you interrupt");
  command.add_flag_callback(
      "--cancel", [&request] { request.set_cancel(true); }, "Stop, and drop the unfinished copy");
  add_json(command, context);
  command.callback([&] {
    request.mutable_names()->Assign(names.begin(), names.end());
    pb::Outcomes outcomes = context.call(admin::kFlatten, request);
    for (pb::Outcome& outcome : *outcomes.mutable_outcomes()) {
      if (outcome.code() == 0 && !no_wait && !request.cancel()) await_outcome(context, outcome);
    }
    context.report_failures(outcomes);
    print_outcomes(outcomes, context.json);
  });
}

}  // namespace millpond::cli
