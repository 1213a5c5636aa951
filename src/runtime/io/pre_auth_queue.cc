#include "runtime/io/pre_auth_queue.h"

#include <absl/cleanup/cleanup.h>

#include "runtime/base/probe.h"

namespace millpond {
namespace {

// Nobody is put out sooner, so a crowd of real clients does not undo its own handshakes. But
// once a whole lobby has been put out in vain, waiting would only fill the listen queue.
constexpr Duration kShortestStay = 100ms;

}  // namespace

PreAuthQueue::PreAuthQueue(Scheduler& scheduler, size_t places, Duration patience, Vet vet,
                           std::function<void(const Error&)> refused)
    : scheduler_(scheduler),
      places_(places),
      patience_(patience),
      vet_(std::move(vet)),
      refused_(std::move(refused)) {}

Task<> PreAuthQueue::receive_from(Listener& listener) {
  TaskGroup stays(scheduler_);
  while (true) {
    std::unique_ptr<Stream> stream = co_await listener.accept();
    co_await make_room();
    stays.spawn(attend(std::move(stream)));
    co_await scheduler_.yield();  // so that it has taken its place
  }
}

Task<> PreAuthQueue::make_room() {
  while (taken_ >= places_) {
    const auto weight = [free = static_cast<ptrdiff_t>(places_ / 16 + 1)](const auto& from) {
      const auto& [stays, is_known] = from.second;
      return std::pair(std::ssize(stays) - (is_known ? free : 0), Time() - stays.front().since);
    };
    Party& largest = std::ranges::max_element(by_address_, {}, weight)->second;
    Stay& longest = largest.stays.front();
    const Time due = longest.since + kShortestStay;
    if (scheduler_.now() < due && (largest.is_known || put_out_ < places_)) {
      co_await left_.wait_until(due);
      continue;
    }
    probe("pre_auth_queue.stranger_put_out");
    ++put_out_;
    longest.over.notify_all();
    co_await left_.wait();
  }
}

Task<> PreAuthQueue::attend(std::unique_ptr<Stream> stream) {
  const auto from = by_address_.try_emplace(stream->peer().address).first;
  std::list<Stay>& stays = from->second.stays;
  from->second.is_known = known_.contains(from->first);
  const auto stay = stays.emplace(stays.end(), scheduler_.now());
  if (taken_ < places_ / 2) put_out_ = 0;
  ++taken_;
  const absl::Cleanup leave = [&] {
    stays.erase(stay);
    if (stays.empty()) by_address_.erase(from);
    --taken_;
    left_.notify_all();
  };
  TaskGroup vetting(scheduler_);
  vetting.spawn(deliver(vet_(std::move(stream)), stay->outcome, stay->over));
  co_await stay->over.wait_until(stay->since + patience_);
  if (stay->outcome && !*stay->outcome) refused_(stay->outcome->error());
  if (stay->outcome && *stay->outcome && known_.insert(from->first).second) {
    from->second.is_known = true;
    put_out_ = 0;
  }
}

}  // namespace millpond
