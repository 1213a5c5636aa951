#include "sim/cluster/jitter.h"

#include <cmath>
#include <numbers>

namespace millpond::sim {
namespace {

constexpr uint64_t kLinkSpeed = 32 * kMiB;
constexpr double kSigma = 1.2;
constexpr Jitter::Stalls kHost{0.45, 800us};
constexpr Jitter::Stalls kSlowHost{0.75, 2ms};
constexpr Jitter::Stalls kNode{0.55, 1500us};
constexpr Jitter::Stalls kSlowNode{0.75, 4ms};

}  // namespace

Jitter::Jitter(Stage& stage, uint64_t seed) : stage_(stage), tasks_(stage.env) {
  Random seeds(seed);
  stage.world.wires().latency = {700us, 1800us};
  for (const Role role : {Role::kHost, Role::kNode}) {
    for (size_t i = 0; Member * member : stage.cluster.members(role)) {
      const auto [usual, slow] =
          role == Role::kHost ? std::pair(kHost, kSlowHost) : std::pair(kNode, kSlowNode);
      stalls_[&member->process] = ++i % 8 == 0 ? slow : usual;
      member->process.downlink.speed = kLinkSpeed;
      if (role == Role::kNode) member->log().write_latency = {200us, 900us, 0.02, 20ms};
      tasks_.spawn(keep_stalling(member->process, Random(seeds())));
    }
  }
  tasks_.spawn(keep_probing(Random(seeds())));
}

Tally Jitter::take_round_trips() {
  std::ranges::sort(round_trips_.latencies);
  return std::exchange(round_trips_, {});
}

uint64_t Jitter::intake() const {
  uint64_t bytes = 0;
  for (const Member* node : stage_.cluster.members(Role::kNode))
    bytes += node->process.downlink.carried() - stall_bytes_.at(&node->process);
  return bytes;
}

// A stall is as many bytes in the machine's queue as its link would carry meanwhile.
Task<> Jitter::keep_stalling(Process& process, Random random) {
  const auto uniform = [&] { return std::ldexp(static_cast<double>(random() | 1), -64); };
  Duration next = stage_.world.now();
  for (uint64_t& stalled = stall_bytes_[&process];;) {
    const auto [share, median] = stalls_.at(&process);
    const double radius = std::sqrt(-2 * std::log(uniform()));
    const double normal = radius * std::cos(2 * std::numbers::pi * uniform());
    const double length = in_seconds(median) * std::exp(kSigma * std::min(normal, 3.5));
    const double mean_gap = in_seconds(median) * std::exp(kSigma * kSigma / 2) * (1 / share - 1);
    const auto bytes = static_cast<uint64_t>(length * kLinkSpeed);
    process.downlink.carry(stage_.world.now(), bytes);
    stalled += bytes;
    next += from_seconds(length - mean_gap * std::log(uniform()));
    co_await stage_.world.sleep(std::max(next - stage_.world.now(), 0ns));
  }
}

Task<> Jitter::keep_probing(Random random) {
  const std::vector<Member*> hosts = stage_.cluster.members(Role::kHost);
  const std::vector<Member*> nodes = stage_.cluster.members(Role::kNode);
  for (;;) {
    Process& host = random.pick(hosts)->process;
    tasks_.spawn(probe(host, random.pick(nodes)->process));
    co_await stage_.world.sleep(1ms);
  }
}

Task<> Jitter::probe(Process& host, Process& node) {
  World& world = stage_.world;
  const Duration sent = world.now();
  for (Process* to : {&node, &host}) {
    const Duration queued = to->downlink.carry(world.now(), 0) - world.now();
    co_await world.sleep(queued + world.random().draw(world.wires().latency));
  }
  round_trips_.latencies.push_back(world.now() - sent);
}

}  // namespace millpond::sim
