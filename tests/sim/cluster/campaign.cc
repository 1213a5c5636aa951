#include "sim/cluster/campaign.h"

#include <fmt/core.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <chrono>
#include <cstring>
#include <map>
#include <memory>
#include <span>

#include "runtime/base/error.h"
#include "runtime/base/probe.h"
#include "sim/cluster/scenario.h"

namespace millpond::sim {

namespace {

constexpr size_t kMaxProbes = 1024;

struct Totals {
  std::atomic<uint64_t> started;
  std::atomic<uint64_t> passed;
  std::atomic<uint64_t> failed;
  std::atomic<uint64_t> steps;
  std::atomic<uint64_t> requests;
  std::atomic<uint64_t> virtual_ms;
};

struct ProbeCount {
  std::string_view name;  // a literal, so at the same address in every worker
  uint64_t seeds = 0;
  uint64_t passes = 0;
};

struct Worker {
  pid_t pid = 0;
  uint64_t seed = 0;
  std::array<ProbeCount, kMaxProbes> probes;
};

// Memory that forked workers share with their parent, until they all exit.
template <class T>
std::span<T> share(size_t count) {
  void* memory =
      mmap(nullptr, count * sizeof(T), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  CHECK(memory != MAP_FAILED);
  std::uninitialized_value_construct_n(static_cast<T*>(memory), count);
  return {static_cast<T*>(memory), count};
}

void report_failure(Totals& totals, uint64_t seed, std::string_view what) {
  ++totals.failed;
  fmt::print("seed {} failed: {}\n", seed, what.substr(0, what.find('\n')));
  std::fflush(stdout);
}

void count_probes(Worker& worker) {
  for (const auto& [name, passes] : probe_counts()) {
    const auto entry = std::ranges::find_if(worker.probes, [&](const ProbeCount& count) {
      return count.name == name || count.name.empty();
    });
    CHECK(entry != worker.probes.end());
    *entry = {name, entry->seeds + 1, entry->passes + passes};
  }
}

[[noreturn]] void work(const Campaign& campaign, Totals& totals, Worker& worker) {
  while (totals.failed < campaign.max_failures) {
    const uint64_t index = totals.started++;
    if (index >= campaign.count) break;
    worker.seed = campaign.first + index;
    alarm(campaign.seconds_per_seed);
    probe_counts().clear();
    Verdict verdict = run_scenario(worker.seed);
    count_probes(worker);
    probe_counts().clear();  // they are among the figures that nodes send
    if (verdict.failure.empty() && worker.seed % campaign.repeat_every == 0 &&
        run_scenario(worker.seed).trace != verdict.trace) {
      verdict.failure = "a second run took another course";
    }
    totals.steps += verdict.steps;
    totals.requests += verdict.requests;
    totals.virtual_ms += verdict.virtual_time / 1ms;
    if (verdict.failure.empty()) {
      ++totals.passed;
    } else {
      report_failure(totals, worker.seed, verdict.failure);
    }
  }
  std::exit(0);
}

void start(const Campaign& campaign, Totals& totals, Worker& worker) {
  const pid_t pid = fork();
  CHECK(pid >= 0);
  if (pid == 0) work(campaign, totals, worker);
  worker.pid = pid;
}

std::string describe_death(int status) {
  if (!WIFSIGNALED(status)) return fmt::format("exit status {}", WEXITSTATUS(status));
  return WTERMSIG(status) == SIGALRM ? "it ran for too long" : strsignal(WTERMSIG(status));
}

void print_probes(std::span<const Worker> workers) {
  std::map<std::string_view, ProbeCount> sums;
  for (const Worker& worker : workers) {
    for (const ProbeCount& count : worker.probes) {
      if (count.name.empty()) break;
      sums[count.name].seeds += count.seeds;
      sums[count.name].passes += count.passes;
    }
  }
  fmt::print("{:<48} {:>8} {:>12}\n", "probe", "seeds", "passes");
  for (const auto& [name, sum] : sums)
    fmt::print("{:<48} {:>8} {:>12}\n", name, sum.seeds, sum.passes);
}

}  // namespace

bool Campaign::run() const {
  const auto began = std::chrono::steady_clock::now();
  Totals& totals = share<Totals>(1).front();
  const std::span<Worker> workers = share<Worker>(jobs);
  for (Worker& worker : workers) start(*this, totals, worker);

  int status = 0;
  for (pid_t pid = wait(&status); pid > 0; pid = wait(&status)) {
    if (status == 0) continue;
    Worker& worker = *std::ranges::find(workers, pid, &Worker::pid);
    report_failure(totals, worker.seed, describe_death(status));
    start(*this, totals, worker);
  }

  if (show_probes) print_probes(workers);
  fmt::print(
      "{} seeds passed and {} failed, in {} s: {} requests, {} steps, {} s of virtual time\n",
      totals.passed.load(), totals.failed.load(), (std::chrono::steady_clock::now() - began) / 1s,
      totals.requests.load(), totals.steps.load(), totals.virtual_ms / 1000);
  if (totals.failed > 0) fmt::print("To see one again: millpond_sim replay SEED\n");
  return totals.failed == 0;
}

}  // namespace millpond::sim
