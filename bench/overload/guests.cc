// A group of like guests for bench/overload/run. Takes one NBD URI a line, and prints what each
// got as JSON. Writers never overwrite, so destage drops nothing, and they read back at the end.
#include <CLI/CLI.hpp>
#include <deque>
#include <iostream>
#include <nlohmann/json.hpp>

#include "runtime/base/histogram.h"
#include "runtime/io/task_group.h"
#include "runtime/os/os.h"
#include "storm/nbd_link.h"

namespace millpond::bench {
namespace {

struct Plan {
  double start = 0;  // in seconds of CLOCK_BOOTTIME
  uint32_t warmup = 0;
  uint32_t seconds = 0;
  uint32_t from = 0;  // both in seconds since the start: it asks only between them
  uint32_t until = UINT32_MAX;
  uint32_t request_bytes = kBlockBytes;
  uint32_t depth = 1;
  double rate = 0;  // of each disk, at random times; zero for as fast as they finish
  uint64_t read_span = 0;
  double side_reads = 0;  // a second, on each disk's connection, beside its other requests
};

class Guests {
 public:
  Guests(Env& env, const Plan& plan)
      : env_(env),
        plan_(plan),
        start_(from_seconds(plan.start)),
        measured_from_(start_ + plan.warmup * 1s),
        end_(measured_from_ + plan.seconds * 1s),
        stop_(std::min(end_, start_ + plan.until * 1s)),
        bytes_by_second_(plan.warmup + plan.seconds),
        latency_by_second_(bytes_by_second_.size()) {}

  Task<> run(std::vector<std::string> uris) {
    std::vector<Task<std::unique_ptr<Link>>> connections;
    connections.reserve(uris.size());
    for (const std::string& uri : uris) connections.push_back(connect_nbd(env_, uri));
    const Time first = start_ + plan_.from * 1s;
    for (auto& link : co_await gather(env_, std::move(connections), 32)) {
      disks_.push_back({.link = std::move(link), .author = env_.random(), .due = first});
    }
    std::vector<Task<>> issuers;
    std::vector<Task<>> checks;
    for (Disk& disk : disks_) {
      for (uint32_t i = 0; i < plan_.depth; ++i) issuers.push_back(issue(disk));
      if (plan_.side_reads != 0) issuers.push_back(read_beside(disk));
      if (plan_.read_span == 0) checks.push_back(read_back(disk));
    }
    co_await env_.sleep_until(first);
    co_await run_all(env_, std::move(issuers));
    co_await env_.sleep_until(end_);
    co_await run_all(env_, std::move(checks), 32);
  }

  nlohmann::json report() const {
    nlohmann::json report{{"bytes_by_second", bytes_by_second_},
                          {"p50_ms", in_ms(latency_.quantile(0.5))},
                          {"p99_ms", in_ms(latency_.quantile(0.99))},
                          {"side_p99_ms", in_ms(side_latency_.quantile(0.99))},
                          {"checked", checked_},
                          {"wrong", wrong_}};
    for (const Disk& disk : disks_) report["bytes_by_disk"].push_back(disk.measured_bytes);
    for (const Histogram& second : latency_by_second_) {
      report["p99_ms_by_second"].push_back(in_ms(second.quantile(0.99)));
    }
    return report;
  }

 private:
  struct Disk {
    std::unique_ptr<Link> link;
    uint64_t author = 0;
    Time due;
    uint64_t writes = 0;
    uint64_t measured_bytes = 0;
  };

  // Gaps keep the writes from merging in the maps.
  Range place_of(uint64_t write) const {
    return {2 * write * plan_.request_bytes, plan_.request_bytes};
  }

  Task<> issue(Disk& disk) {
    while (true) {
      if (plan_.rate != 0) disk.due += from_seconds(rng_.exponential(1 / plan_.rate));
      const Time due = plan_.rate == 0 ? env_.now() : disk.due;
      if (std::max(due, env_.now()) >= stop_) co_return;
      if (due > env_.now()) co_await env_.sleep_until(due);
      if (plan_.read_span != 0) {
        const uint64_t slot = rng_.below(plan_.read_span / plan_.request_bytes);
        co_await disk.link->read({slot * plan_.request_bytes, plan_.request_bytes});
      } else {
        const Range range = place_of(disk.writes++);
        co_await disk.link->write(range.offset, make_pattern({disk.author}, range));
      }
      const Time now = env_.now();
      if (due >= measured_from_) latency_.record(now - due);
      if (now >= end_) co_return;
      bytes_by_second_[(now - start_) / 1s] += plan_.request_bytes;
      latency_by_second_[(now - start_) / 1s].record(now - due);
      if (now >= measured_from_) disk.measured_bytes += plan_.request_bytes;
    }
  }

  Task<> read_beside(Disk& disk) {
    for (Time due = measured_from_; due < end_;
         due += from_seconds(rng_.exponential(1 / plan_.side_reads))) {
      co_await env_.sleep_until(due);
      co_await disk.link->read({place_of(rng_.below(disk.writes + 1)).offset, kBlockBytes});
      side_latency_.record(env_.now() - due);
    }
  }

  // Evenly over the disk's writes, starting from its last.
  Task<> read_back(Disk& disk) {
    constexpr uint64_t kSamples = 16;
    const uint64_t step = std::max<uint64_t>(disk.writes / kSamples, 1);
    for (uint64_t back = 1; back <= disk.writes; back += step) {
      const Range range = place_of(disk.writes - back);
      ++checked_;
      if (co_await disk.link->read(range) != make_pattern({disk.author}, range)) ++wrong_;
    }
  }

  Env& env_;
  Plan plan_;
  Time start_;
  Time measured_from_;
  Time end_;
  Time stop_;
  Rng rng_{env_.random()};
  std::deque<Disk> disks_;
  std::vector<uint64_t> bytes_by_second_;
  std::vector<Histogram> latency_by_second_;
  Histogram latency_;
  Histogram side_latency_;
  uint64_t checked_ = 0;
  uint64_t wrong_ = 0;
};

Task<> run_guests(Env& env, Plan plan, std::vector<std::string> uris) {
  Guests guests(env, plan);
  co_await guests.run(std::move(uris));
  std::cout << guests.report() << '\n';
}

int run(int argc, char** argv) {
  Plan plan;
  CLI::App app("Guests for bench/overload/run");
  app.add_option("--start", plan.start)->required();
  app.add_option("--warmup", plan.warmup);
  app.add_option("--seconds", plan.seconds)->required();
  app.add_option("--from", plan.from);
  app.add_option("--until", plan.until);
  app.add_option("--request-bytes", plan.request_bytes);
  app.add_option("--depth", plan.depth);
  app.add_option("--rate", plan.rate);
  app.add_option("--read-span", plan.read_span, "Read within this many bytes, and do not write");
  app.add_option("--side-reads", plan.side_reads);
  CLI11_PARSE(app, argc, argv);
  std::vector<std::string> uris;
  for (std::string uri; std::getline(std::cin, uri);) uris.push_back(uri);
  os::run([&](Env& env) { return run_guests(env, plan, uris); });
  return 0;
}

}  // namespace
}  // namespace millpond::bench

int main(int argc, char** argv) try {
  return millpond::bench::run(argc, argv);
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
