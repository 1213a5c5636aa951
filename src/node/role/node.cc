#include "node/role/node.h"

#include <spdlog/spdlog.h>

#include <deque>
#include <map>
#include <ranges>

#include "node/role/drive_slot.h"
#include "node/role/ports.h"
#include "protocol/cluster/methods.h"
#include "runtime/base/wording.h"

namespace millpond::node {
namespace {

// A thread that answers later is heard in the next heartbeat.
constexpr Duration kPollPatience = 50ms;

Task<> serve_shard(const shard::Shards& shards, uint32_t index, const std::string& first_port,
                   const Remote<cluster::Uplink>& uplink, Workplace place) {
  Env& env = place.network.env();
  rpc::Router router;
  router.on(cluster::kIntroduce, [&env, &uplink](const pb::Introduction& introduction) {
    return uplink.call(env, [=](cluster::Uplink& first) { return first.meet(introduction); });
  });
  return shards.serve(index, place.network, listen_in_run(env, first_port, index),
                      std::move(router));
}

Task<> settle_or_warn(const DriveSlot& drive_slot) {
  const std::string name = drive_slot.options().name;
  std::string why = "it has failed";
  if (!drive_slot.has_failed()) {
    const Result<> settled = co_await attempt(drive_slot.drive()->finish_settling());
    if (settled) co_return;
    why = settled.error().what();
  }
  spdlog::warn("drive {} could not settle what its log may hold ({}): keep the log", name, why);
}

class Process final : public Controls {
 public:
  Process(rpc::Network& network, Options options)
      : network_(network),
        env_(network.env()),
        options_(std::move(options)),
        shards_(options_.shards, options_.cache_bytes, options_.commit_memory),
        uplink_(network, options_.managers, [this] { return heartbeat(); }),
        uplink_home_(remote_uplink_, env_, uplink_),
        store_home_(remote_store_, env_, uplink_.meta().store) {}

  Task<> run(Remote<Controls> controls) {
    tasks_.spawn(relay(uplink_.fail_if_rewound(), failure_));
    tasks_.spawn(relay(supervise(std::move(controls)), failure_));
    co_await failure_.get();
  }

  void set_drives(const std::vector<DriveOptions>& drives) override {
    std::erase_if(drive_slots_, [&](const auto& each) {
      const DriveSlot& drive_slot = each.second;
      if (std::ranges::count(drives, drive_slot.options()) != 0 && !drive_slot.has_failed())
        return false;
      spdlog::info("stopping drive {}", drive_slot.options().name);
      failed_pools_.erase(drive_slot.options().pool_path);
      if (drive_slot.has_failed()) failed_pools_.insert(drive_slot.options().pool_path);
      return true;
    });
    std::erase_if(numbers_, [&](const auto& each) {
      return std::ranges::count(drives, each.first, &DriveOptions::name) == 0;
    });
    for (const DriveOptions& drive : drives) {
      const auto runs_it = [&](const auto& each) { return each.second.options() == drive; };
      if (std::ranges::any_of(drive_slots_, runs_it)) continue;
      // A drive that starts again has the same ports and threads.
      const uint32_t number = numbers_.try_emplace(drive.name, free_number()).first->second;
      drive_slots_.try_emplace(number, surroundings_, drive, number, threads_for(number),
                               drive_stopped_);
    }
  }

  void await_more_drives(bool awaits) override { options_.awaits_more_drives = awaits; }

  Task<> prepare_to_stop() override {
    std::vector<Task<>> drives;
    drives.reserve(drive_slots_.size());
    for (const auto& [number, drive_slot] : drive_slots_)
      drives.push_back(settle_or_warn(drive_slot));
    co_await run_all(env_, std::move(drives));
  }

  std::vector<pb::Node> records() const override {
    std::vector<pb::Node> records;
    for (const auto& [number, drive_slot] : drive_slots_) {
      const Drive* drive = drive_slot.drive();
      if (drive != nullptr && !drive->record().log_address().empty()) {
        records.push_back(drive->record());
      }
    }
    return records;
  }

  std::optional<Error> stopped_by(const std::string& drive) const override {
    for (const auto& [number, drive_slot] : drive_slots_) {
      if (drive_slot.options().name == drive && drive_slot.stopped_by() != nullptr)
        return *drive_slot.stopped_by();
    }
    return std::nullopt;
  }

 private:
  DataThread& add_thread(std::string name) {
    return threads_.emplace_back(network_, std::move(name), remote_store_, failure_);
  }

  uint32_t free_number() const {
    uint32_t number = 0;
    while (std::ranges::count(std::views::values(numbers_), number) != 0) ++number;
    return number;
  }

  DriveSlot::Threads threads_for(uint32_t number) {
    const uint32_t pair = number % options_.thread_pairs;
    if (pair == pairs_.size()) {
      pairs_.push_back(
          {add_thread(fmt::format("log{}", pair)), add_thread(fmt::format("pool{}", pair))});
      tasks_.spawn(relay(pairs_.back().pool.show(uplink_.directory()), failure_));
    }
    return pairs_[pair];
  }

  Task<> start_shards() {
    for (uint32_t i = 0; i < shards_.size(); ++i) {
      DataThread& thread = add_thread(fmt::format("shard{}", i));
      tasks_.spawn(relay(
          thread.run(std::bind_front(serve_shard, shards_, i, options_.address, remote_uplink_)),
          failure_));
    }
    for (uint32_t i = 0; i < shards_.size(); ++i) {
      shard_addresses_.push_back(co_await shards_[i].call_once_served(
          env_, [](shard::Shard& shard) { return shard.address(); }));
      shard_polls_.emplace_back(env_);
    }
  }

  Task<> supervise(Remote<Controls> controls) {
    co_await start_shards();
    set_drives(options_.drives);
    const Remote<Controls>::Home home(controls, env_, *this);
    const auto has_stopped = [](const auto& each) { return each.second.cannot_start(); };
    while (options_.awaits_more_drives || !std::ranges::all_of(drive_slots_, has_stopped)) {
      co_await drive_stopped_.wait();
    }
    if (drive_slots_.empty()) throw Error(Code::kInvalid, "node {} has no drive", options_.name);
    throw Error(*drive_slots_.begin()->second.stopped_by());
  }

  // Every pool is read through every shard, so none is reported while a shard is stuck.
  Task<pb::Heartbeat> heartbeat() {
    const auto round = std::make_shared<Round>();
    for (auto& [number, drive_slot] : drive_slots_) drive_slot.ask(round);
    for (size_t i = 0; i < shard_polls_.size(); ++i) {
      shard_polls_[i].ask(shards_[i].call(env_, [](shard::Shard&) { return true; }), round);
    }
    if (round->open > 0) co_await round->closed.wait_until(env_.now() + kPollPatience);

    const bool shards_answer = std::ranges::all_of(shard_polls_, [](const Poll<bool>& poll) {
      return poll.unanswered_for() < cluster::kPulseInterval;
    });
    pb::Heartbeat heartbeat;
    for (auto& [number, drive_slot] : drive_slots_) drive_slot.report(heartbeat, shards_answer);
    co_return heartbeat;
  }

  rpc::Network& network_;
  Env& env_;
  Options options_;
  shard::Shards shards_;
  std::vector<std::string> shard_addresses_;
  cluster::Uplink uplink_;
  Remote<cluster::Uplink> remote_uplink_;
  Remote<cluster::Uplink>::Home uplink_home_;
  Remote<meta::Store> remote_store_;
  Remote<meta::Store>::Home store_home_;
  std::set<std::string> failed_pools_;
  Surroundings surroundings_{env_,    network_,         options_,     uplink_,
                             shards_, shard_addresses_, failed_pools_};
  Promise<> failure_;

  std::deque<DataThread> threads_;
  std::vector<DriveSlot::Threads> pairs_;
  std::deque<Poll<bool>> shard_polls_;
  std::map<std::string, uint32_t> numbers_;  // by name, of every listed drive
  Condition drive_stopped_;
  std::map<uint32_t, DriveSlot> drive_slots_;
  TaskGroup tasks_{env_};
};

}  // namespace

void DriveOptions::note_size(std::string_view key, const std::string& path, uint64_t wanted,
                             uint64_t size) {
  if (size >= round_down(wanted, kMiB)) return;
  unmet += fmt::format("{}its {} is {}, but {} was made with {} and cannot grow",
                       unmet.empty() ? "" : "; ", key, human_size(wanted), path, human_size(size));
}

Task<> serve(rpc::Network& network, Options options, Remote<Controls> controls) {
  Process process(network, std::move(options));
  co_await process.run(std::move(controls));
}

}  // namespace millpond::node
