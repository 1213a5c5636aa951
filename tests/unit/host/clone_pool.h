// The real roles in a simulated cluster of any size, whose pool a test fills through clones.
#pragma once

#include <gmock/gmock.h>

#include "sim/cluster/tool.h"
#include "unit/host/site.h"

namespace millpond::host {

inline constexpr uint32_t kPieceBlocks = 32;
inline constexpr uint64_t kPieceBytes = kPieceBlocks * kBlockBytes;

// It does not compress, so that it takes its size in the pool.
inline Bytes piece_of(uint64_t seed) {
  sim::Random random(seed);
  std::vector<uint64_t> words(kPieceBytes / sizeof(uint64_t));
  std::ranges::generate(words, std::ref(random));
  return Bytes::copy(ByteSpan(reinterpret_cast<const uint8_t*>(words.data()), kPieceBytes));
}

inline bool writes_piece(Client& client, uint64_t number) {
  return client.succeeds(client.send_bytes(number * kPieceBytes, piece_of(number)));
}

// Each host has one clone of gold@v1, whose data lies above all that the clones write.
class ClonePool {
 public:
  struct Shape {
    int nodes = 0;
    int hosts = 0;
    uint64_t pool_bytes = 0;
    int drives = 1;
    int racks = 0;
    uint64_t image_bytes = 0;
    uint64_t log_bytes = 8 * kMiB;
    bool keeps_rebuild_room = true;
    Duration cold_after = 48h;
  };
  static constexpr uint64_t kImageStart = kGiB / 2 / kPieceBytes;

  explicit ClonePool(Shape shape) : plan(plan_for(shape)) {
    world.run_for(8s);
    pb::CreateDiskRequest disk;
    disk.set_name("gold");
    disk.set_size(kGiB);
    command(admin::kCreateDisk, disk);
    if (shape.image_bytes > 0) write_image(shape.image_bytes / kPieceBytes);
    pb::SnapshotRequest snapshot;
    snapshot.set_snapshot("gold@v1");
    command(admin::kCreateSnapshot, snapshot);
    for (int host = 0; host < plan.hosts; ++host) {
      pb::CloneRequest clone;
      clone.set_snapshot("gold@v1");
      clone.set_name(name_of(host));
      command(admin::kClone, clone);
    }
  }

  std::unique_ptr<Client> open(int host) { return open(host, name_of(host)); }
  std::unique_ptr<Client> open(int host, const std::string& name) {
    return std::make_unique<Client>(stage, world.run(stage.process, connect(host, name)));
  }
  // Gently, since hosts spread their data while a log is nearly full.
  void write(uint64_t bytes) {
    pieces_ = bytes / plan.hosts / kPieceBytes;
    std::vector<std::unique_ptr<Client>> clients;
    pb::DetachRequest detach;
    for (int host = 0; host < plan.hosts; ++host) {
      clients.push_back(open(host));
      detach.add_names(name_of(host));
    }
    for (uint64_t piece = 0; piece < pieces_; ++piece, world.run_for(100ms)) {
      for (const auto& client : clients) {
        ASSERT_TRUE(writes_piece(*client, piece));
      }
    }
    clients.clear();
    admin::require_success(command(admin::kDetach, detach));
    world.run_for(5s);
  }
  void expect_contents() {
    for (int host = 0; host < plan.hosts; ++host) {
      const auto client = open(host);
      for (uint64_t i = 0; i < pieces_; ++i) {
        ASSERT_TRUE(client->read_bytes(i * kPieceBlocks) == piece_of(i).slice(0, kBlockBytes));
      }
    }
    EXPECT_THAT(command(admin::kCheck, {}).faults(),
                testing::Each(testing::HasSubstr("could be checked: it is down")));
  }
  void expect_image(int host, const std::string& name = "gold@v1") {
    const auto client = open(host, name);
    for (uint64_t i = kImageStart; i < kImageStart + image_pieces_; ++i) {
      ASSERT_TRUE(client->read_bytes(i * kPieceBlocks, kPieceBytes) == piece_of(i));
    }
  }

  void add_nodes(int count, uint64_t pool_bytes) {
    plan.pool_bytes = pool_bytes;
    while (count-- > 0) stage.cluster.add(sim::Role::kNode);
  }
  void kill_fullest_node() {
    const pb::ClusterStatus now = status();
    const auto used = [](const pb::NodeStatus& node) { return node.pool().used_bytes(); };
    world.process(std::ranges::max(now.nodes(), {}, used).machine()).kill();
    world.run_for(plan.repair_delay);
  }

  template <class Request, class Reply>
  Reply command(rpc::Method<Request, Reply> method, Request request) {
    return world.run(stage.process, stage.admin.call(method, std::move(request)), 1min);
  }
  pb::ClusterStatus status() { return command(admin::kStatus, {}); }
  std::string problems() {
    std::string all;
    for (const pb::Problem& problem : status().problems()) all += problem.what() + "; ";
    return all;
  }
  bool warns() { return problems().contains("could not all be rebuilt"); }
  bool eventually(const std::function<bool()>& done) {
    for (const Duration end = world.now() + 1min; world.now() < end; world.run_for(1s)) {
      if (done()) return true;
    }
    return false;
  }
  bool becomes_whole() {
    return eventually([this] { return status().degraded_bytes() == 0; });
  }

  sim::World world{1};
  sim::Plan plan;
  sim::Stage stage{world, plan};

 private:
  static sim::Plan plan_for(Shape shape) {
    sim::Plan made{};
    made.copies = 2;
    made.nodes = shape.nodes;
    made.more_drives = shape.drives - 1;
    made.racks = shape.racks;
    made.hosts = shape.hosts;
    made.managers = 1;
    made.log_bytes = shape.log_bytes;
    made.pool_bytes = shape.pool_bytes;
    made.keeps_rebuild_room = shape.keeps_rebuild_room;
    made.cache_bytes = kMiB;
    made.host_bytes = 16 * kMiB;
    made.repair_delay = 5s;
    made.cold_after = shape.cold_after;
    return made;
  }
  static std::string name_of(int host) { return fmt::format("desk{}", host); }

  void write_image(uint64_t pieces) {
    image_pieces_ = pieces;
    std::unique_ptr<Client> client = open(0, "gold");
    for (uint64_t i = 0; i < pieces; ++i) {
      ASSERT_TRUE(writes_piece(*client, kImageStart + i));
    }
  }
  Task<sim::NbdClient> connect(int host, std::string name) {
    return sim::attach_and_open(stage, std::move(name), sim::Cluster::host_name(host),
                                /*structured=*/true);
  }

  uint64_t pieces_ = 0;
  uint64_t image_pieces_ = 0;
};

}  // namespace millpond::host
