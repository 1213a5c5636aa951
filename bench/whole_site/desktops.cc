// Thousands of light desktops for bench/whole-site, which check every byte that they read.
// Takes the cluster's configuration file, and answers each line of JSON with another.
#include <poll.h>
#include <unistd.h>

#include <iostream>
#include <map>
#include <nlohmann/json.hpp>

#include "protocol/cluster/figures.h"
#include "runtime/io/sync.h"
#include "runtime/io/task_group.h"
#include "runtime/os/os.h"
#include "runtime/rpc/network.h"
#include "runtime/tls/handshake.h"
#include "storm/cluster_site.h"

namespace millpond::bench {
namespace {

using nlohmann::json;

constexpr uint64_t kDiskBytes = 40 * kGiB;
// A desktop uses these many blocks. The first lie over its image's data, and the rest far apart.
constexpr uint32_t kSlots = 1024;
constexpr uint32_t kImageSlots = 32;
constexpr uint64_t kStride = 9001;
constexpr double kShareOfReads = 0.2;
constexpr Duration kReconnectPause = 250ms;
// A tail is written beyond those blocks, and compresses as a boot's writes do.
constexpr uint64_t kTailStart = 38 * kGiB;
constexpr uint64_t kTailWriteBytes = 32 * kKiB;
// One block in each of these is read back, since hosts would keep them all in memory.
constexpr uint64_t kTailSampleEvery = 4 * kTailWriteBytes + kBlockBytes;

Range place_of(uint32_t slot) {
  return {(slot < kImageSlots ? slot : slot * kStride) * kBlockBytes, kBlockBytes};
}

double seconds_of(Duration time) { return in_ms(time) / 1000; }

// It has one request in flight, and repeats it until it is answered. So a read has one right
// answer.
struct Desktop {
  Bytes contents(uint32_t slot) const {
    const auto found = versions.find(slot);
    if (found != versions.end()) return make_pattern({derive(seed, found->second)}, place_of(slot));
    return make_pattern({image}, place_of(slot));
  }

  Bytes tail_contents(Range range) const { return make_pattern({seed, Texture::kWrites}, range); }

  void hang_up() {
    is_served = false;
    if (link) link->close();
  }

  uint64_t image = 0;
  uint64_t seed = 0;
  double rate = 0;
  std::map<uint32_t, uint32_t> versions;  // by slot
  std::optional<uint32_t> unanswered;     // the slot of a write
  uint64_t tail_wanted = 0;
  uint64_t tail_written = 0;
  std::string uri;  // empty while it is being attached
  std::unique_ptr<Link> link;
  bool is_served = false;  // its connection has had an answer
  bool must_read_back = false;
  Time asked = kNever;
  Condition changed;
};

class Desktops {
 public:
  Desktops(Env& env, const config::Config& config)
      : env_(env),
        site_(cluster_site(config, {}, 0, 1)(env)),
        handshake_(config::handshake(config)),
        network_(env, handshake_),
        tasks_(env) {}

  Task<json> obey(json order) {
    const std::string verb = order["do"];
    if (verb == "clone") co_return co_await clone(order["image"], order["count"], order["host"]);
    if (verb == "report") co_return report();
    if (verb == "events") co_return co_await events_of(order["address"]);
    const Site::Names names = order["disks"];
    for (const std::string& name : names) {
      Desktop& desktop = desktops_[name];
      if (verb == "add") {
        desktop.image = order["image"];
        desktop.seed = env_.random();
        tasks_.spawn(live(desktop));
      }
      if (verb == "rate") desktop.rate = order["rate"];
      if (verb == "write tail") desktop.tail_wanted = order["bytes"];
      if (verb == "start" || verb == "stop") desktop.uri.clear();
      if (verb == "start" || verb == "stop" || verb == "reconnect") desktop.hang_up();
      if (verb == "open") desktop.uri = order["uris"][name];
      if (verb == "read back") desktop.must_read_back = true;
      desktop.changed.notify_all();
    }
    if (verb == "start") tasks_.spawn(start(names, order["host"]));
    co_return json();
  }

 private:
  Task<json> clone(uint64_t image, uint32_t count, std::string host) {
    const std::string name = fmt::format("image{}", image);
    DiskMaker& maker = *site_->maker();
    co_await maker.create(name, kDiskBytes);
    auto link = co_await site_->connect((co_await site_->attach({name}, host)).at(0));
    co_await link->write(0, make_pattern({image}, {0, kImageSlots * kBlockBytes}));
    link.reset();
    co_await maker.snapshot(name + "@gold");
    co_await site_->detach({name});
    co_return json(co_await maker.clone(name + "@gold", fmt::format("desk{}", image), count));
  }

  Task<json> events_of(std::string address) {
    const pb::Figures figures = co_await network_.peer(address).call(cluster::kFigures, {}, 30s);
    json counts = json::object();
    for (const pb::Event& event : figures.events()) counts[event.name()] = event.count();
    co_return counts;
  }

  // As a platform starts VMs: each gets a new attachment.
  Task<> start(Site::Names names, std::string host) {
    Result<Site::Names> uris;
    while (!(uris = co_await attempt(site_->attach(names, host)))) {
      trouble_ = uris.error().what();
      co_await env_.sleep(kReconnectPause);
    }
    for (size_t i = 0; i < names.size(); ++i) {
      desktops_.at(names[i]).uri = uris->at(i);
      desktops_.at(names[i]).changed.notify_all();
    }
  }

  Task<> live(Desktop& desktop) {
    for (;;) {
      while (desktop.uri.empty()) co_await desktop.changed.wait();
      const Result<> used = co_await attempt(use_connection(desktop));
      desktop.hang_up();
      if (used) continue;
      errors_ += used.error().code() != Code::kUnavailable;
      trouble_ = used.error().what();
      const Duration jitter(rng_.below(kReconnectPause.count()));
      co_await desktop.changed.wait_until(env_.now() + kReconnectPause + jitter);
    }
  }

  Task<> use_connection(Desktop& desktop) {
    desktop.link = co_await site_->connect(desktop.uri);
    co_await write(desktop, desktop.unanswered.value_or(rng_.below(kSlots)));
    desktop.is_served = true;
    last_served_ = env_.now();
    while (desktop.is_served) {
      desktop.asked = kNever;
      co_await write_tail(desktop);
      if (desktop.must_read_back) co_await read_back(desktop);
      const Time due = desktop.rate == 0
                           ? kNever
                           : env_.now() + from_seconds(rng_.exponential(1 / desktop.rate));
      if (co_await desktop.changed.wait_until(due)) continue;
      desktop.asked = env_.now();
      const uint32_t slot = rng_.below(kSlots);
      if (rng_.chance(kShareOfReads)) {
        const auto own = desktop.versions.lower_bound(slot);
        co_await read(desktop, own == desktop.versions.end() ? slot % kImageSlots : own->first);
      } else {
        co_await write(desktop, slot);
      }
      longest_wait_ = std::max(longest_wait_, env_.now() - desktop.asked);
    }
  }

  Task<> write(Desktop& desktop, uint32_t slot) {
    desktop.unanswered = slot;
    ++desktop.versions[slot];
    co_await desktop.link->write(place_of(slot).offset, desktop.contents(slot));
    desktop.unanswered.reset();
    ++writes_;
  }

  Task<> write_tail(Desktop& desktop) {
    for (; desktop.tail_written < desktop.tail_wanted; desktop.tail_written += kTailWriteBytes) {
      const Range range{kTailStart + desktop.tail_written, kTailWriteBytes};
      co_await desktop.link->write(range.offset, desktop.tail_contents(range));
    }
  }

  Task<> read_back(Desktop& desktop) {
    for (const auto& [slot, version] : desktop.versions) co_await read(desktop, slot);
    for (uint64_t at = 0; at < desktop.tail_written; at += kTailSampleEvery, ++reads_) {
      const Range range{kTailStart + at, kBlockBytes};
      if (co_await desktop.link->read(range) != desktop.tail_contents(range)) ++wrong_;
    }
    desktop.must_read_back = false;
  }

  Task<> read(Desktop& desktop, uint32_t slot) {
    if (co_await desktop.link->read(place_of(slot)) != desktop.contents(slot)) ++wrong_;
    ++reads_;
  }

  // The longest wait is that since the last report.
  json report() {
    Duration longest = std::exchange(longest_wait_, {});
    size_t served = 0;
    size_t reading_back = 0;
    size_t writing_tails = 0;
    for (const auto& [name, desktop] : desktops_) {
      served += desktop.is_served;
      reading_back += desktop.must_read_back;
      writing_tails += desktop.tail_written < desktop.tail_wanted;
      if (desktop.is_served && desktop.asked != kNever) {
        longest = std::max(longest, env_.now() - desktop.asked);
      }
    }
    return {{"served", served},
            {"last_served", seconds_of(last_served_.time_since_epoch())},
            {"longest_wait", seconds_of(longest)},
            {"reading_back", reading_back},
            {"writing_tails", writing_tails},
            {"writes", writes_},
            {"reads", reads_},
            {"wrong", wrong_},
            {"errors", errors_},
            {"trouble", trouble_}};
  }

  Env& env_;
  std::unique_ptr<Site> site_;
  tls::Handshake handshake_;
  rpc::Network network_;
  Rng rng_{env_.random()};
  std::map<std::string, Desktop> desktops_;
  Time last_served_;
  Duration longest_wait_{};
  uint64_t writes_ = 0;
  uint64_t reads_ = 0;
  uint64_t wrong_ = 0;
  uint64_t errors_ = 0;
  std::string trouble_;
  TaskGroup tasks_;
};

Task<> obey_input(Env& env, config::Config config) {
  Desktops desktops(env, config);
  std::array<char, 65536> buffer{};
  for (std::string input;;) {
    co_await os::wait_ready(env, STDIN_FILENO, POLLIN);
    const ssize_t size = ::read(STDIN_FILENO, buffer.data(), buffer.size());
    if (size <= 0) co_return;
    input.append(buffer.data(), size);
    if (!input.ends_with('\n')) continue;
    const json answer = co_await desktops.obey(json::parse(std::exchange(input, {})));
    std::cout << answer << '\n' << std::flush;
  }
}

}  // namespace
}  // namespace millpond::bench

int main(int argc, char** argv) try {
  using namespace millpond;
  if (argc != 2) throw Error(Code::kInvalid, "usage: site-desktops CONFIG");
  os::run([&](Env& env) { return bench::obey_input(env, config::load(argv[1])); });
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
