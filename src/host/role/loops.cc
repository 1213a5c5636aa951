#include "host/role/loops.h"

#include <spdlog/spdlog.h>

#include "protocol/cluster/figures.h"

namespace millpond::host {
namespace {

constexpr Duration kStuckAfter = 1s;
constexpr uint64_t kWorthACloserLook = 100;  // of a disk's work in a round

}  // namespace

Loops::Loops(rpc::Network& network, std::shared_ptr<Common> common, Loop& first)
    : network_(network),
      env_(network.env()),
      common_(std::move(common)),
      first_(first),
      alias_(~first.context.session | 1),
      members_(common_->loops.size()),
      balancer_(common_->options.loops),
      threads_(env_),
      balancing_(env_),
      tasks_(env_) {
  members_[0].state = Member::State::kInUse;
  if (members_.size() == 1) return;
  tasks_.spawn(keep_telling_news());
  tasks_.spawn(keep_watching());
}

size_t Loops::in_use() const {
  return std::ranges::count(members_, Member::State::kInUse, &Member::state);
}

DiskId Loops::guess_disk(const std::string& name) const {
  for (const Member& member : std::span(members_).subspan(1)) {
    const auto found = std::ranges::find(member.report.disks, name, &Loop::Report::Disk::name);
    if (found != member.report.disks.end()) return found->id;
  }
  return 0;
}

void Loops::add_further_counts(pb::HostReport& report) const {
  for (const Member& member : std::span(members_).subspan(1)) {
    if (member.state != Member::State::kUnborn) cluster::add_figures(report, member.report.counts);
  }
}

Task<> Loops::until_sound() {
  while (is_stuck_) co_await changed_.wait();
}

// Gives the disk's loop, once that is in use.
Task<size_t> Loops::reach(const Places::Ref& ref) {
  for (;;) {
    const std::optional<size_t> loop = ref.loop();
    if (!loop) {
      co_await env_.sleep(kMoveLasts);
    } else if (co_await wake(*loop)) {
      co_return *loop;
    }
  }
}

// False if it cannot start.
Task<bool> Loops::wake(size_t loop) {
  using enum Member::State;
  Member& member = members_[loop];
  if (member.state == kUnborn) {
    member.state = kStarting;
    threads_.spawn(run_thread(loop));
    tasks_.spawn(await_start(loop));
  }
  while (member.state == kStarting) co_await changed_.wait();
  if (member.state == kResting) enter(loop, kInUse);
  member.needed_at = env_.now();
  co_return member.state == kInUse;
}

// A loop that has started runs for as long as the host.
Task<> Loops::run_thread(size_t loop) {
  try {
    co_await env_.run_on_new_thread(fmt::format("loop{}", loop), [this, loop](Env& env) {
      return Loop::run(env, network_.handshake(), common_, loop);
    });
  } catch (const std::exception& error) {
    CHECK(members_[loop].state == Member::State::kStarting);
    spdlog::warn("going on with a loop fewer: {}", error.what());
  }
  members_[loop].state = Member::State::kFailed;
  common_->places->give_up(loop);
  changed_.notify_all();
}

Task<> Loops::await_start(size_t loop) {
  co_await common_->loops[loop].call_once_served(env_, [](Loop& /*started*/) {});
  members_[loop].state = Member::State::kResting;
  changed_.notify_all();
}

// The loops in use divide the memory anew.
void Loops::enter(size_t loop, Member::State state) {
  const bool rests = state == Member::State::kResting;
  probe(rests ? "host.loop_rested" : "host.loop_woken");
  members_[loop].state = state;
  members_[loop].load = {};
  tell_news(loop);
  common_->loops[loop].tell([rests](Loop& there) {
    there.context.links.set_resting(rests);
    if (rests) there.context.pages.set_capacity(0);
  });
  const disk::Budget part = common_->disks.budget.among(in_use());
  first_.context.set_budget(part);
  for (size_t i = 1; i < members_.size(); ++i) {
    if (members_[i].state != Member::State::kInUse) continue;
    common_->loops[i].tell([part](Loop& there) { there.context.set_budget(part); });
  }
}

void Loops::tell_news(size_t loop) {
  Member& member = members_[loop];
  common_->loops[loop].tell(
      [news = first_.context.directory.news_since(member.told)](Loop& there) mutable {
        there.context.directory.follow(std::move(news));
      });
}

// A loop that is stuck would only pile them up.
Task<> Loops::keep_telling_news() {
  for (;;) {
    co_await first_.context.directory.changed().wait();
    for (size_t loop = 1; loop < members_.size(); ++loop) {
      const Member& member = members_[loop];
      if (member.state == Member::State::kInUse && member.asked_at > env_.now() - kStuckAfter)
        tell_news(loop);
    }
  }
}

Task<> Loops::keep_watching() {
  for (;;) {
    co_await env_.sleep_until(first_.context.links.next_renewal());
    vouch();
    for (size_t loop = 0; loop < members_.size(); ++loop) {
      Member& member = members_[loop];
      if (member.state != Member::State::kInUse || member.asked_at != kNever) continue;
      if (loop == 0 || common_->places->disks_on(loop) > 0) member.needed_at = env_.now();
      if (env_.now() > member.needed_at + common_->options.loops.calm && moving_.held() == 0) {
        enter(loop, Member::State::kResting);
        continue;
      }
      member.asked_at = env_.now();
      tasks_.spawn(ask_for_report(loop));
    }
    if (balancing_.empty()) balancing_.spawn(balance());
  }
}

Task<> Loops::ask_for_report(size_t loop) {
  if (loop != 0) tell_news(loop);
  Loop::Report report = co_await on(loop, [](Loop& there) { return there.report(); });
  Member& member = members_[loop];
  member.asked_at = kNever;
  member.load = report.load_since(member.report);
  for (const NodeId node : report.suspects) first_.context.directory.suspect(node);
  member.report = std::move(report);
  const auto has_worked = [](const auto& disk) { return disk.second >= kWorthACloserLook; };
  if (std::ranges::count_if(member.load.work, has_worked) > 1) co_await attempt(look_closer(loop));
}

// The managers move a host's disks once its session is no longer renewed. Each loop renews its own
// leases, but only the first does so under that name, and only while all the others answer it.
void Loops::vouch() {
  const auto slowest = std::ranges::min_element(members_, {}, &Member::asked_at);
  first_.context.links.set_session(slowest->asked_at == kNever ? first_.context.session : alias_);
  const bool is_stuck = slowest->asked_at < env_.now() - kStuckAfter;
  if (std::exchange(is_stuck_, is_stuck) == is_stuck) return;
  changed_.notify_all();
  if (is_stuck) {
    spdlog::warn("loop {} is stuck, so the host falls silent", slowest - members_.begin());
  } else {
    spdlog::info("all loops run again");
  }
}

// A round's report is of a fifth of a second, in which the disks may only just have begun.
Task<> Loops::look_closer(size_t loop) {
  Balancer::Load load = co_await on(loop, [](Loop& there) { return there.present_load(); });
  if (load.flat_out < 2 || load.share <= common_->options.loops.busy || !balancing_.empty()) {
    co_return;
  }
  probe("host.loop_crowded");
  members_[loop].load = std::move(load);
  balancing_.spawn(move_all(balancer_.spread(env_.now(), loads(), loop)));
}

std::vector<Balancer::Load> Loops::loads() const {
  std::vector<Balancer::Load> loads;
  loads.reserve(members_.size());
  for (const Member& member : members_) {
    loads.emplace_back(member.load).is_usable = member.state != Member::State::kFailed;
  }
  return loads;
}

Task<> Loops::balance() {
  std::vector<Balancer::Move> planned = balancer_.plan(env_.now(), loads());
  for (size_t loop = 0; loop < members_.size(); ++loop)
    common_->places->set_busy(loop, balancer_.is_busy(loop));
  co_await move_all(std::move(planned));
}

Task<> Loops::move_all(std::vector<Balancer::Move> planned) {
  if (planned.empty()) co_return;
  std::vector<Task<>> moves;
  moves.reserve(planned.size());
  for (const Balancer::Move& each : planned) moves.push_back(move(each));
  const auto all = co_await attempt(with_timeout(env_, kStuckAfter, moving_.acquire(kAllMoves)));
  if (all) co_await run_all(env_, std::move(moves));
}

Task<> Loops::move(Balancer::Move move) {
  if (!co_await wake(move.to)) co_return;
  const Result<> moved = co_await attempt(
      on(move.from, [move](Loop& from) { return from.move(move.disk, move.to, move.patience); }));
  if (!moved) {
    probe("host.disk_stayed_on_loop");
    spdlog::debug("disk {:016x} stays on loop {}: {}", move.disk, move.from, moved.error().what());
    co_return;
  }
  // Until the next reports.
  Balancer::Load& from = members_[move.from].load;
  Balancer::Load& to = members_[move.to].load;
  from.work.erase(move.disk);
  to.work.try_emplace(move.disk);
  if (from.flat_out == 0) co_return;
  --from.flat_out;
  ++to.flat_out;
}

}  // namespace millpond::host
