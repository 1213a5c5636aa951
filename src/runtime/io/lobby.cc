#include "runtime/io/lobby.h"

#include <absl/cleanup/cleanup.h>

#include "runtime/base/probe.h"

namespace millpond {
namespace {

// Nobody is put out sooner, so a crowd of real clients does not undo its own handshakes. At this
// pace a full listen queue still passes through before a client gives up connecting.
constexpr Duration kShortestStay = 100ms;

}  // namespace

Lobby::Lobby(Scheduler& scheduler, size_t places, Duration patience, Vet vet,
             std::function<void(const Error&)> refused)
    : scheduler_(scheduler),
      places_(places),
      patience_(patience),
      vet_(std::move(vet)),
      refused_(std::move(refused)) {}

Task<> Lobby::receive_from(Listener& listener) {
  TaskGroup stays(scheduler_);
  while (true) {
    std::unique_ptr<Stream> stream = co_await listener.accept();
    co_await make_room();
    stays.spawn(attend(std::move(stream)));
    co_await scheduler_.yield();  // so that it has taken its place
  }
}

Task<> Lobby::make_room() {
  while (taken_ >= places_) {
    const auto weight = [](const auto& from) {
      return std::pair(from.second.size(), Time() - from.second.front().since);
    };
    Stay& longest = std::ranges::max_element(by_address_, {}, weight)->second.front();
    const Time due = longest.since + kShortestStay;
    if (scheduler_.now() < due) {
      co_await left_.wait_until(due);
      continue;
    }
    probe("lobby.stranger_put_out");
    longest.over.notify_all();
    co_await left_.wait();
  }
}

Task<> Lobby::attend(std::unique_ptr<Stream> stream) {
  const auto from = by_address_.try_emplace(stream->peer().address).first;
  const auto stay = from->second.emplace(from->second.end(), scheduler_.now());
  ++taken_;
  const absl::Cleanup leave = [&] {
    from->second.erase(stay);
    if (from->second.empty()) by_address_.erase(from);
    --taken_;
    left_.notify_all();
  };
  TaskGroup vetting(scheduler_);
  vetting.spawn(deliver(vet_(std::move(stream)), stay->outcome, stay->over));
  co_await stay->over.wait_until(stay->since + patience_);
  if (stay->outcome && !*stay->outcome) refused_(stay->outcome->error());
}

}  // namespace millpond
