// Many cold hosts warm one image at once, in the simulator. It models each machine's link and the
// drives, and no CPU. bench/warming.py does the same with real processes.
#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "protocol/images/orders.h"
#include "sim/cluster/audit.h"
#include "sim/cluster/nbd_client.h"
#include "sim/cluster/tool.h"

namespace millpond::sim {
namespace {

constexpr uint64_t kBytesPerGigabit = 125'000'000;

struct Settings {
  int hosts = 400;
  int nodes = 20;
  uint64_t image_mib = 1024;
  uint64_t set_mib = 32;
  double node_gbit = 1;
  double host_gbit = 1;
  size_t swarm = images::kLargestSwarm;
  uint64_t seed = 1;
};

Plan plan_for(const Settings& settings) {
  Plan plan{};
  plan.copies = 2;
  plan.nodes = settings.nodes;
  plan.hosts = settings.hosts + 1;
  plan.managers = 1;
  plan.pool_bytes = 4 * settings.image_mib * kMiB;
  plan.cache_bytes = 4 * settings.set_mib * kMiB;
  plan.host_bytes = 6 * settings.set_mib * kMiB;
  plan.log_bytes = 32 * kMiB;
  plan.repair_delay = 1min;
  return plan;
}

// Of each megabyte of a disk, through the last host, which takes no other part.
Task<> transfer(Stage& stage, std::string disk, uint16_t command, uint64_t mib, uint32_t length) {
  NbdClient client =
      co_await attach_and_open(stage, disk, Cluster::host_name(stage.plan.hosts - 1));
  Bytes data = Bytes::allocate(command == nbd::kCmdWrite ? length : 0);
  std::generate_n(data.mutable_data(), data.size(), std::ref(stage.random));
  for (uint64_t at = 0; at < mib * kMiB; at += kMiB) {
    client.send({.command = command, .cookie = 1, .offset = at, .length = length}, data);
    CHECK((co_await client.receive()).error == 0);
  }
}

Task<LayerId> make_booted_image(Stage& stage, Settings settings) {
  pb::CreateDiskRequest create;
  create.set_name("golden");
  create.set_size(settings.image_mib * kMiB);
  co_await stage.admin.call(admin::kCreateDisk, create);
  co_await transfer(stage, "golden", nbd::kCmdWrite, settings.image_mib, kMiB);
  pb::SnapshotRequest freeze;
  freeze.set_snapshot("golden@v1");
  co_await stage.admin.call(admin::kCreateSnapshot, freeze);
  pb::CloneRequest clone;
  clone.set_snapshot("golden@v1");
  clone.set_name("desk");
  clone.set_count(images::kManyClones);
  co_await stage.admin.call(admin::kClone, clone);
  co_await transfer(stage, "desk-0001", nbd::kCmdRead, settings.image_mib,
                    round_up(settings.set_mib * kMiB / settings.image_mib, kBlockBytes));
  co_await stage.env.sleep(15s);
  pb::NameImageRequest name;
  name.set_snapshot("golden@v1");
  co_return (co_await stage.admin.call(images::kName, name)).layer();
}

Task<> warm(Stage& stage, std::string host, pb::WarmOrder order) {
  for (;; co_await stage.env.sleep(50ms)) {
    const auto progress = co_await stage.network.peer(host).call(images::kWarm, order, 10s);
    if (!progress.finished()) continue;
    CHECK(progress.held_bytes() > 0 && progress.held_bytes() == progress.wanted_bytes());
    co_return;
  }
}

std::vector<uint64_t> sent_by(Stage& stage, Role role) {
  std::vector<uint64_t> bytes;
  for (const Member* member : stage.cluster.members(role)) {
    bytes.push_back(member->process.uplink.carried());
  }
  return bytes;
}

std::string describe_sending(const std::vector<uint64_t>& before, std::vector<uint64_t> after) {
  after.resize(before.size());
  std::ranges::transform(after, before, after.begin(), std::minus());
  const uint64_t all = std::reduce(after.begin(), after.end());
  const auto mean = static_cast<double>(all) / static_cast<double>(after.size());
  return fmt::format("{} MiB, each {:.2f} to {:.2f} of the mean", all / kMiB,
                     static_cast<double>(std::ranges::min(after)) / mean,
                     static_cast<double>(std::ranges::max(after)) / mean);
}

void measure(const Settings& settings) {
  World world(settings.seed);
  const Plan plan = plan_for(settings);
  Stage stage(world, plan);
  world.run(stage.process, await_health(stage));
  const LayerId layer = world.run(stage.process, make_booted_image(stage, settings));

  for (Member* member : stage.cluster.members()) {
    if (member->role == Role::kManager) continue;
    const double gbit = member->role == Role::kNode ? settings.node_gbit : settings.host_gbit;
    member->process.uplink.speed = member->process.downlink.speed =
        static_cast<uint64_t>(gbit * kBytesPerGigabit);
  }
  std::vector<std::string> hosts;
  hosts.reserve(settings.hosts);
  for (int i = 0; i < settings.hosts; ++i) hosts.push_back(Cluster::host_name(i) + ":1");
  const std::vector<pb::WarmOrder> orders = images::warm_orders(layer, hosts, settings.swarm);
  std::vector<Task<>> warmings;
  warmings.reserve(hosts.size());
  for (size_t i = 0; i < hosts.size(); ++i) warmings.push_back(warm(stage, hosts[i], orders[i]));

  const std::vector<uint64_t> by_nodes = sent_by(stage, Role::kNode);
  std::vector<uint64_t> by_hosts = sent_by(stage, Role::kHost);
  by_hosts.pop_back();
  const Duration start = world.now();
  world.run(stage.process, run_all(stage.env, std::move(warmings)), 1h);
  fmt::print("{:.1f} s. Nodes sent {}. Hosts sent {}\n", in_seconds(world.now() - start),
             describe_sending(by_nodes, sent_by(stage, Role::kNode)),
             describe_sending(by_hosts, sent_by(stage, Role::kHost)));
}

}  // namespace
}  // namespace millpond::sim

int main(int argc, char** argv) try {
  millpond::sim::Settings settings;
  CLI::App app("Times many cold hosts that warm one image at once, in the simulator");
  app.option_defaults()->always_capture_default();
  app.add_option("--hosts", settings.hosts);
  app.add_option("--nodes", settings.nodes)->check(CLI::Range(3, 60));
  app.add_option("--image-mib", settings.image_mib, "The boot set is spread over it");
  app.add_option("--set-mib", settings.set_mib, "Each host holds it, in this process's memory");
  app.add_option("--node-gbit", settings.node_gbit);
  app.add_option("--host-gbit", settings.host_gbit);
  app.add_option("--swarm", settings.swarm, "With 1, every host fetches from the nodes");
  app.add_option("--seed", settings.seed);
  for (CLI::Option* option : app.get_options()) {
    if (option != app.get_help_ptr()) option->check(CLI::PositiveNumber);
  }
  CLI11_PARSE(app, argc, argv);
  settings.set_mib = std::min(settings.set_mib, settings.image_mib);
  millpond::sim::measure(settings);
  return 0;
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
