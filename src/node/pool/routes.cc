#include "node/pool/routes.h"

#include <algorithm>

namespace millpond::poolstore {

namespace {

// How far apart on a route two steps may be, and still belong to one stretch of a boot.
constexpr size_t kNear = 256;
constexpr size_t kMostRoutes = 1024;

}  // namespace

std::vector<pool::Step> Routes::follow(std::span<const pool::Step> taken) {
  if (taken.empty()) return {};
  Route& route = routes_[taken.front().address.segment.layer];
  route.last_use = ++uses_;
  std::vector<size_t> known;
  for (const pool::Step& step : taken) {
    const auto found = route.positions.find(step.address);
    if (found != route.positions.end()) known.push_back(found->second);
  }
  std::ranges::sort(known);
  const size_t middle = known.empty() ? 0 : known[known.size() / 2];
  std::erase_if(known, [&](size_t at) { return at + kNear < middle || at > middle + kNear; });
  const bool on_route = 2 * known.size() >= taken.size();

  std::vector<pool::Step> ahead;
  const size_t end = std::min(route.steps.size(), middle + 1 + pool::kMostStepsAtOnce);
  for (size_t at = middle + 1; on_route && at < end; ++at) ahead.push_back(route.steps[at]);
  if (!on_route || known.back() + taken.size() >= route.steps.size()) extend(route, taken);
  while (steps_ > most_steps_ || routes_.size() > kMostRoutes) forget_oldest();
  return ahead;
}

void Routes::extend(Route& route, std::span<const pool::Step> taken) {
  // No boot is this long, so the route has filled with other reads, and would learn no more.
  if (route.steps.size() >= 2 * pool::kMostBootSteps) {
    steps_ -= route.steps.size();
    route = {.last_use = route.last_use};
  }
  for (const pool::Step& step : taken) {
    if (!route.positions.emplace(step.address, route.steps.size()).second) continue;
    route.steps.push_back(step);
    ++steps_;
  }
}

void Routes::forget_oldest() {
  const auto oldest = std::ranges::min_element(
      routes_, {}, [](const auto& named) { return named.second.last_use; });
  steps_ -= oldest->second.steps.size();
  routes_.erase(oldest);
}

}  // namespace millpond::poolstore
