// metadata_commits CONFIG RATE SECONDS: commits as destages do, through the managers of a running
// cluster, and prints the rate reached and the latency of normal and urgent commits as JSON.
//
// Open loop: latency counts from when a commit was due. Each one compares and rewrites two scratch
// records, of the sizes of a disk's and a layer's, which are erased at the end.
#include <cstdlib>
#include <deque>

#include "protocol/cluster/uplink.h"
#include "runtime/base/histogram.h"
#include "runtime/io/task_group.h"
#include "runtime/os/os.h"
#include "tools/config/config.h"

namespace millpond {
namespace {

constexpr size_t kUplinks = 16;
constexpr size_t kWriters = 4000;
constexpr size_t kUrgentEvery = 200;
constexpr size_t kDiskBytes = 250;
constexpr size_t kLayerBytes = 250;

struct Run {
  Env& env;
  Duration period;  // of one writer
  Time start;
  Time end;
  Histogram normal;
  Histogram urgent;
};

pb::Layer filler(size_t bytes) {
  pb::Layer record;
  record.mutable_map()->resize(bytes, 'x');
  return record;
}

Task<> write_in_turn(Run& run, meta::Client client, size_t writer) {
  const meta::Prefix<pb::Layer> scratch{fmt::format("bench/{:016x}/", run.env.random())};
  const bool urgent = writer % kUrgentEvery == 0;
  const meta::Urgency urgency = urgent ? meta::Urgency::kUrgent : meta::Urgency::kNormal;
  Revision revision = 0;
  // The first two rounds are not timed: they create the records, with the help of a ticket.
  Time due = run.start - 2 * run.period + run.period * writer / kWriters;
  for (; run.env.now() < run.end && due < run.end; due += run.period) {
    co_await run.env.sleep_until(due);
    meta::Transaction transaction(client, urgency);
    transaction.expect(scratch / "disk", revision);
    transaction.expect(scratch / "layer", revision);
    transaction.put(scratch / "disk", filler(kDiskBytes));
    transaction.put(scratch / "layer", filler(kLayerBytes));
    revision = (co_await transaction.commit()).value();
    if (due >= run.start) (urgent ? run.urgent : run.normal).record(run.env.now() - due);
  }
  co_await run.env.sleep_until(run.end + 1s);
  meta::Transaction transaction(client);
  transaction.expect(scratch / "disk", revision);
  transaction.erase(scratch / "disk");
  transaction.erase(scratch / "layer");
  co_await attempt(transaction.commit());
}

Task<> measure(Env& env, const config::Config& config, int rate, int seconds) {
  const tls::Handshake handshake = config::handshake(config);
  std::deque<rpc::Network> networks;
  std::deque<cluster::Uplink> uplinks;
  for (size_t i = 0; i < kUplinks; ++i) {
    uplinks.emplace_back(networks.emplace_back(env, handshake), config.manager_addresses,
                         [] { return pb::Heartbeat(); });
  }
  const Duration period = Duration(1s) * kWriters / rate;
  const Time start = env.now() + 2 * period + 2s;
  Run run{.env = env, .period = period, .start = start, .end = start + seconds * 1s};
  std::vector<Task<>> writers;
  writers.reserve(kWriters);
  for (size_t i = 0; i < kWriters; ++i) {
    writers.push_back(write_in_turn(run, uplinks[i % kUplinks].meta(), i));
  }
  co_await run_all(env, std::move(writers));
  fmt::print(R"({{"per_second": {}, "p50_ms": {:.1f}, "p99_ms": {:.1f}, "urgent_p99_ms": {:.1f}}})"
             "\n",
             (run.normal.count() + run.urgent.count()) / seconds, in_ms(run.normal.quantile(0.5)),
             in_ms(run.normal.quantile(0.99)), in_ms(run.urgent.quantile(0.99)));
}

}  // namespace
}  // namespace millpond

int main(int argc, char** argv) try {
  const int rate = argc == 4 ? std::atoi(argv[2]) : 0;
  const int seconds = argc == 4 ? std::atoi(argv[3]) : 0;
  if (rate <= 0 || seconds <= 0) {
    fmt::print(stderr, "usage: metadata_commits CONFIG RATE SECONDS\n");
    return 2;
  }
  const millpond::config::Config config = millpond::config::load(argv[1]);
  millpond::os::run(
      [&](millpond::Env& env) { return millpond::measure(env, config, rate, seconds); });
  return 0;
} catch (const std::exception& error) {
  std::fputs(error.what(), stderr);
  return 1;
}
