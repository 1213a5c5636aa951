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
    while (waiting_.empty()) co_await due_.wait();
    const Time now = env.now();
    begin_round(now, was_late);
    const Duration usual = hedging_.usual();
    const Duration overlap_after = std::max(kRoundsOverlapAfter, usual / kRoundsInFlight);
    const Duration patience = std::clamp(4 * usual, kLeastPatience, overlap_after);
    if (!unconfirmed_.empty()) co_await confirmed_.wait_until(now + patience);
    // Such a round is not late, and asking again would only fill the link further.
    if (usual > patience) unconfirmed_.clear();
    const bool was_of_all = std::exchange(was_late, !unconfirmed_.empty());
    if (was_late) end_late_round(env.now(), was_of_all);
  }
}

void Confirmations::begin_round(Time now, bool of_all) {
  round_ = links_.number_renewal();
  std::ranges::sort(waiting_);
  waiting_.erase(std::ranges::unique(waiting_).begin(), waiting_.end());
  for (const DiskId disk : waiting_) {
    if (add_to_round(disk, now, of_all)) unconfirmed_.push_back(disk);
  }
  waiting_.clear();
  for (auto& [node, log] : logs_) {
    if (log.next.disks.empty()) continue;
    log.asked = round_;
    log.next.head = {.asker = id_,
                     .renewal = round_,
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

// If no log has answered, the delay is probably this host's own.
void Confirmations::end_late_round(Time now, bool was_of_all) {
  probe("appender.confirmation_late");
  for (auto& [node, log] : logs_) {
    if (answered_ == round_ && log.asked == round_ && log.answered < round_)
      log.standing.failed(now);
  }
  if (!was_of_all) waiting_.insert(waiting_.end(), unconfirmed_.begin(), unconfirmed_.end());
  unconfirmed_.clear();
}

void Confirmations::on_answer(const log::Confirmation& answer) {
  const auto& [head, disks] = answer;
  NodeLink* link = links_.find(head.node);
  if (head.asker != id_ || link == nullptr) return;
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
  std::erase_if(unconfirmed_, [this](DiskId disk) {
    const auto found = links_.holders().find(disk);
    return found == links_.holders().end() || found->second->is_granted(round_);
  });
  if (unconfirmed_.empty()) confirmed_.notify_all();
}

void Confirmations::note_time(Log& log, const log::Confirmation::Head& head) {
  const Time now = network_.env().now();
  const Duration took = now - Time(Duration(head.asked_at_ns));
  log.answered = head.renewal;
  if (head.renewal > answered_) {
    answered_ = head.renewal;
    first_took_ = took;
    hedging_.note_answer(now, took);
  }
  log.standing.answered(now, took, first_took_);
}

}  // namespace millpond::appender
