#include <absl/strings/str_join.h>

#include "protocol/images/orders.h"
#include "runtime/io/task_group.h"
#include "tools/cli/commands.h"
#include "tools/cli/output.h"
#include "tools/cli/progress.h"
#include "tools/monitor/activity_json.h"

namespace millpond::cli {
namespace {

constexpr Duration kWarmInterval = 200ms;
// A host is given up once it has neither answered nor gained for this long.
constexpr Duration kWarmPatience = 30s;

struct Warming {
  std::string host;
  std::string address;
  pb::WarmProgress progress{};
  std::string failure{};

  bool is_warm() const {
    return failure.empty() && progress.held_bytes() == progress.wanted_bytes();
  }
};

struct WarmArguments {
  std::string snapshot;
  std::vector<std::string> hosts;
};

Task<> warm_host(rpc::Network& network, pb::WarmOrder order, Warming& warming) {
  Env& env = network.env();
  for (Time gained = env.now(); !warming.progress.finished(); co_await env.sleep(kWarmInterval)) {
    network.peer(warming.address).vouch({rpc::Right::Kind::kChain, 0, order.layer()});
    const auto progress =
        co_await attempt(network.peer(warming.address).call(images::kWarm, order, 5s));
    if (progress && progress->held_bytes() != warming.progress.held_bytes()) gained = env.now();
    if (progress) warming.progress = *progress;
    if (!progress && progress.error().code() != Code::kUnavailable) {
      warming.failure = progress.error().what();
      co_return;
    }
    if (env.now() - gained < kWarmPatience) continue;
    warming.failure = progress ? progress->failure() : progress.error().what();
    if (warming.failure.empty()) warming.failure = "it has stopped making progress";
    co_return;
  }
  if (!warming.is_warm()) warming.failure = warming.progress.failure();
}

Task<> show_warming(Env& env, const std::vector<Warming>& all) {
  for (Progress progress;; co_await env.sleep(kWarmInterval)) {
    uint64_t held = 0;
    uint64_t wanted = 0;
    size_t finished = 0;
    for (const Warming& warming : all) {
      held += warming.progress.held_bytes();
      wanted += warming.progress.wanted_bytes();
      finished += warming.progress.finished() ? 1 : 0;
    }
    progress.show(fmt::format("Warming: {} of {}, {} of {} done", human_size(held),
                              human_size(wanted), finished, count_text(all.size(), "host")));
  }
}

Task<> warm_hosts(rpc::Network& network, LayerId layer, std::vector<Warming>& all) {
  TaskGroup display(network.env());
  display.spawn(show_warming(network.env(), all));
  std::vector<std::string> addresses(all.size());
  std::ranges::transform(all, addresses.begin(), &Warming::address);
  std::vector<Task<>> hosts;
  hosts.reserve(all.size());
  for (pb::WarmOrder& order : images::warm_orders(layer, addresses)) {
    hosts.push_back(warm_host(network, std::move(order), all[hosts.size()]));
  }
  co_await run_all(network.env(), std::move(hosts));
}

std::vector<Warming> hosts_to_warm(Context& context, const std::vector<std::string>& names) {
  pb::StatusRequest request;
  request.set_hosts_only(true);
  const pb::ClusterStatus status = context.call(admin::kStatus, request);
  for (const std::string& name : names) {
    const auto host = std::ranges::find(status.hosts(), name, &pb::HostStatus::name);
    if (host == status.hosts().end()) throw Error(Code::kNotFound, "there is no host {}", name);
    if (!host->up()) throw Error(Code::kUnavailable, "host {} is down", name);
  }
  std::vector<Warming> chosen;
  for (const pb::HostStatus& host : status.hosts()) {
    if (host.up() && (names.empty() || std::ranges::count(names, host.name()) > 0)) {
      chosen.push_back({host.name(), host.address()});
    }
  }
  if (chosen.empty()) throw Error(Code::kUnavailable, "no host is up");
  return chosen;
}

std::string outcome_of(const Warming& warming) {
  if (!warming.failure.empty()) return "failed: " + warming.failure;
  if (!warming.is_warm()) return "partly warm: its cache has no more room";
  return warming.progress.lasting() ? "warm" : "warm, until it restarts";
}

void warm(Context& context, const WarmArguments& arguments) {
  std::vector<Warming> all = hosts_to_warm(context, arguments.hosts);
  pb::NameImageRequest request;
  request.set_snapshot(arguments.snapshot);
  const pb::Image image = context.call(images::kName, request);
  if (image.boots().empty()) {
    fmt::print(stderr, "No boot of {} is known yet, so hosts fetch all of it that fits.\n",
               arguments.snapshot);
  }
  context.run([&](rpc::Network& network) { return warm_hosts(network, image.layer(), all); });

  Json json = Json::array();
  Table table({"HOST", ">HELD", ">OF", "STATE"});
  for (const Warming& warming : all) {
    const pb::WarmProgress& progress = warming.progress;
    json.push_back({{"host", warming.host},
                    {"warm", warming.is_warm()},
                    {"held_bytes", progress.held_bytes()},
                    {"wanted_bytes", progress.wanted_bytes()},
                    {"lasting", progress.lasting()},
                    {"failure", or_null(warming.failure)}});
    table.add({warming.host, human_size(progress.held_bytes()), human_size(progress.wanted_bytes()),
               outcome_of(warming)});
    if (!warming.failure.empty()) context.exit_status = 1;
  }
  if (context.exit_status == 0) context.note_effect();
  context.json ? print_json(json) : table.print();
}

void list_images(Context& context) {
  const pb::ClusterStatus status = context.call(admin::kStatus, pb::StatusRequest());
  if (context.json) return print_json(monitor::images_json(status));
  Table table({"NAME", ">COPIES", ">BOOTS", ">HOSTS", "WARM ON"});
  for (const pb::ImageStatus& image : status.images()) {
    table.add({image.name(), or_dash(image.has_copies() ? std::to_string(image.copies()) : ""),
               std::to_string(image.boots()),
               fmt::format("{} of {}", image.warm_hosts(), status.hosts_size()),
               or_dash(absl::StrJoin(image.warm_on(), " "))});
  }
  table.print();
  for (const pb::ImageStatus& image : status.images()) {
    if (!image.memory_only()) continue;
    fmt::print(stderr,
               "{0} is removed, or may be a desktop's own, so hosts keep it in memory only. If "
               "it is neither, run `millpond image warm {0}`.\n",
               image.name());
  }
}

}  // namespace

void add_image_commands(CLI::App& app, Context& context) {
  CLI::App& family = add_family(app, "image", "See and fill hosts' caches of golden images");
  CLI::App& list = add_command(family, "ls", "List the images, and the hosts on which each is warm",
                               {"image ls"});
  add_json(*list.alias("list"), context);
  list.callback([&] { list_images(context); });

  auto& arguments = context.make<WarmArguments>();
  CLI::App& command =
      add_command(family, "warm", "Have hosts fetch what clones of a snapshot read at boot",
                  {"image warm golden@v2", "image warm golden@v2 --host a --host b"});
  add_operand(command, "NAME@SNAP", arguments.snapshot, "The snapshot");
  command.add_option("--host", arguments.hosts, "Only this host; default all that are up")
      ->type_name("NAME")
      ->allow_extra_args(false);
  add_json(command, context);
  command.callback([&] { warm(context, arguments); });
}

}  // namespace millpond::cli
