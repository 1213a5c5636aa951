// Many hosts read through the loss of a rack, on a network with a tail of its own. One of the nodes
// that are left can send its last copies, but not its share of the rest.
#include "unit/pool/rig.h"

namespace millpond::pool {
namespace {

struct Weakness {
  double speed;  // of the node's link, as a multiple of what its last copies need
  bool is_called_slow;
  uint32_t seed;
};

std::string name_of_weakness(const testing::TestParamInfo<Weakness>& info) {
  return fmt::format("Seed{}", info.param.seed);
}

class LastCopies : public testing::TestWithParam<Weakness>, public Rig {
 protected:
  static constexpr int kNodes = 12;
  static constexpr int kRacks = 4;
  static constexpr int kHosts = 20;
  static constexpr int kGuestsPerHost = 5;
  static constexpr int kGuestDepth = 16;
  static constexpr int kStepsPerRead = 2;
  static constexpr Duration kPause = 40ms;  // between a guest's reads, on average

  struct Host {
    Host(Rig& rig, const std::string& name)
        : process(rig.world.process(name)),
          network(process.env(), rig.handshake),
          client(network, rig.directory, {process.env(), rig.store}, 256 * kKiB) {}

    sim::Process& process;
    rpc::Network network;
    Client client;
  };

  LastCopies() : Rig(2, GetParam().seed) {
    repair_delay = 1h;
    for (int i = 0; i < kNodes; ++i) add_node(64 * kMiB, fmt::format("rack{}", i % kRacks));
    start_cluster(kNodes);
    write_mebibytes(64);
    world.wires().latency = {2ms, 6ms, 0.02, 40ms};
    for (int i = 0; i < kHosts; ++i) {
      Host& reader = hosts.emplace_back(*this, fmt::format("reader{}", i));
      for (int n = 0; n < kGuestsPerHost; ++n) reader.process.spawn(guest(reader));
    }
  }
  ~LastCopies() override { world.shut_down(); }

  // Latency counts from when a read was due.
  Task<> guest(Host& reader) {
    Env& env = reader.process.env();
    Condition answered;
    int in_flight = 0;
    TaskGroup reads(env);
    for (Time due = env.now();; due += Duration(env.random() % (2 * kPause).count())) {
      co_await env.sleep_until(due);
      while (in_flight == kGuestDepth) co_await answered.wait();
      ++in_flight;
      reads.spawn(read_one(reader, due, in_flight, answered));
    }
  }

  Task<> read_one(Host& reader, Time due, int& in_flight, Condition& answered) {
    Env& env = reader.process.env();
    std::vector<Step> steps;
    const Written& written = committed[env.random() % committed.size()];
    for (uint64_t n = 1 + env.random() % (2 * kStepsPerRead - 1); n > 0; --n) {
      steps.push_back({written.address + 20 * (n - 1) + env.random() % 16, 1});
    }
    for (const SealedRuns& runs : co_await reader.client.read_all(steps, Favour::kNo))
      EXPECT_FALSE(runs.empty());
    waits.push_back(env.now() - due);
    --in_flight;
    answered.notify_all();
  }

  static bool is_in_lost_rack(const Node* node) { return node->domain == "rack3"; }

  // In bytes a second.
  double need_of_last_copies(const Node& node) {
    const auto last = std::ranges::count_if(committed, [&](const Written& written) {
      const std::vector<Node*> both = holders(written);
      return std::ranges::count(both, &node) == 1 && std::ranges::any_of(both, is_in_lost_rack);
    });
    return static_cast<double>(last * kHosts * kGuestsPerHost * kStepsPerRead * kBlockBytes) /
           static_cast<double>(committed.size()) / in_seconds(kPause);
  }

  Duration p99_over(Duration time) {
    waits.clear();
    world.run_for(time);
    std::ranges::sort(waits);
    return waits.at(waits.size() * 99 / 100);
  }

  std::deque<Host> hosts;
  std::vector<Duration> waits;
};

TEST_P(LastCopies, AWeakNodeIsSparedTheReadsThatAnotherCanServe) {
  world.run_for(2s);
  const Duration before = p99_over(3s);
  for (Node& node : nodes) {
    if (is_in_lost_rack(&node)) node.process.cut_power();
  }
  world.run_for(2s);
  Node& weak = nodes.front();
  weak.process.uplink.speed = static_cast<uint64_t>(GetParam().speed * need_of_last_copies(weak));
  if (GetParam().is_called_slow) {
    host_hears_news = false;
    pb::ClusterView view = directory.view();
    for (pb::NodeView& node : *view.mutable_nodes()) {
      if (node.node().id() == weak.id) node.set_impairment(pb::SLOW_LINK);
    }
    directory.update(std::move(view));
  }
  EXPECT_LT(p99_over(10s), 4 * before);
}

INSTANTIATE_TEST_SUITE_P(, LastCopies,
                         testing::Values(Weakness{1.15, false, 1}, Weakness{1.15, true, 2},
                                         Weakness{1.3, false, 3}),
                         name_of_weakness);

// Only the copy that is asked first after the stall can show that it is over.
TEST(AfterAStall, ASilentNodeIsPassedAtOnce) {
  for (const size_t silent : {0, 1}) {
    Rig rig;
    rig.start_cluster(3);
    const Rig::Written written = rig.write(1);
    const std::vector<Rig::Node*> both = rig.holders(written);
    ASSERT_TRUE(rig.read(written));
    for (Rig::Node* node : both) node->process.pause();
    rig.host.spawn(rig.read_and_compare(written, 0, 1, Purpose::kPage));
    rig.world.run_for(700ms);
    for (Rig::Node* node : both) node->process.resume();
    rig.world.run_for(100ms);
    ASSERT_TRUE(rig.read(written));

    both[silent]->process.pause();
    const Duration began = rig.world.now();
    ASSERT_TRUE(rig.read(written));
    EXPECT_LT(rig.world.now() - began, 100ms);
  }
}

}  // namespace
}  // namespace millpond::pool
