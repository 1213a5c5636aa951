#include "storage/admission/fair_queue.h"

#include <absl/cleanup/cleanup.h>

#include <cmath>

#include "runtime/base/probe.h"

namespace millpond::admission {
namespace {

// A disk that has asked for less than its share may go ahead of the others with this much.
constexpr double kSavedBytes = 32 * kKiB;
// One is served while the answer to the other returns.
constexpr size_t kLeastPlaces = 2;
constexpr Duration kPlaceCountsFor = 250ms;
constexpr Duration kMostDelay = 500ms;
constexpr double kNoWindow = std::numeric_limits<double>::infinity();
constexpr Duration kTick = 50ms;
constexpr int kTicksInAMeasure = 4;
constexpr Duration kOpensAfter = 3s;

// Of the distance to the delay that it tolerates, a window goes this part in each round.
constexpr double kWindowGain = 0.3;

constexpr double kLeastOfBestSpeed = 0.5;
constexpr double kSpeedSeconds = 1.5;
constexpr double kBestSpeedRememberedSeconds = 10;

}  // namespace

struct FairQueue::Request {
  uint64_t bytes;
  double start;
  Place place{};
  Condition admitted{};
};

Task<FairQueue::Place> FairQueue::Flow::enter(uint64_t bytes) {
  FairQueue& queue = queue_;
  if (!queue.is_engaged_) co_return nullptr;
  bytes = std::max(bytes, kSectorBytes);
  if (alone()) queue.busy_.push_back(*this);
  const double cost = static_cast<double>(bytes) / weight();
  // Disks that began together would go on in step, and leave the others only long gaps.
  if (finish_ <= queue.virtual_at_engaging_)
    finish_ = queue.virtual_at_engaging_ + queue.chance() * cost;
  Request request{bytes, std::max(finish_, queue.virtual_now_ - kSavedBytes)};
  finish_ = request.start + cost;
  served_ += cost;
  const Time came = queue.env_.now();
  const bool is_light = request.start < queue.virtual_now_ && last_place_.expired();
  if (is_light || (queue.waiting_.empty() && queue.has_room(bytes))) {
    request.place = queue.admit(request);
  } else {
    probe("admission.waited_in_fair_queue");
    ++waiting_;
    has_waited_ = true;
    const absl::Cleanup left = [&, entry = queue.waiting_.emplace(request.start, &request)] {
      --waiting_;
      if (!request.place) queue.waiting_.erase(entry);
    };
    while (!request.place) co_await request.admitted.wait();
    queue.waited_at_ = queue.env_.now();
  }
  queue.waited_ += (queue.env_.now() - came - queue.waited_) / 16;
  last_place_ = request.place;
  co_return std::move(request.place);
}

void FairQueue::engage() {
  if (std::exchange(is_engaged_, true)) return;
  probe("admission.fair_queue_engaged");
  virtual_at_engaging_ = virtual_at_measuring_ = virtual_now_;
  waited_at_ = steered_at_ = env_.now();
  window_ = kNoWindow;
  most_in_flight_ = 0;
  delay_ = kMostDelay;
  passed_ = speed_ = best_speed_ = 0;
  patience_.begin();
  task_.spawn(run());
}

double FairQueue::chance() { return std::ldexp(static_cast<double>(env_.random()), -64); }

double FairQueue::boost_of(uint32_t tenant) const {
  const auto found = boosts_.find(tenant);
  return found == boosts_.end() ? 1 : found->second;
}

// A window of a few requests is rounded at random, or unlike windows would carry the same.
bool FairQueue::has_room(uint64_t bytes) {
  const uint32_t times = patience_.widening();
  return counted_ < times * kLeastPlaces ||
         static_cast<double>(in_flight_) + chance() * static_cast<double>(bytes) < times * window_;
}

FairQueue::Place FairQueue::admit(Request& request) {
  virtual_now_ = std::max(virtual_now_, request.start);
  in_flight_ += request.bytes;
  ++counted_;
  most_in_flight_ = std::max(most_in_flight_, in_flight_);
  const auto flight = flights_.emplace(flights_.end(), env_.now(), request.bytes);
  return {&*flight, [this, flight](void*) { release(flight); }};
}

void FairQueue::release(std::list<Flight>::iterator flight) {
  stop_counting(*flight);
  patience_.note_answer(flight->began);
  flights_.erase(flight);
  admit_waiting();
}

void FairQueue::stop_counting(Flight& flight) {
  if (flight.bytes == 0) return;
  held_ += env_.now() - flight.began;
  ++released_;
  --counted_;
  passed_ += static_cast<double>(flight.bytes);
  in_flight_ -= std::exchange(flight.bytes, 0);
}

void FairQueue::admit_waiting() {
  patience_.update(waited_at_, !waiting_.empty() && last_speed_ < kLeastOfBestSpeed * best_speed_);
  while (!waiting_.empty() && has_room(waiting_.begin()->second->bytes)) {
    Request& request = *waiting_.extract(waiting_.begin()).mapped();
    request.place = admit(request);
    request.admitted.notify_all();
  }
}

void FairQueue::steer(Duration delay, Duration target) {
  steered_at_ = env_.now();
  delay_ = std::min(delay, kMostDelay);
  const auto used = static_cast<double>(std::exchange(most_in_flight_, in_flight_));
  if (delay <= 0s) {
    window_ = kNoWindow;
    return admit_waiting();
  }
  if (used == 0) return;
  // Loops that share a queue meet the same delay, and so come to the same window for their weight.
  const double tolerated = std::max(
      in_seconds(target) * (1 + std::sqrt(weight_ * kBlockBytes / std::min(window_, used))),
      in_seconds(patience_.delay()));
  if (patience_.is_disturbed(delay) && in_seconds(delay) < 4 * tolerated) return;
  const double factor = std::clamp(std::pow(tolerated / in_seconds(delay), kWindowGain), 0.5, 1.25);
  if (factor < 1) {
    // Past that, a test must tell whether the link idles or others have taken their share.
    if (last_speed_ >= kLeastOfBestSpeed * best_speed_) window_ = factor * std::min(window_, used);
  } else if (2 * used > window_) {
    window_ *= factor;
  }
  admit_waiting();
}

Task<> FairQueue::run() {
  Time measured_at = env_.now();
  for (int ticks = 1; !waiting_.empty() || env_.now() < waited_at_ + kOpensAfter; ++ticks) {
    co_await env_.sleep(kTick);
    const Time now = env_.now();
    for (Flight& flight : flights_) {
      if (now < flight.began + std::max(kPlaceCountsFor, 2 * delay_)) break;
      stop_counting(flight);
    }
    if (target_ > 0s && released_ > 0 && now >= steered_at_ + held_ / released_) {
      steer(std::exchange(held_, 0s) / std::exchange(released_, 0), target_);
    }
    admit_waiting();
    if (ticks % kTicksInAMeasure == 0) measure(in_seconds(now - std::exchange(measured_at, now)));
  }
  is_engaged_ = false;
  waited_ = 0s;
  loads_.clear();
  boosts_.clear();
}

// A disk counts for the part of its share that it uses: without its tenant's boost, and with it.
void FairQueue::measure(double seconds) {
  last_speed_ = std::exchange(passed_, 0) / seconds;
  speed_ -= (last_speed_ - speed_) * std::expm1(-seconds / kSpeedSeconds);
  best_speed_ = std::max(speed_, best_speed_ * std::exp(-seconds / kBestSpeedRememberedSeconds));
  const double share = virtual_now_ - std::exchange(virtual_at_measuring_, virtual_now_);
  loads_.clear();
  double weight = 0;
  Link flows;
  while (!busy_.alone()) flows.push_back(busy_.front());
  while (!flows.alone()) {
    auto& flow = static_cast<Flow&>(flows.front());
    const double served = std::exchange(flow.served_, 0);
    const bool has_waited = std::exchange(flow.has_waited_, flow.waiting_ > 0);
    const double used = has_waited || served >= share ? 1 : served / share;
    const Weights& weights = flow.weights_;
    pb::TenantLoad& load = loads_[weights.tenant_id];
    load.set_resource(resource_);
    load.set_tenant(weights.tenant_id);
    load.set_weight(weights.tenant);
    const double plain = std::min(used * boost_of(weights.tenant_id), 1.0) * weights.disk;
    load.set_plain_shares(load.plain_shares() + static_cast<float>(plain));
    load.set_boosted_shares(load.boosted_shares() + static_cast<float>(used * weights.disk));
    weight += used * flow.weight();
    if (flow.waiting_ > 0) {
      busy_.push_back(flow);
    } else {
      flow.unlink();
    }
  }
  weight_ = std::max(weight, 1.0);
}

void FairQueue::add_loads(pb::RenewRequest& request) const {
  for (const auto& [tenant, load] : loads_) *request.add_tenants() = load;
}

// Each of the loop's logs knows of other hosts, so their answers are averaged.
void FairQueue::set_boosts(const pb::RenewRequest& request, const pb::RenewReply& reply) {
  for (int i = 0; is_engaged_ && i < std::min(request.tenants_size(), reply.boosts_size()); ++i) {
    if (request.tenants(i).resource() != resource_ || !(reply.boosts(i) >= 1)) continue;
    double& boost = boosts_.try_emplace(request.tenants(i).tenant(), 1).first->second;
    boost += (reply.boosts(i) - boost) / 4;
  }
}

}  // namespace millpond::admission
