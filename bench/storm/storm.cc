#include "storm/storm.h"

#include <absl/cleanup/cleanup.h>
#include <unistd.h>

#include <utility>

namespace millpond::bench {
namespace {

// The nodes' counters reach the status by heartbeat, so they are given this long to arrive.
constexpr Duration kCounterDelay = 1500ms;
constexpr Duration kPollPause = 10ms;
constexpr uint64_t kRestingBytesPerSecond = 8 * kMiB;
constexpr Duration kRestPatience = 5min;
constexpr Duration kNight = 10s;

Task<> await_connection(Drive& drive) { co_await drive.size(); }

}  // namespace

Storm::Storm(Env& env, SiteFactory sites, const Options& options, Progress progress)
    : env_(env),
      sites_(std::move(sites)),
      options_(options),
      progress_(std::move(progress)),
      site_(sites_(env)),
      errands_(env),
      watchers_(env) {}

Task<Report> Storm::run() {
  const absl::Cleanup stop = [this] {
    watchers_.cancel();
    errands_.cancel();
  };
  plan_.emplace(options_, choose_seed(), co_await site_->hosts(), site_->given_disks().size());
  fleet_.emplace(env_, *site_, sites_, *plan_, progress_);
  co_await fleet_->prepare();
  if (options_.old) co_await pass_the_night();
  if (options_.settle) co_await await_rest();
  // Hosts may fetch ahead as soon as they know what will boot.
  meter_.sample_sockets(processes());
  co_await fleet_->attach();
  co_await boot();
  const Time ended = env_.now();
  if (const Result<> checked = co_await attempt(read_back()); !checked) {
    note_failure(report_.tally, progress_, env_.now() - ended,
                 fmt::format("not everything was read back: {}", checked.error().what()));
  }
  co_await sample_devices();
  sum_up();
  co_return report_;
}

Task<> Storm::read_back() {
  const Time ended = env_.now();
  progress_("detaching the desktops");
  co_await fleet_->detach();
  if (options_.settle) report_.settle_seconds = in_seconds(co_await await_rest() - ended);
  const Time destaged = env_.now();
  progress_("reading everything back");
  co_await fleet_->read_back();
  co_await env_.sleep_until(destaged + kCounterDelay);
}

Task<> Storm::clean_up() {
  if (!fleet_ || site_->maker() == nullptr) co_return;
  const Incidents wrong = fleet_->tally().wrong_reads;
  // A storm that stopped early has no report to say so.
  if (wrong.count > 0) progress_("wrong bytes, first in " + wrong.first.front());
  if (options_.keep || wrong.count > 0) {
    progress_(fmt::format("keeping the disks named {}*", plan_->prefix()));
    co_return;
  }
  progress_(options_.keep_images ? "removing all but the images" : "removing the disks");
  co_await fleet_->remove();
}

// A new node writes its whole log once, and any node settles what it holds when guests are quiet.
// Gives the start of the first second without either.
Task<Time> Storm::await_rest() {
  progress_("waiting for the servers to be at rest");
  for (const Time give_up = env_.now() + kRestPatience; env_.now() < give_up;) {
    const Time began = env_.now();
    const bool settled = co_await attempt(site_->unsettled_bytes()) == 0U;
    const uint64_t before = co_await bytes_written();
    co_await env_.sleep(1s);
    if (settled && co_await bytes_written() < before + kRestingBytesPerSecond) co_return began;
  }
  throw Error(
      Code::kBusy,
      "the servers are not at rest after {} s: stop their other work, or leave out --settle",
      kRestPatience / 1s);
}

// Time for what storage does when it is idle: cleaning, and filling cache files.
Task<> Storm::pass_the_night() {
  progress_("passing the night");
  co_await env_.sleep(kNight);
  co_await await_rest();
  const Space space = co_await site_->maker()->space();
  report_.pool_percent = 100 * space.used_bytes / std::max<uint64_t>(space.capacity_bytes, 1);
  // Another shard may be using them.
  const bool restarted = options_.shards == 1 && co_await site_->restart_hosts();
  report_.warm_hosts = restarted ? 0 : plan_->busy_hosts;
}

// The kernel counts nothing for files in memory, and only Millpond has counters.
Task<uint64_t> Storm::bytes_written() {
  uint64_t counted = 0;
  for (const NodeCounters& node :
       (co_await attempt(site_->counters())).value_or(std::vector<NodeCounters>())) {
    counted += node.pool_written_bytes;
  }
  co_return std::max(counted, device_bytes_written_by(processes()));
}

uint64_t Storm::choose_seed() {
  if (options_.seed) return *options_.seed;
  // Shards must agree on it, and the start is what they share.
  return static_cast<uint32_t>(options_.start_at ? derive(*options_.start_at, 0) : env_.random());
}

Task<> Storm::boot() {
  timelines_.resize(plan_->threads);
  std::vector<Task<>> parts;
  parts.push_back(
      fleet_->in_threads(plan_->users.size(), std::bind_front(&Storm::boot_desktops, this)));
  parts.push_back(conduct());
  co_await run_all(env_, std::move(parts));
  report_.seconds = in_seconds(env_.now() - start_.load());
  sample_processes();
  // The last answer may come just before the last minute is over.
  if (std::ssize(report_.minutes) < std::lround(report_.seconds) / 60) {
    report_.minutes.push_back(meter_.totals());
  }
  watchers_.cancel();
  watchers_.spawn(watch_devices());
  co_await errands_.join();
  const std::optional<uint64_t> before = node_reads_;
  co_await sample_node_reads();
  if (before && node_reads_ > before) report_.node_reads = *node_reads_ - *before;
}

Task<> Storm::boot_desktops(Env& env, Site& site, size_t begin, size_t end) {
  std::deque<Desktop>& desktops = fleet_->desktops();
  std::deque<Drive> drives;
  std::vector<Task<>> connecting;
  for (size_t user = begin; user < end; ++user) {
    drives.emplace_back(env, site, desktops[user].name(), fleet_->address_of(user));
    connecting.push_back(await_connection(drives.back()));
  }
  co_await run_all(env, std::move(connecting));
  connected_ += end - begin;
  while (start_.load() == kNever) co_await env.sleep(kPollPause);

  const Desktop::Stage stage{env, timelines_[timelines_taken_++], start_,
                             from_seconds(options_.seconds)};
  TaskGroup snapshots(env);
  std::vector<Task<>> boots;
  for (size_t user = begin; user < end; ++user) {
    Desktop& desktop = desktops[user];
    boots.push_back(boot_desktop(stage, user, drives[user - begin]));
    // Neighbouring users are on different hosts, so the first ones spread the snapshots evenly.
    if (user < plan_->snapshots) {
      const double share = static_cast<double>(user + 1) / (plan_->snapshots + 1);
      snapshots.spawn(
          snapshot_at(env, site, desktop, stage.start + from_seconds(options_.seconds * share)));
    }
  }
  co_await run_all(env, std::move(boots));
  co_await snapshots.join();
}

Task<> Storm::boot_desktop(const Desktop::Stage& stage, size_t user, Drive& drive) {
  Desktop& desktop = fleet_->desktops()[user];
  if (options_.recorded())
    return desktop.replay(stage, drive, plan_->replay_of(plan_->users[user]));
  return options_.closed_loop ? desktop.boot_closed_loop(stage, drive)
                              : desktop.boot_open_loop(stage, drive);
}

Task<> Storm::snapshot_at(Env& env, Site& site, Desktop& desktop, Time time) {
  co_await env.sleep_until(time);
  co_await desktop.take_snapshot(env, *site.maker(), progress_);
}

// Sets the start once every desktop is connected, and returns at the start.
Task<> Storm::conduct() {
  while (connected_ < plan_->users.size()) co_await env_.sleep(kPollPause);
  Time start = env_.now() + kCounterDelay;
  if (options_.start_at) {
    // The one use of the calendar: it is all that different machines have in common.
    const Duration left = std::chrono::seconds(*options_.start_at) -
                          std::chrono::system_clock::now().time_since_epoch();
    if (left < 2 * kPollPause) {
      throw Error(Code::kInvalid, "this shard was ready {:.0f} s too late: give a later --start-at",
                  in_seconds(-left));
    }
    progress_(fmt::format("waiting {:.0f} s for the start", in_seconds(left)));
    start = env_.now() + left;
  }
  start_ = start;
  co_await env_.sleep_until(start);
  progress_(fmt::format("booting {} desktops", plan_->users.size()));
  sample_processes();
  errands_.spawn(sample_node_reads());
  watchers_.spawn(watch_devices());
  watchers_.spawn(show_progress(start));
  if (plan_->clones > 0) errands_.spawn(clone_at(start + from_seconds(options_.seconds / 3)));
}

Task<> Storm::clone_at(Time time) {
  co_await env_.sleep_until(time);
  const Result<Duration> took = co_await attempt(fleet_->stamp_clones());
  if (!took) {
    note_failure(report_.tally, progress_, env_.now() - time,
                 fmt::format("clone: {}", took.error().what()));
    co_return;
  }
  report_.clones = plan_->clones;
  report_.clone_seconds = in_seconds(*took);
}

Task<> Storm::show_progress(Time start) {
  for (size_t second = 0;; ++second) {
    co_await env_.sleep_until(start + std::chrono::seconds(second + 1));
    const Latencies done = in_second(second);
    progress_(fmt::format("{:4} s {:7} writes, p99 {:7.2f} ms {:7} reads, p99 {:7.2f} ms",
                          second + 1, done.writes.count(), in_ms(done.writes.quantile(0.99)),
                          done.reads.count(), in_ms(done.reads.quantile(0.99))));
    sample_processes();
    if ((second + 1) % 60 == 0) report_.minutes.push_back(meter_.totals());
  }
}

Task<> Storm::watch_devices() {
  while (true) {
    co_await sample_devices();
    // Every sample is of the whole cluster, so one shard is enough to follow it through faults.
    if (options_.shard != 0) co_return;
    co_await env_.sleep(1s);
  }
}

// Managers may be down on purpose. The next sample then makes up for this one.
Task<> Storm::sample_devices() {
  if (const auto nodes = co_await attempt(site_->counters())) meter_.sample_devices(*nodes);
}

Task<> Storm::sample_node_reads() {
  if (!options_.recorded()) co_return;
  if (const auto count = co_await attempt(site_->node_reads())) node_reads_ = *count;
}

std::vector<Watched> Storm::processes() const {
  std::vector<Watched> processes = site_->processes();
  processes.insert(processes.end(), options_.watched.begin(), options_.watched.end());
  processes.push_back({"client", getpid()});
  return processes;
}

void Storm::sample_processes() { meter_.sample_processes(processes()); }

Latencies Storm::in_second(size_t second) const {
  Latencies sum;
  for (const Timeline& timeline : timelines_) sum += timeline.at(second);
  return sum;
}

void Storm::sum_up() {
  report_.seed = plan_->seed;
  report_.workload = kWorkloadNames.at(std::to_underlying(options_.workload));
  report_.closed_loop = options_.closed_loop;
  report_.booted_before = options_.booted_before && site_->maker() != nullptr;
  report_.held_out = options_.held_out;
  report_.morning = options_.morning;
  report_.patched = options_.patched;
  report_.needed_image_bytes = fleet_->needed_image_bytes();
  report_.old = options_.old;
  report_.aged_bytes = scattered_bytes(options_);
  report_.images = plan_->images;
  report_.desktops = plan_->users.size();
  report_.hosts = plan_->hosts.empty() ? 0 : plan_->busy_hosts;
  if (!options_.old) report_.warm_hosts = plan_->warm_hosts();
  report_.tally += fleet_->tally();
  report_.processes = meter_.usage();
  report_.devices = meter_.device_writes();
  for (const Timeline& timeline : timelines_) {
    while (report_.timeline.size() < timeline.seconds()) {
      report_.timeline.push_back(in_second(report_.timeline.size()));
    }
  }
  for (const Desktop& desktop : fleet_->desktops()) {
    const Tally& tally = desktop.tally();
    if (tally.reconnections == 0) report_.undisturbed += tally.latencies;
    Histogram both = tally.latencies.writes;
    both += tally.latencies.reads;
    if (const double p99_ms = in_ms(both.quantile(0.99)); p99_ms > report_.worst_disk.p99_ms) {
      report_.worst_disk = {desktop.name(), p99_ms, in_ms(both.max())};
    }
  }
}

}  // namespace millpond::bench
