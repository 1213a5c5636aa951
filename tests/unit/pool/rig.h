// A simulated cluster of pools alone: real nodes, repair and clients, with heartbeats played by the
// rig and the metadata in memory.
#pragma once

#include <gmock/gmock.h>

#include <deque>

#include "manager/repair/check.h"
#include "manager/repair/repair.h"
#include "node/pool/service.h"
#include "node/shard/shards.h"
#include "sim/world/memory_store.h"
#include "sim/world/open_handshake.h"
#include "storage/pool/client.h"
#include "storage/pool/copy_reader.h"
#include "storage/pool/writer.h"
#include "unit/pool/contents.h"

namespace millpond::pool {

class Rig {
 public:
  struct Node {
    sim::Drive& drive() const { return process.drive("pool"); }

    sim::Process& process;
    std::string domain;
    poolstore::Options options;
    NodeId id = 0;
    BootId boot;
  };

  struct Written {
    Address address;
    uint32_t count = 0;
    uint64_t seed = 0;
  };

  explicit Rig(uint32_t copies = 2, uint64_t seed = 1) : world(seed) {
    pb::Cluster cluster;
    cluster.set_id(7);
    cluster.set_copies(copies);
    world.run(host, replace(host.env(), meta::cluster_key(), std::optional(cluster)));
    host.spawn(follow(host.env(), directory));
  }
  ~Rig() { world.shut_down(); }

  Node& add_node(uint64_t bytes = 64 * kMiB, const std::string& domain = {}) {
    const std::string name = fmt::format("node{}", nodes.size());
    nodes.push_back({.process = world.process(name),
                     .domain = domain.empty() ? name : domain,
                     .options = {.path = "pool", .size_if_new = bytes}});
    start(nodes.back());
    return nodes.back();
  }
  void start(Node& node) {
    node.boot = fmt::format("{:016x}", world.random()());
    node.process.spawn(run_node(node));
  }
  void restart(Node& node) {
    node.process.kill();
    start(node);
  }
  sim::Process& start_manager(const std::string& name = "manager") {
    sim::Process& process = world.process(name);
    process.spawn(run_manager(process.env()));
    return process;
  }
  // Nodes of the usual size and a manager, with their groups made.
  void start_cluster(size_t node_count) {
    while (nodes.size() < node_count) add_node();
    world.run_for(300ms);
    start_manager();
    wait_until_whole();
  }

  void drain(const Node& node) {
    pb::Node record = node_view(node)->node();
    record.set_draining(true);
    world.run(host, replace(host.env(), meta::nodes() / record.name(), std::optional(record)));
  }
  void remove(const Node& node) {
    world.run(host, replace<pb::Node>(host.env(), meta::nodes() / node.process.name(), {}));
  }

  // Writes one segment and commits it, as a destage does. Nothing if the commit fails.
  Task<std::optional<Written>> try_write(uint32_t count, Purpose purpose = Purpose::kDestage) {
    Writer writer(client, next_, purpose);
    const uint64_t seed = world.random()();
    const Written written{co_await writer.write(blocks_of(seed, count, contents)), count, seed};
    if (!co_await commit(writer)) co_return std::nullopt;
    committed.push_back(written);
    co_return written;
  }
  Task<bool> commit(const Writer& writer) {
    meta::Transaction transaction({host.env(), store});
    pb::Layer layer;
    writer.prepare_commit(transaction, layer);
    const auto key = meta::layers() / world.random()();
    transaction.expect(key, 0);
    transaction.put(key, layer);
    co_return (co_await transaction.commit()).has_value();
  }
  Written write(uint32_t count, Purpose purpose = Purpose::kDestage) {
    while (true) {
      if (const auto written = world.run(host, try_write(count, purpose))) return *written;
    }
  }
  void write_mebibytes(uint64_t count) {
    for (uint64_t i = 0; i < 4 * count; ++i) write(64);
  }

  Task<> read_and_compare(Written written, uint32_t slot, uint32_t count, Purpose purpose) {
    const Bytes data = flatten(co_await client.read(written.address + slot, count, slot, purpose));
    EXPECT_EQ(data.size(), count * kBlockBytes);
    for (size_t at = 0; at < data.size(); at += kBlockBytes) {
      EXPECT_TRUE(data.slice(at, kBlockBytes) == content_of(written.seed, slot++));
    }
  }
  // Past the host's cache.
  Result<> read(const Written& written) {
    return world.run(host, attempt(read_and_compare(written, 0, written.count, Purpose::kPage)));
  }

  // Every committed segment is whole on every member of its group.
  void expect_all_copies() {
    world.run_for(300ms);
    // Each is asked once, so not on a connection from before its node lost power.
    rpc::Network fresh(host.env(), handshake);
    Peers peers(fresh, directory);
    GroupRecords groups(directory, {host.env(), store});
    CopyReader reader(peers, groups);
    for (const Written& written : committed) {
      ASSERT_EQ(holders(written).size(), directory.view().copies());
      for (const Node* node : holders(written)) {
        SealedBlocks blocks(written.count);
        world.run(host, reader.ask({node->id}, written.address, blocks, Purpose::kUpkeep));
        ASSERT_TRUE(is_complete(blocks))
            << describe(written.address.segment) << " on " << node->process.name();
      }
    }
  }

  std::vector<Node*> holders(const Written& written) {
    std::vector<Node*> found;
    for (Node& node : nodes) {
      if (std::ranges::count(directory.group(written.address.group)->group().nodes(), node.id)) {
        found.push_back(&node);
      }
    }
    return found;
  }
  // Flips a bit of one block, wherever the node has stored it.
  static void corrupt(const Node& node, const Written& written, uint32_t slot) {
    const Bytes wanted = content_of(written.seed, slot).slice(0, 16);
    const Bytes all = node.drive().peek(0, node.options.size_if_new);
    size_t at = all.text().find(wanted.text());
    ASSERT_NE(at, std::string_view::npos);
    for (; at != std::string_view::npos; at = all.text().find(wanted.text(), at + 1)) {
      node.drive().flip_bit(at + 100);
    }
  }

  const pb::NodeView* node_view(const Node& node) const { return directory.node(node.id); }
  uint64_t used_bytes(const Node& node) { return reports[node.id].used_bytes(); }
  repair::Assessment assess() const { return repair::assess(directory.view(), reports); }
  std::vector<std::string> troubles() const {
    std::vector<std::string> texts;
    for (const repair::Deficit& each : assess().problems) texts.push_back(each.text);
    return texts;
  }
  void wait_until(const std::function<bool()>& done, Duration limit = 2min) {
    for (const Duration end = world.now() + limit; !done(); world.run_for(100ms)) {
      if (world.now() > end) {
        throw sim::Failure("timed out with " + testing::PrintToString(troubles()));
      }
    }
  }
  void wait_until_whole() {
    world.run_for(kSilence + 300ms);
    wait_until([this] { return knows_every_boot() && assess().whole; });
  }
  repair::CheckReport check() {
    repair::CheckReport report;
    world.run(host, repair::check_copies(network, directory, report));
    return report;
  }

  static constexpr Duration kSilence = 1s;

  sim::World world;
  sim::MemoryStore store{world};
  sim::OpenHandshake handshake;
  std::deque<Node> nodes;
  repair::Reports reports;
  Duration repair_delay = 10s;
  bool caches_writes = false;  // which would hide most damage from reads
  bool host_hears_news = true;
  uint32_t level = 0;
  Contents contents = content_of;

  sim::Process& host = world.process("host");
  rpc::Network network{host.env(), handshake};
  cluster::Directory directory;
  Client client{network, directory, {host.env(), store}, 4 * kMiB};
  std::vector<Written> committed;

 private:
  bool knows_every_boot() const {
    return std::ranges::all_of(directory.view().nodes(), [this](const pb::NodeView& view) {
      return std::ranges::count(nodes, view.node().boot(), &Node::boot) == 1;
    });
  }

  template <class Record>
  Task<> replace(Env& env, meta::Key<Record> key, std::optional<Record> record) {
    while (true) {
      const auto old = co_await meta::Reader({env, store}).get(key);
      meta::Transaction transaction({env, store});
      transaction.expect(key, old ? old->revision : 0);
      record ? transaction.put(key, *record) : transaction.erase(key);
      if (co_await transaction.commit()) co_return;
    }
  }

  Task<> follow(Env& env, cluster::Directory& target) {
    for (;; co_await env.sleep(100ms)) {
      if (&target == &directory && !host_hears_news) continue;
      meta::Reader reader({env, store});
      pb::ClusterView view;
      const pb::Cluster cluster = (co_await reader.get(meta::cluster_key()))->record;
      view.set_cluster(cluster.id());
      view.set_copies(cluster.copies());
      view.set_revision(reader.revision());
      view.set_level(level);
      view.set_passed_over(passed_over_);
      for (auto& [record, revision] : co_await reader.list(meta::groups())) {
        view.add_groups()->set_revision(revision);
        *view.mutable_groups()->rbegin()->mutable_group() = record;
      }
      for (auto& [record, revision] : co_await reader.list(meta::nodes())) {
        pb::NodeView& node = *view.add_nodes();
        *node.mutable_node() = record;
        node.set_up(world.now() < heard_[record.id()] + kSilence);
        node.set_pool_used_bytes(reports[record.id()].used_bytes());
        node.set_pool_capacity_bytes(reports[record.id()].capacity_bytes());
      }
      target.update(std::move(view));
    }
  }

  Task<> send_reports(Env& env, const poolstore::Service& service) {
    for (;; co_await env.sleep(100ms)) {
      reports[service.id()] = service.report();
      heard_[service.id()] = world.now();
    }
  }

  Task<> run_node(Node& node) {
    Env& env = node.process.env();
    rpc::Network own_network(env, handshake);
    cluster::Directory own_directory;
    pb::Node record;
    record.set_name(node.process.name());
    record.set_boot(node.boot);
    record.set_pool_address(record.name() + ":1");
    record.set_domain(node.domain);
    const shard::Shards shards(2, 2 * kMiB);
    TaskGroup serving(env);
    for (size_t i = 0; i < shards.size(); ++i) {
      record.add_shard_addresses(fmt::format("{}:{}", record.name(), 2 + i));
      serving.spawn(shards.serve(i, own_network, env.listen(*record.shard_addresses().rbegin())));
    }
    poolstore::Options options = node.options;
    options.shards = shards.reader(env);
    if (caches_writes) options.cache = std::bind_front(&shard::Shards::offer, shards);
    const auto service = co_await poolstore::Service::open(own_network, options, record.boot());
    record.set_id(node.id = service->id());
    const shard::Shards::Attachment attachment(
        shards, {.node = node.id, .boot = node.boot, .pool_path = "pool", .store = options.reads});
    std::vector<Task<>> tasks;
    tasks.push_back(service->serve(env.listen(record.pool_address()), own_directory, {env, store}));
    tasks.push_back(send_reports(env, *service));
    tasks.push_back(replace(env, meta::nodes() / record.name(), std::optional(record)));
    tasks.push_back(follow(env, own_directory));
    co_await run_all(env, std::move(tasks));
  }

  Task<> run_manager(Env& env) {
    rpc::Network own_network(env, handshake);
    cluster::Directory own_directory;
    TaskGroup tasks(env);
    tasks.spawn(follow(env, own_directory));
    co_await repair::maintain(
        own_network, own_directory, {env, store},
        {.delay = repair_delay,
         .reports = [this] { return reports; },
         .leads = [] { return true; },
         .pass_over = [this](std::string bits) { passed_over_ = std::move(bits); }});
  }

  std::map<NodeId, Duration> heard_;
  std::string passed_over_;
  SegmentId next_{.layer = 1, .term = 1};
};

}  // namespace millpond::pool
