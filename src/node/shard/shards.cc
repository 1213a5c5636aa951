#include "node/shard/shards.h"

#include "protocol/cluster/figures.h"
#include "protocol/pool/shard_of.h"
#include "runtime/base/pieces.h"

namespace millpond::shard {
namespace {

// Enough to keep a drive busy. More would overflow the kernel's queue, where each takes a thread,
// and stand in the way of the log's writes.
constexpr uint64_t kReadsOfADrive = 128;
constexpr uint64_t kFewestReads = 16;

}  // namespace

Shards::Attachment::Attachment(const Shards& shards, const Source& source)
    : shards_(shards.shards_), boot_(source.boot) {
  for (const Remote<Shard>& each : shards_) {
    each.tell([source](Shard& shard) { shard.attach(source); });
  }
}

Shards::Attachment::~Attachment() {
  for (const Remote<Shard>& each : shards_) {
    each.tell([boot = boot_](Shard& shard) { shard.detach(boot); });
  }
}

Task<> Shards::serve(size_t index, rpc::Network& network, std::unique_ptr<Listener> listener,
                     rpc::Router router) const {
  Env& env = network.env();
  Shard shard(env, cache_bytes_ / size(), std::max(kReadsOfADrive / size(), kFewestReads),
              listener->address());
  if (commit_memory_) shard.commit_memory();
  shard.route(router);
  // Each step is read by the shard that caches it.
  const auto read_step = [&, any = reader(env)](NodeId node, pool::Step step) {
    return pool::shard_of(step.address, size()) == index ? shard.read(node, step) : any(node, step);
  };
  router.on(pool::kReadSteps, [&](pb::ReadStepsRequest request) {
    return poolstore::answer_steps(env, std::cref(read_step), std::move(request));
  });
  router.on(cluster::kNodeFigures,
            [&env](const pb::FiguresRequest& /*request*/) { return cluster::stamped(env, {}); });
  const Remote<Shard>::Home home(shards_[index], env, shard);
  const rpc::Server server(network, std::move(listener), router);
  Condition never;
  co_await never.wait();
}

void Shards::offer(pool::Address first, const pool::SealedBlocks& blocks) const {
  for (const auto range : in_pieces(blocks, pool::kShardRangeBlocks)) {
    const pool::Address address = first + (range.data() - blocks.data());
    shards_[pool::shard_of(address, size())].tell(
        [address, part = pool::SealedBlocks(range.begin(), range.end())](Shard& shard) {
          shard.offer(address, part);
        });
  }
}

poolstore::ShardReader Shards::reader(Env& env) const {
  return [&env, shards = shards_](NodeId node, pool::Step step) {
    return shards[pool::shard_of(step.address, shards.size())].call(
        env, [node, step](Shard& shard) { return shard.read(node, step); });
  };
}

}  // namespace millpond::shard
