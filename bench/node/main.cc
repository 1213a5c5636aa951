// `node_bench [SHARDS...]` measures one node's reads a second, from its cache and from a real file
// in $TMPDIR, beside bare reads of that file by as many threads. Clients run on threads of their
// own, over loopback TCP without TLS, and keep 128 reads waiting for each shard.
#include <absl/strings/numbers.h>

#include <atomic>

#include "../pool/no_metadata.h"
#include "../repeat.h"
#include "node/pool/service.h"
#include "node/pool/store.h"
#include "node/shard/shards.h"
#include "protocol/pool/shard_of.h"
#include "sim/world/open_handshake.h"
#include "unit/os/fixture.h"

namespace millpond {
namespace {

constexpr uint32_t kSegments = 1024;
constexpr uint64_t kBlocks = uint64_t{kSegments} * pool::kMaxSegmentBlocks;
constexpr uint64_t kHotBlocks = 256 * kMiB / kBlockBytes;
constexpr size_t kClients = 16;
constexpr size_t kDepth = 128;
constexpr Duration kRunTime = 1s;

const sim::OpenHandshake handshake;

pool::Address address_of(uint64_t block) {
  return {
      .segment = {.layer = 1, .counter = static_cast<uint32_t>(block / pool::kMaxSegmentBlocks)},
      .group = 1,
      .slot = static_cast<uint32_t>(block % pool::kMaxSegmentBlocks)};
}

Task<> put(poolstore::Store& store, uint64_t first, Bytes data) {
  poolstore::NewSegment segment{.name = {1, address_of(first).segment}};
  for (uint64_t block = first; block < first + pool::kMaxSegmentBlocks; ++block) {
    segment.blocks.push_back({pool::seal_of(address_of(block), block, data), data});
  }
  co_await store.put(std::move(segment));
}

Task<> fill(Env& env, std::string path) {
  const auto store = co_await poolstore::Store::open(env, path, 2 * kBlocks * kBlockBytes);
  std::vector<Task<>> puts;
  for (uint64_t block = 0; block < kBlocks; block += pool::kMaxSegmentBlocks) {
    puts.push_back(put(*store, block, os::noise(kBlockBytes, block)));
  }
  co_await run_all(env, std::move(puts), 8);
}

// Reads of `count` blocks, in no order. None is repeated before all the others have been made.
struct Load {
  uint64_t next_block() {
    constexpr uint64_t kOddStride = 648'391;
    return taken++ * kOddStride % (blocks / count) * count;
  }

  uint64_t blocks;
  uint32_t count;
  std::atomic<uint64_t> taken = 0;
};

Task<> add_rate(Task<double> rate, std::atomic<double>& total) { total += co_await rate; }

// Runs `work` on so many threads at once, and adds up their rates.
Task<double> on_threads(Env& env, size_t threads, std::function<Task<double>(Env&)> work) {
  std::atomic<double> total = 0;
  const auto add = [&](Env& own) { return add_rate(work(own), total); };
  std::vector<Task<>> tasks;
  tasks.reserve(threads);
  for (size_t i = 0; i < threads; ++i) tasks.push_back(env.run_on_new_thread("client", add));
  co_await run_all(env, std::move(tasks));
  co_return total;
}

Task<double> read_bare(Load& load, const std::string& path, Env& env) {
  const std::unique_ptr<File> file = co_await env.open_to_read(path);
  const auto read = [&](size_t /*worker*/) {
    return file->read_into(load.next_block() * kBlockBytes,
                           Bytes::allocate_aligned(load.count * kBlockBytes));
  };
  co_return (co_await repeat(env, kDepth, kRunTime, read)).per_second;
}

Task<> ask(rpc::Caller& shard, pool::Transfer transfer) {
  Rope request{pool::encode_transfer(transfer)};
  const Bytes answer = co_await shard.call(pool::kRead, std::move(request), 10s);
  CHECK(pool::decode_run(answer, transfer.count).seal(0).checksum != 0);
}

class Node {
 public:
  Node(Env& env, size_t shards) : env_(env), shards_(shards, kGiB), tasks_(env) {}

  Task<> start(std::string path) {
    for (size_t i = 0; i < shards_.size(); ++i) {
      tasks_.spawn(env_.run_on_new_thread("shard", std::bind_front(&Node::serve_shard, this, i)));
      addresses_.push_back(co_await shards_[i].call_once_served(
          env_, [](shard::Shard& shard) { return shard.address(); }));
    }
    const poolstore::Options options{.path = path};
    pool_ = co_await poolstore::Service::open(network_, options, "boot");
    attachment_.emplace(shards_, shard::Source{pool_->id(), "boot", path, "", options.reads});
    pb::ClusterView view;
    view.set_cluster(1);
    directory_.update(std::move(view));
    tasks_.spawn(pool_->serve(env_.listen("127.0.0.1:0"), directory_, {env_, metadata_}));
    co_await options.reads.call_once_served(env_, [](poolstore::Reads&) {});
  }

  // Reads a second, and the microseconds of a shard that each takes.
  Task<std::pair<double, double>> measure(Load& load) {
    const double before = co_await shards_seconds();
    const uint64_t taken = load.taken;
    const double rate =
        co_await on_threads(env_, kClients, std::bind_front(&Node::read, this, std::ref(load)));
    const double seconds = co_await shards_seconds() - before;
    co_return {rate, seconds * 1e6 / static_cast<double>(load.taken - taken)};
  }

 private:
  Task<> serve_shard(size_t index, Env& env) {
    rpc::Network network(env, handshake);
    co_await shards_.serve(index, network, env.listen("127.0.0.1:0"));
  }

  Task<double> shards_seconds() {
    double seconds = 0;
    for (size_t i = 0; i < shards_.size(); ++i) {
      seconds += co_await shards_[i].call(env_, [](shard::Shard&) {
        timespec time{};
        clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
        return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) / 1e9;
      });
    }
    co_return seconds;
  }

  Task<double> read(Load& load, Env& env) {
    rpc::Network network(env, handshake);
    std::vector<std::shared_ptr<rpc::Connection>> links;
    links.reserve(addresses_.size());
    for (const std::string& address : addresses_)
      links.push_back(co_await network.connect(address));
    const auto read_one = [&, node = pool_->id()](size_t /*worker*/) {
      const pool::Address address = address_of(load.next_block());
      return ask(*links[pool::shard_of(address, links.size())],
                 {.node = node, .address = address, .count = load.count});
    };
    co_return (co_await repeat(env, kDepth * links.size() / kClients, kRunTime, read_one))
        .per_second;
  }

  Env& env_;
  rpc::Network network_{env_, handshake};
  cluster::Directory directory_;
  NoMetadata metadata_;
  shard::Shards shards_;
  std::vector<std::string> addresses_;
  std::unique_ptr<poolstore::Service> pool_;
  std::optional<shard::Shards::Attachment> attachment_;
  TaskGroup tasks_;
};

Task<> measure(Env& env, std::string path, size_t shards, uint32_t count) {
  Node node(env, shards);
  co_await node.start(path);
  Load cold{kBlocks, count};
  const auto [device, device_us] = co_await node.measure(cold);
  const double bare =
      co_await on_threads(env, shards, std::bind_front(read_bare, std::ref(cold), path));
  fmt::print("{:>2} shards {:>4} KiB  device {:>7.0f}/s {:>5.1f} us  bare {:>7.0f}/s {:>3.0f}%",
             shards, count * kBlockBytes / kKiB, device, device_us, bare, 100 * device / bare);
  // The third pass finds everything cached.
  Load hot{kHotBlocks, count};
  while (hot.taken < 3 * kHotBlocks / count) co_await node.measure(hot);
  const auto [cache, cache_us] = co_await node.measure(hot);
  fmt::print("  cache {:>7.0f}/s {:>5.1f} us\n", cache, cache_us);
}

Task<> measure_all(const std::vector<size_t>& shard_counts, Env& env) {
  const os::ScratchDirectory scratch;
  co_await fill(env, scratch / "pool");
  for (const uint32_t count : {1, 4}) {
    for (const size_t shards : shard_counts) co_await measure(env, scratch / "pool", shards, count);
  }
}

}  // namespace
}  // namespace millpond

// NOLINTNEXTLINE(bugprone-exception-escape): an escaping error is reported well enough.
int main(int argc, char** argv) {
  std::vector<size_t> shard_counts;
  for (const char* word : std::span(argv + 1, argv + argc)) {
    if (!absl::SimpleAtoi(word, &shard_counts.emplace_back()) || shard_counts.back() == 0) {
      fmt::print(stderr, "usage: node_bench [SHARDS...]\n");
      return 2;
    }
  }
  if (shard_counts.empty()) shard_counts = {1, 2, 4, 8};
  millpond::os::run(std::bind_front(millpond::measure_all, shard_counts));
}
