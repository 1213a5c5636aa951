// Measures one pool on a real file in $TMPDIR: `pool_bench transfers|beside-log|restart`. The node
// and its client share one thread, so CPU is that of both ends.
#include "../repeat.h"
#include "no_metadata.h"
#include "node/pool/service.h"
#include "node/pool/store.h"
#include "sim/world/open_handshake.h"
#include "storage/pool/client.h"
#include "storage/pool/writer.h"
#include "unit/os/fixture.h"

namespace millpond {
namespace {

using os::noise;
using os::ScratchDirectory;

constexpr Duration kRunTime = 2s;

// Repeats `step` in `workers` tasks, and prints a line of figures.
Task<> measure(Env& env, std::string name, size_t workers, uint64_t bytes,
               std::function<Task<>()> step) {
  const auto [times, rate, cpu_us] =
      co_await repeat(env, workers, kRunTime, [&](size_t /*worker*/) { return step(); });
  fmt::print(
      "{:<38} {:>8.0f}/s {:>6.0f} MiB/s  p50 {:>6.2f} ms  p99 {:>6.2f} ms  CPU {:>7.2f} us\n", name,
      rate, rate * static_cast<double>(bytes) / kMiB, in_ms(times.quantile(0.5)),
      in_ms(times.quantile(0.99)), cpu_us);
}

// A cluster of one node, with one copy.
struct OneNode {
  explicit OneNode(Env& from) : env(from), tasks(from) {}

  Task<> start() {
    service = co_await poolstore::Service::open(network, {.path = scratch / "pool"}, "boot");
    std::unique_ptr<Listener> listener = env.listen("127.0.0.1:0");
    pb::ClusterView view;
    view.set_cluster(1);
    pb::NodeView& node = *view.add_nodes();
    node.set_up(true);
    node.set_pool_capacity_bytes(service->report().capacity_bytes());
    node.mutable_node()->set_id(service->id());
    node.mutable_node()->set_pool_address(listener->address());
    pb::Group& group = *view.add_groups()->mutable_group();
    group.set_id(1);
    group.add_nodes(service->id());
    directory.update(std::move(view));
    tasks.spawn(service->serve(std::move(listener), directory, {env, metadata}));
  }

  Task<> write(uint32_t count, std::vector<pool::Address>& written) {
    std::vector<pool::Block> blocks;
    blocks.reserve(count);
    for (uint32_t i = 0; i < count; ++i)
      blocks.push_back({i, data.slice(i * kBlockBytes, kBlockBytes)});
    written.push_back(
        co_await pool::Writer(client, next, pool::Purpose::kDestage).write(std::move(blocks)));
  }

  Task<> read(std::span<const pool::Address> segments, uint32_t count, pool::Purpose purpose) {
    const uint64_t slot = env.random() % (pool::kMaxSegmentBlocks / count) * count;
    co_await client.read(segments[env.random() % segments.size()] + slot, count, slot, purpose);
    co_await env.yield();
  }

  Env& env;
  ScratchDirectory scratch;
  sim::OpenHandshake handshake;
  rpc::Network network{env, handshake};
  cluster::Directory directory;
  NoMetadata metadata;
  pool::Client client{network, directory, {env, metadata}, 64 * kMiB};
  pool::SegmentId next{.layer = 1};
  Bytes data = noise(pool::kMaxSegmentBlocks * kBlockBytes, 1);
  std::unique_ptr<poolstore::Service> service;
  TaskGroup tasks;
};

Task<> measure_transfers(Env& env) {
  OneNode node(env);
  co_await node.start();
  std::vector<pool::Address> small;
  std::vector<pool::Address> large;
  co_await measure(env, "write 4 KiB segments, 64 at once", 64, 4 * kKiB,
                   [&] { return node.write(1, small); });
  co_await measure(env, "write 64 KiB segments, 64 at once", 64, 64 * kKiB,
                   [&] { return node.write(16, small); });
  co_await measure(env, "write 4 MiB segments, 8 at once", 8, 4 * kMiB,
                   [&] { return node.write(1024, large); });
  const std::span<const pool::Address> some(large.data(), std::min<size_t>(8, large.size()));
  for (size_t i = 0; i < 16; ++i)
    co_await node.client.read(large.at(i / 2), 1024, 0, pool::Purpose::kGuest);
  co_await measure(env, "read 4 KiB, in the host's cache", 1, kBlockBytes,
                   [&] { return node.read(some, 1, pool::Purpose::kGuest); });
}

Task<> put(poolstore::Store& store, uint32_t number, const pool::SealedBlocks& blocks) {
  return store.put({.name = {1, {.counter = number}}, .blocks = blocks});
}

// What a node does in a storm of 1,800 desktops: a segment of 2 MiB every 10 ms.
Task<> destage(Env& env, poolstore::Store& store, uint32_t& count, bool erase) {
  const pool::SealedBlocks blocks(512, {.data = noise(kBlockBytes, 1)});
  TaskGroup writes(env);
  for (Time due = env.now();; due += 1us * (env.random() % 20'000)) {
    co_await env.sleep_until(due);
    if (store.queued_bytes() < 64 * kMiB) writes.spawn(put(store, ++count, blocks));
    if (erase && count > 50) writes.spawn(store.erase({{1, {.counter = count - 50}}}));
  }
}

// The latency of durable writes like the log's, one at a time, on the same file system.
Task<> measure_beside_log(Env& env) {
  const ScratchDirectory scratch;
  constexpr uint64_t kBatch = 128 * kKiB;
  const std::unique_ptr<File> log = co_await env.open(scratch / "log", 64 * kMiB);
  co_await log->write(0, noise(log->size(), 1), File::Durability::kOnReturn);
  const auto store = co_await poolstore::Store::open(env, scratch / "pool", 16 * kGiB);
  const Bytes batch = noise(kBatch, 2);
  uint64_t offset = 0;
  const auto append = [&] {
    offset = (offset + kBatch) % log->size();
    return log->write(offset, batch, File::Durability::kOnReturn);
  };
  uint32_t count = 0;
  co_await measure(env, "log alone", 1, kBatch, append);
  for (const bool erase : {false, true}) {
    TaskGroup beside(env);
    beside.spawn(destage(env, *store, count, erase));
    co_await measure(env,
                     erase ? "log beside destage to used space" : "log beside destage to new space",
                     1, kBatch, append);
  }
}

Task<> measure_restart(Env& env) {
  const ScratchDirectory scratch;
  auto store = co_await poolstore::Store::open(env, scratch / "pool", 16 * kGiB);
  const pool::SealedBlocks blocks(1, {.data = noise(kBlockBytes, 1)});
  uint32_t count = 0;
  while (count < 250'000) {
    std::vector<Task<>> puts;
    puts.reserve(2000);
    for (int i = 0; i < 2000; ++i) puts.push_back(put(*store, ++count, blocks));
    co_await run_all(env, std::move(puts));
  }
  store.reset();
  const Time start = env.now();
  store = co_await poolstore::Store::open(env, scratch / "pool", 16 * kGiB);
  fmt::print("opened a pool of {} segments in {} ms\n", count, (env.now() - start) / 1ms);
}

int run(std::string_view subject) {
  const std::map<std::string_view, Task<> (*)(Env&)> subjects{{"transfers", measure_transfers},
                                                              {"beside-log", measure_beside_log},
                                                              {"restart", measure_restart}};
  if (!subjects.contains(subject)) {
    fmt::print(stderr, "usage: pool_bench transfers|beside-log|restart\n");
    return 2;
  }
  os::run(subjects.at(subject));
  return 0;
}

}  // namespace
}  // namespace millpond

// NOLINTNEXTLINE(bugprone-exception-escape): an escaping error is reported well enough.
int main(int argc, char** argv) { return millpond::run(argc == 2 ? argv[1] : ""); }
