#include "host/role/balancer.h"

#include <ranges>
#include <utility>

namespace millpond::host {
namespace {

// As parts of what makes a loop busy.
constexpr double kLightDisk = 0.2;
constexpr double kFullLoop = 0.5;  // what its quiet disks may come to want
// Light disks cost more on two loops than on one, so they are divided only when one will not do.
constexpr double kOverloaded = 1.6;
// Of one round, in a loop's usual share.
constexpr double kRoundWeight = 0.1;

constexpr Duration kLeastPatience = 20ms;
constexpr Duration kMostPatience = 320ms;
constexpr int kRestsPerPause = 25;
constexpr Duration kTriesRemembered = 1min;
constexpr size_t kGatheredAtOnce = 4;

}  // namespace

std::vector<Balancer::Move> Balancer::plan(Time now, std::vector<Load> loads) {
  now_ = now;
  std::erase_if(tries_, [&](const auto& each) { return now > each.second.at + kTriesRemembered; });
  for (size_t i = 0; i < loops_.size(); ++i) {
    Loop& loop = loops_[i];
    const double share = loads[i].share;
    set_load(loop, std::move(loads[i]));
    loop.busy_rounds = share > options_.busy ? std::min(loop.busy_rounds + 1, kBusyRounds) : 0;
    loop.usual_share += kRoundWeight * (share - loop.usual_share);
    loop.calm_since = loop.usual_share < options_.busy ? std::min(loop.calm_since, now) : kNever;
  }
  if (options_.steer) {
    for (size_t i = 0; i < loops_.size(); ++i) steer(i);
    return std::exchange(moves_, {});
  }
  for (size_t i = 0; i < loops_.size(); ++i) {
    if (is_busy(i)) relieve(i);
  }
  for (size_t i = loops_.size() - 1; i > 0 && moves_.empty(); --i) gather(i);
  return std::exchange(moves_, {});
}

std::vector<Balancer::Move> Balancer::spread(Time now, std::vector<Load> loads, size_t from) {
  now_ = now;
  for (size_t i = 0; i < loops_.size(); ++i) set_load(loops_[i], std::move(loads[i]));
  if (!options_.steer) relieve(from);
  return std::exchange(moves_, {});
}

// A disk that is flat out would take a core.
void Balancer::set_load(Loop& loop, Load load) {
  load.share = std::max(load.share, static_cast<double>(load.flat_out));
  loop.load = std::move(load);
}

void Balancer::steer(size_t from) {
  for (const auto& [disk, work] : loops_[from].load.work) {
    const size_t to = options_.steer(disk).value_or(from);
    if (to != from) moves_.push_back({disk, from, to, kLeastPatience});
  }
}

double Balancer::weight_of(const Loop& loop) const {
  const double fill =
      static_cast<double>(loop.load.work.size()) / static_cast<double>(options_.disks);
  return loop.load.share + fill * kFullLoop * options_.busy;
}

// A light disk joins the first loop with time to spare. A heavy one goes where it disturbs least.
std::optional<size_t> Balancer::relief_for(size_t from, double share) const {
  std::optional<size_t> best;
  for (size_t i = 0; i < loops_.size(); ++i) {
    if (i == from || !loops_[i].load.is_usable) continue;
    const double weight = weight_of(loops_[i]);
    if (share < kLightDisk * options_.busy && weight + share < kFullLoop * options_.busy) return i;
    if (!best || weight < weight_of(loops_[*best])) best = i;
  }
  if (!best || loops_[*best].load.work.empty()) return best;
  const double gain = weight_of(loops_[from]) - (weight_of(loops_[*best]) + share);
  return gain > kFullLoop * options_.busy ? best : std::nullopt;
}

void Balancer::relieve(size_t from) {
  const Load& load = loops_[from].load;
  std::vector<std::pair<uint64_t, DiskId>> ranked;
  double total = 0;
  for (const auto& [disk, work] : load.work) {
    if (work > 0 && may_move(disk)) ranked.emplace_back(work, disk);
    total += static_cast<double>(work);
  }
  std::ranges::sort(ranked, std::greater());
  const double before = load.share;
  for (const auto& [work, disk] : ranked) {
    const double part = static_cast<double>(work) / total;
    const bool is_light = part * before < kLightDisk * options_.busy;
    // To move one that is lighter than most would not help.
    if (load.share <= (is_light ? kOverloaded : 1) * options_.busy || load.work.size() < 2 ||
        2 * part * static_cast<double>(load.work.size()) < 1) {
      break;
    }
    if (const auto to = relief_for(from, part * before)) add_move(disk, from, *to, part * before);
  }
}

void Balancer::gather(size_t from) {
  const auto is_calm = [&](size_t i) {
    return loops_[i].load.is_usable && loops_[i].calm_since <= now_ - options_.calm;
  };
  if (!is_calm(from)) return;
  const auto has_room = [&](size_t i) {
    return is_calm(i) && loops_[i].load.work.size() < options_.disks &&
           loops_[i].usual_share + loops_[from].usual_share < options_.busy;
  };
  size_t to = 0;
  for (const auto& [disk, work] : std::map(loops_[from].load.work)) {
    while (to < from && !has_room(to)) ++to;
    if (to == from || moves_.size() == kGatheredAtOnce) break;
    if (may_move(disk)) add_move(disk, from, to, 0);
  }
}

bool Balancer::may_move(DiskId disk) const {
  const auto last = tries_.find(disk);
  return last == tries_.end() || now_ >= last->second.at + kRestsPerPause * last->second.patience;
}

// A disk that is still where it was had requests that took too long, or was needed otherwise.
void Balancer::add_move(DiskId disk, size_t from, size_t to, double share) {
  Try& last = tries_[disk];
  const Duration wanted = last.from == from ? 2 * last.patience : 0ns;
  last = {now_, from, std::clamp(wanted, kLeastPatience, kMostPatience)};
  moves_.push_back({disk, from, to, is_busy(from) ? last.patience : kLeastPatience});
  loops_[to].load.work.insert(loops_[from].load.work.extract(disk));
  if (share > 0) loops_[from].calm_since = loops_[to].calm_since = kNever;
  loops_[to].load.share += share;
  loops_[from].load.share -= share;
}

}  // namespace millpond::host
