#include "host/appender/confirmations.h"

#include "host/appender/links.h"
#include "protocol/cluster/level.h"
#include "runtime/base/probe.h"

namespace millpond::appender {
namespace {

// Less than a record has, since one more round costs little.
constexpr Duration kLeastPatience = 2ms;
// On a slow link, a read that waited for the round before its own would take twice as long.
constexpr Duration kRoundsOverlapAfter = 20ms;
constexpr int kRoundsInFlight = 6;  // at most, since they take the link from writes
// Rounds also overlap if even a log's quickest answer takes twice this. That time is distance,
// which more rounds do not lengthen, as they would a queue.
constexpr Duration kBetweenRounds = 250us;

}  // namespace

Confirmations::Confirmations(Links& links, rpc::Network& network)
    : links_(links), network_(network) {
  network_.notices().on(log::kConfirmed, [this](const auto& /*from*/, const Bytes& message) {
    on_answer(log::Confirmation::decode(message));
  });
  tasks_.spawn(run());
}

Confirmations::~Confirmations() { network_.notices().notices.erase(log::kConfirmed.id); }

Task<> Confirmations::run() {
  Env& env = network_.env();
  for (bool was_late = false;;) {
    while (waiting_.empty() && rounds_.empty()) co_await changed_.wait();
    const Time now = env.now();
    const Duration usual = hedging_.usual();
    const Duration overlap_after = std::max(kRoundsOverlapAfter, usual / kRoundsInFlight);
    const Duration patience = std::clamp(4 * usual, kLeastPatience, overlap_after);
    const bool is_overdue = !rounds_.empty() && now >= rounds_.front().began + patience;
    // Such a round is not late, and asking again would only fill the link further.
    if (is_overdue && usual <= patience) {
      was_late = true;
      end_late_rounds(now);
    } else if (is_overdue) {
      rounds_.erase(rounds_.begin());
    }
    const auto next_round_at = [&] {
      if (waiting_.empty()) return kNever;
      if (rounds_.empty()) return now;
      if (at_once_ == 1) return kNever;
      return rounds_.back().began + std::max(usual / at_once_, kBetweenRounds);
    };
    if (next_round_at() <= now) begin_round(now, std::exchange(was_late, false));
    if (rounds_.empty()) continue;
    co_await changed_.wait_until(std::min(next_round_at(), rounds_.front().began + patience));
  }
}

void Confirmations::begin_round(Time now, bool of_all) {
  Round round{.number = links_.number_renewal(), .began = now, .is_of_all = of_all};
  std::ranges::sort(waiting_);
  waiting_.erase(std::ranges::unique(waiting_).begin(), waiting_.end());
  for (const DiskId disk : waiting_) {
    if (add_to_round(disk, now, of_all)) round.unconfirmed.push_back(disk);
  }
  waiting_.clear();
  Duration distance{};
  for (auto& [node, log] : logs_) {
    if (log.next.disks.empty()) continue;
    round.asked.push_back(node);
    distance = std::max(distance, log.quickest.value_or(0ns));
    log.next.head = {.requester = id_,
                     .renewal = round.number,
                     .asked_at_ns = now.time_since_epoch().count(),
                     .node = node,
                     .polls = network_.env().polls_until() > now};
    if (links_.directory().view().level() >= cluster::kConfirmationsLevel) {
      log.connection->notify_bytes(log::kConfirm.id, log.next.encode(), {});
    } else {
      tasks_.spawn(call(links_.to(node), log.next));
    }
    log.next.disks.erase(log.next.disks.begin(), log.next.disks.end());
  }
  at_once_ = std::clamp<int64_t>(distance / kBetweenRounds, 1, kRoundsInFlight);
  if (!round.unconfirmed.empty()) rounds_.push_back(std::move(round));
}

Task<> Confirmations::call(std::shared_ptr<NodeLink> link, log::Confirmation asked) {
  const Result<log::Confirmation> answer =
      co_await attempt(link->confirm_by_call(std::move(asked)));
  if (answer) on_answer(*answer);
}

bool Confirmations::add_to_round(DiskId disk, Time now, bool of_all) {
  const auto found = links_.holders().find(disk);
  if (found == links_.holders().end()) return false;
  const LeaseHolder& holder = *found->second;
  const auto copies = static_cast<size_t>(links_.copies());
  const LeaseHolder::Logs all = holder.logs();
  LeaseHolder::Logs chosen;
  for (NodeLink* link : all) {
    if (chosen.size() < copies && link->renewing_on() != nullptr && link->alive() &&
        !logs_[link->node()].standing.is_avoided(now) && !link->lagging(now, links_.hedge_delay()))
      chosen.push_back(link);
  }
  size_t asked = 0;
  for (NodeLink* link : of_all || chosen.size() < copies ? all : chosen) {
    if (link->renewing_on() == nullptr) {
      link->renew_now();
      continue;
    }
    Log& log = logs_[link->node()];
    log.connection = link->renewing_on();
    log.connection->vouch(log::right_to(disk, holder.term()));
    log.next.disks.push_back({.id = disk, .term = holder.term()});
    ++asked;
  }
  return asked >= copies;
}

// The first is late, and those behind it have gone the same way. If no log has answered, the delay
// is probably this host's own.
void Confirmations::end_late_rounds(Time now) {
  probe("appender.confirmation_late");
  const Round& late = rounds_.front();
  for (const NodeId node : late.asked) {
    Log& log = logs_[node];
    if (answered_ >= late.number && log.answered < late.number) log.standing.failed(now);
  }
  for (const Round& round : rounds_) {
    if (round.is_of_all) continue;
    waiting_.insert(waiting_.end(), round.unconfirmed.begin(), round.unconfirmed.end());
  }
  rounds_.clear();
}

void Confirmations::on_answer(const log::Confirmation& answer) {
  const auto& [head, disks] = answer;
  NodeLink* link = links_.find(head.node);
  if (head.requester != id_ || link == nullptr) return;
  if (std::string_view(head.boot.data(), head.boot.size()) != link->boot())
    return link->renew_now();
  note_time(logs_[head.node], head);
  const Lease lease = Lease::asked(Time(Duration(head.asked_at_ns)), head.renewal);
  for (const log::Confirmation::Disk& disk : disks) {
    LeaseHolder* holder = link->holder_of(disk.id, disk.term);
    if (holder == nullptr) continue;
    if (disk.is_fenced != 0) {
      holder->on_fenced();
    } else {
      holder->on_lease(*link, lease);
    }
  }
  for (Round& round : rounds_) {
    const auto confirmed = std::ranges::remove_if(round.unconfirmed, [&](DiskId disk) {
      const auto found = links_.holders().find(disk);
      return found == links_.holders().end() || found->second->is_granted(round.number);
    });
    round.unconfirmed.erase(confirmed.begin(), confirmed.end());
  }
  if (std::erase_if(rounds_, [](const Round& round) { return round.unconfirmed.empty(); }) > 0) {
    changed_.notify_all();
  }
}

void Confirmations::note_time(Log& log, const log::Confirmation::Head& head) {
  const Time now = network_.env().now();
  const Duration took = now - Time(Duration(head.asked_at_ns));
  log.answered = head.renewal;
  log.quickest = std::min(log.quickest.value_or(took), took);
  if (head.renewal > answered_) {
    answered_ = head.renewal;
    first_took_ = took;
    hedging_.note_answer(now, took);
  }
  log.standing.answered(now, took, first_took_);
}

}  // namespace millpond::appender
