// Write amplification of the cleaner's policy, and of its alternatives, on a model of the pool that
// only counts blocks. It is deterministic.
//
// Usage: cleaning_policy [DISKS [WRITES_PER_DESTAGE]]
#include <cmath>
#include <map>
#include <random>

#include "protocol/pool/space.h"
#include "storage/cleaner/policy.h"

namespace millpond::cleaner {
namespace {

constexpr uint64_t kCapacityBlocks = 500'000;
constexpr uint64_t kRoundsPerCapacity = 200;
constexpr Duration kRound = 1s;

struct Policy {
  std::string_view name;
  Ranking ranking;
  bool cold_apart = true;  // blocks that survive twice are kept from those that survive once
};

// `hot_writes` of the writes go to the first `hot_blocks` of a disk, and so on within those.
struct Skew {
  std::string_view name;
  double hot_writes;
  double hot_blocks;
  bool nested;

  double draw(std::mt19937_64& random) const {
    const double x = std::uniform_real_distribution<double>()(random);
    if (nested) return std::pow(x, std::log(hot_blocks) / std::log(hot_writes));
    if (x < hot_writes) return x / hot_writes * hot_blocks;
    return hot_blocks + (x - hot_writes) / (1 - hot_writes) * (1 - hot_blocks);
  }
};

class Model {
 public:
  Model(uint64_t disks, double fill, Policy policy)
      : policy_(std::move(policy)),
        disk_blocks_(static_cast<uint64_t>(fill * kCapacityBlocks) / disks),
        homes_(disks * disk_blocks_),
        disks_(disks) {
    for (uint64_t disk = 0; disk < disks; ++disk) {
      std::vector<uint32_t> all(disk_blocks_);
      std::iota(all.begin(), all.end(), disk * disk_blocks_);
      write(disk, all, false);
    }
  }

  // Blocks written for each block destaged, over the second half of ten times the capacity.
  double run(const Skew& skew, uint64_t batch) {
    std::mt19937_64 random(1);
    uint64_t destaged = 0;
    for (uint64_t round = 0; round < 10 * kRoundsPerCapacity; ++round, now_ += kRound) {
      if (round == 5 * kRoundsPerCapacity) written_ = destaged = 0;
      for (const uint64_t end = destaged + kCapacityBlocks / kRoundsPerCapacity; destaged < end;) {
        const uint64_t disk = random() % disks_.size();
        std::vector<uint32_t> blocks(batch);
        for (uint32_t& block : blocks) {
          block = disk * disk_blocks_ +
                  static_cast<uint64_t>(skew.draw(random) * static_cast<double>(disk_blocks_));
        }
        std::ranges::sort(blocks);
        blocks.erase(std::ranges::unique(blocks).begin(), blocks.end());
        destaged += blocks.size();
        write(disk, blocks, false);
        ++written_;  // a page of the map
      }
      clean();
    }
    return static_cast<double>(written_) / static_cast<double>(destaged);
  }

 private:
  struct Segment {
    std::vector<uint32_t> blocks;
    uint32_t live = 0;
    Duration born;
    bool survivors = false;
  };

  void write(uint64_t disk, std::span<const uint32_t> blocks, bool survivors) {
    while (!blocks.empty()) {
      const auto count = std::min<uint32_t>(blocks.size(), pool::kMaxSegmentBlocks);
      const auto id = static_cast<uint32_t>(segments_.size());
      segments_.push_back({{blocks.begin(), blocks.begin() + count}, count, now_, survivors});
      disks_[disk].push_back(id);
      for (const uint32_t block : blocks.first(count))
        --segments_[std::exchange(homes_[block], id)].live;
      written_ += footprint({.blocks = count});
      blocks = blocks.subspan(count);
    }
  }

  void clean() {
    std::vector<Holding> holdings;
    uint64_t used = 0;
    for (uint64_t disk = 0; disk < disks_.size(); ++disk) {
      std::erase_if(disks_[disk], [&](uint32_t id) { return segments_[id].live == 0; });
      holdings.push_back({.layer = disk});
      for (const uint32_t id : disks_[disk]) {
        const Segment& segment = segments_[id];
        const auto blocks = static_cast<uint32_t>(segment.blocks.size());
        holdings.back().segments.push_back({{.id = {.counter = id}, .blocks = blocks},
                                            segment.live,
                                            now_ - segment.born,
                                            segment.survivors});
        used += footprint({.blocks = blocks});
      }
    }
    const uint64_t limit =
        pool::fill_limit(kCapacityBlocks * kBlockBytes, pool::Purpose::kDestage) / kBlockBytes;
    const Goal goal = set_goal({.live = homes_.size(),
                                .garbage = used - homes_.size(),
                                .room = limit - std::min(limit, used),
                                .inflow = kCapacityBlocks / kRoundsPerCapacity * 3 / 2});
    for (const Holding& victims : choose_victims(std::move(holdings), goal, policy_.ranking)) {
      std::array<std::vector<uint32_t>, 2> survivors;
      for (const Candidate& victim : victims.segments) {
        const uint32_t id = victim.segment.id.counter;
        std::ranges::copy_if(std::exchange(segments_[id].blocks, {}),
                             back_inserter(survivors.at(policy_.cold_apart && victim.survivors)),
                             [&](uint32_t block) { return homes_[block] == id; });
      }
      for (const std::vector<uint32_t>& blocks : survivors) write(victims.layer, blocks, true);
      ++written_;
    }
  }

  Policy policy_;
  uint64_t disk_blocks_;
  std::vector<uint32_t> homes_;               // each block's segment
  std::vector<std::vector<uint32_t>> disks_;  // each disk's segments
  std::vector<Segment> segments_{1};          // the first stands for none
  Duration now_{};
  uint64_t written_ = 0;
};

Ranking age_to_the(double power) {
  return [power](const Candidate& candidate) {
    const double age = in_seconds(candidate.age + 1ms);
    return (1 - candidate.use()) / (candidate.use() + 0.01) * std::pow(age, power);
  };
}

// What is best if a segment's blocks go on dying at the rate that they have so far.
double exponential_decay(const Candidate& candidate) {
  const double use = std::clamp(candidate.use(), 0.01, 0.999);
  const double rate = -std::log(use) / in_seconds(candidate.age + 1s);
  return (1 - use + use * std::log(use)) / (use * rate);
}

void compare(uint64_t disks, uint64_t batch) {
  const std::vector<Policy> policies{
      {"as built", benefit_for_cost},
      {"as built, one class of survivors", benefit_for_cost, false},
      {"emptiest first", age_to_the(0)},
      {"(1-u)/u * age^0.5", age_to_the(0.5)},
      {"exponential decay", exponential_decay},
      {"(1-u)/(1+u) * age",
       [](const Candidate& c) { return (1 - c.use()) / (1 + c.use()) * in_seconds(c.age + 1ms); }}};
  const std::vector<Skew> skews{{"uniform", 0.5, 0.5, false},
                                {"80/20", 0.8, 0.2, false},
                                {"80/20 nested", 0.8, 0.2, true},
                                {"90/10", 0.9, 0.1, false},
                                {"95/5", 0.95, 0.05, false}};
  for (const double fill : {0.6, 0.8}) {
    fmt::print("\n{:34}", fmt::format("live data {}% of the pool", 100 * fill));
    for (const Skew& skew : skews) fmt::print("{:>14}", skew.name);
    for (const Policy& policy : policies) {
      fmt::print("\n{:34}", policy.name);
      for (const Skew& skew : skews)
        fmt::print("{:14.2f}", Model(disks, fill, policy).run(skew, batch));
    }
    fmt::print("\n");
  }
}

}  // namespace
}  // namespace millpond::cleaner

int main(int argc, char** argv) {
  millpond::cleaner::compare(argc > 1 ? std::stoul(argv[1]) : 20,
                             argc > 2 ? std::stoul(argv[2]) : 200);
}
