#include "sim/world/world.h"

#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <cstdlib>
#include <tuple>

#include "runtime/io/sync.h"

namespace millpond::sim {

namespace {

class StampedSink final : public spdlog::sinks::base_sink<spdlog::details::null_mutex> {
 public:
  explicit StampedSink(std::function<std::string()> stamp) : stamp_(std::move(stamp)) {}

 private:
  void sink_it_(const spdlog::details::log_msg& message) override {
    fmt::print(stderr, "{} {} {}\n", stamp_(), spdlog::level::to_short_c_str(message.level),
               message.payload);
  }
  void flush_() override {}

  std::function<std::string()> stamp_;
};

constexpr auto kLater = [](const auto& a, const auto& b) {
  return std::tie(a.time, a.order) > std::tie(b.time, b.order);
};

}  // namespace

World::World(uint64_t seed) : random_(seed) { redirect_log(); }

// NOLINTNEXTLINE(bugprone-exception-escape): a socket is always shared
World::~World() {
  shut_down();
  events_.clear();
  spdlog::set_default_logger(outer_logger_);
}

void World::redirect_log() {
  outer_logger_ = spdlog::default_logger();
  auto logger = std::make_shared<spdlog::logger>(
      "sim", std::make_shared<StampedSink>([this] {
        return fmt::format("{:11.6f} {:<9}", std::chrono::duration<double>(now_).count(),
                           running_ != nullptr ? running_->name() : "-");
      }));
  const char* level = std::getenv("MILLPOND_SIM_LOG");
  logger->set_level(level != nullptr ? spdlog::level::from_str(level) : spdlog::level::off);
  spdlog::set_default_logger(std::move(logger));
}

Process& World::process(const std::string& name) {
  std::unique_ptr<Process>& process = processes_[name];
  if (!process) process = std::make_unique<Process>(*this, name);
  return *process;
}

void World::shut_down() {
  for (auto& [name, process] : processes_) process->kill();
}

void World::after(Duration delay, std::function<void()> action) {
  events_.push_back({now_ + delay, events_made_++, std::move(action)});
  std::ranges::push_heap(events_, kLater);
}

Task<> World::sleep(Duration duration) {
  const Promise<> over;
  after(duration, [over] { over.set(); });
  co_await over.get();
}

void World::run_until(const std::function<bool()>& done, Duration limit) {
  const Duration end = now_ + limit;
  while (!done()) {
    if (step(end)) continue;
    now_ = end;
    throw Failure(fmt::format("not done within {} ms of virtual time", limit / 1ms));
  }
}

void World::run_for(Duration duration) {
  const Duration end = now_ + duration;
  while (step(end)) {
  }
  now_ = end;
}

bool World::step(Duration limit) {
  CHECK(running_ == nullptr);
  Duration time = events_.empty() ? Duration::max() : events_.front().time;
  Loop* first = nullptr;
  for (Loop* loop : loops_) {
    if (const Duration turn = loop->next_turn(); turn < time) {
      time = turn;
      first = loop;
    }
  }
  if (time > limit) return false;
  now_ = time;
  ++steps_;
  add_to_trace(time.count());

  if (first != nullptr) {
    running_ = &first->process();
    first->take_turn();
    running_ = nullptr;
  } else {
    std::ranges::pop_heap(events_, kLater);
    const std::function<void()> action = std::move(events_.back().action);
    events_.pop_back();
    action();
  }
  if (failure_) throw Failure(*std::exchange(failure_, std::nullopt));
  return true;
}

}  // namespace millpond::sim
