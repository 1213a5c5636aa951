#include "storage/admission/room_ledger.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "protocol/cluster/impairment.h"
#include "runtime/base/probe.h"

namespace millpond::admission {
namespace {

constexpr Duration kLookEvery = 100ms;
// From a node's write to its place in the view: a node's heartbeat, a manager's round and a margin.
constexpr Duration kSeenAfter = 1s;
// For the cleaner to find and delete what a node has kept during its absence, or had in its groups.
constexpr Duration kGraceAfterReturn = 15s;
// Longer than a quiet disk keeps its records in the log, where the cleaner cannot see what they
// free.
constexpr Duration kCleaningGrace = 3min;
// Room that comes back shows that the cleaner has garbage to free.
constexpr int64_t kLeastGain = 64 * kKiB;
// So many long tails make the allowance, or the pool. The second bounds the commits that they cost.
constexpr uint64_t kLongTails = 16;
constexpr uint64_t kMostLongTails = 2048;
constexpr uint64_t kLeastLongTail = 64 * kKiB;

// The allowance is to last a little longer than a view is late. At the line it lasts longer, so
// that the slack stays well above what the cleaner borrows from one moment to the next.
constexpr double kLastsSeconds = 1.4;
constexpr double kLastsSecondsAtTheLine = 6;
// With less, a pool that has nothing to clean would take for ever to fill.
constexpr double kLeastPace = 2 * kMiB;
// What is left of the allowance lasts this long in any case, and its last part is for quiet disks.
constexpr double kRestLastsSeconds = 0.3;
constexpr double kPartForQuiet = 0.125;
constexpr double kTrickle = 256 * kKiB;

constexpr double kDemandRememberedSeconds = 0.5;
// A credit that compresses to nothing still takes this much room.
constexpr double kLeastDemand = 0.125;
constexpr Duration kLiftedAfter = 1s;
constexpr double kLeastBurst = 32 * kKiB;

}  // namespace

void RoomLedger::look() {
  if (env_.now() < look_again_) return;
  look_again_ = env_.now() + kLookEvery;
  read_view();
  steer();
}

void RoomLedger::read_view() {
  const Time now = env_.now();
  const pb::ClusterView& view = directory_.view();
  std::set<NodeId> awaited;
  for (const pb::NodeView& node : view.nodes()) {
    if (is_awaited(node)) {
      awaited.insert(node.node().id());
    } else if (cluster::is_readable(node) && awaited_.contains(node.node().id())) {
      returned_at_ = now;
    }
  }
  awaited_ = std::move(awaited);
  // With too few nodes in the view the last allowance stands, and nothing is taken as seen.
  const std::optional<Room> room = Room::of(view);
  if (!room) return;
  if (polled_at_ <= directory_.confirmed_at()) polled_.reset();
  wants_destage_ = room->wants_destage();
  scarcity_ = std::clamp(
      1 - 8 * static_cast<double>(room->slack()) / static_cast<double>(room->capacity + 1), 0.0,
      1.0);
  const uint32_t hosts = std::max(view.hosts(), 1U);
  for (const Need need : {Need::kData, Need::kHiding, Need::kPatching}) {
    const int64_t slack = std::min(room->slack(need), polled_.value_or(*room).slack(need));
    Line& each = line(need);
    // The cleaner's copies count twice for a moment, so it can be at work within the margin.
    const bool is_coming = slack >= each.most_slack + kLeastGain &&
                           std::cmp_less(-slack, room->margin) &&
                           each.full_since > now - kRefuseAfter;
    if (slack > 0 || !is_full(view, need)) {
      each.full_since = kNever;
    } else if (each.full_since == kNever || is_coming) {
      each.full_since = now;
      each.most_slack = slack;
    }
    each.allowance = slack > 0 ? ceil_div(slack, hosts) : 0;
  }
  // While a node is absent the cleaner can free little, however much it sees.
  long_tail_bytes_ = UINT64_MAX;
  if (scarcity_ > 0 && awaited_.empty()) {
    long_tail_bytes_ = std::max({line(Need::kData).allowance / kLongTails,
                                 room->capacity / kMostLongTails, kLeastLongTail});
  }

  const std::lock_guard lock(books_.mutex_);
  if (room->slack(Need::kHiding) > 0) {
    books_.overdraft_.reset();
  } else if (!books_.overdraft_) {
    books_.overdraft_ = room->margin / 2 / hosts;
  }
  const Time informed_at = std::max(directory_.confirmed_at(), polled_at_);
  while (!books_.entries_.empty() && books_.entries_.front().until + kSeenAfter <= informed_at) {
    books_.unseen_ -= books_.entries_.front().bytes;
    books_.entries_.pop_front();
  }
  // What the cleaner has copied counts twice until it deletes the victims, and that can take the
  // allowance for a moment. Busy disks then wait, and quiet ones draw on the margin.
  if (books_.unseen_ < line(Need::kData).allowance) books_.advance_ = room->margin / 8 / hosts;
  may_advance_ = is_granting_ && directory_.confirmed_at() > now - kRefuseAfter &&
                 std::cmp_less(-room->slack(Need::kPatching), room->margin / 2);
}

// The demand is the room that the host's disks take for each credit of the share. Dividing the
// speed by it gives the share, whatever their number, their weights and how their data compresses.
void RoomLedger::steer() {
  const Time now = env_.now();
  const auto allowance = static_cast<double>(line(Need::kData).allowance);
  const auto unseen = static_cast<double>(books_.unseen_);
  const auto weight = static_cast<double>(std::max<uint64_t>(credits_.weight(), 1));
  const double pace =
      std::max(allowance / std::max(kLastsSeconds, scarcity_ * scarcity_ * kLastsSecondsAtTheLine),
               kLeastPace);
  const double speed =
      std::clamp((allowance * (1 - kPartForQuiet) - unseen) / kRestLastsSeconds, kTrickle, pace);
  const double budget = speed * in_seconds(kLookEvery);
  budget_ = static_cast<uint64_t>(2 * budget);

  std::unique_lock lock(books_.mutex_);
  RoomBooks& books = books_;
  const auto fresh = static_cast<double>(books.fresh_.exchange(0));
  const double seconds = in_seconds(now - std::max(books.steered_at_, now - kLiftedAfter));
  books.steered_at_ = now;
  if (credits_.are_waited_for() && credits_.is_lowest(Credits::kRoom)) books.waited_at_ = now;
  if (books.share_ > 0) {
    // A share that nobody waits for is not raised, or it would be of no use when a rush begins.
    double offered = books.share_ * seconds;
    if (now > books.waited_at_ + kLookEvery)
      offered = std::min(offered, fresh * books.offered_ / books.taken_);
    const double kept = std::exp(-seconds / kDemandRememberedSeconds);
    books.offered_ = books.offered_ * kept + offered;
    books.taken_ = std::max(books.taken_ * kept + fresh, books.offered_ * kLeastDemand);
  }
  const bool is_short = fresh > std::max(speed * seconds, budget) &&
                        (scarcity_ > 0 || unseen > allowance * kRestLastsSeconds);
  if (is_short && books.share_ == 0) {
    probe("admission.room_shared");
    books.taken_ = budget;
    books.offered_ = budget / weight;
  }
  if (is_short || (books.share_ > 0 && now < waited_at_line_ + 2 * kLookEvery))
    books.waited_at_ = std::max(books.waited_at_, now - kLookEvery);
  const bool is_needed = now < books.waited_at_ + kLiftedAfter;
  const double share = books.share_ = is_needed ? speed * books.offered_ / books.taken_ : 0;
  const uint64_t counted = is_needed ? credits_.weight() : 0;
  books.weight_ += counted - std::exchange(counted_weight_, counted);
  const double parts = std::max(weight, static_cast<double>(books.weight_));
  lock.unlock();

  credits_.set_grant(Credits::kRoom,
                     {.share = static_cast<uint64_t>(std::ceil(share)),
                      .burst = static_cast<uint64_t>(std::max(budget / parts, kLeastBurst)),
                      .light_rate = static_cast<uint64_t>(pace / 2 / parts)});
  if (is_needed && !std::exchange(is_granting_, true)) tasks_.spawn(keep_steering());
}

Task<> RoomLedger::keep_steering() {
  for (; credits_.has_grant(Credits::kRoom); look()) co_await env_.sleep_until(look_again_);
  is_granting_ = false;
}

void RoomLedger::note_poll(const pb::ClusterView& view, Time asked) {
  const std::optional<Room> room = Room::of(view);
  if (!room) return;
  polled_ = room;
  polled_at_ = asked;
}

bool RoomLedger::wants_destage() {
  look();
  return wants_destage_;
}

bool RoomLedger::is_closed() {
  look();
  return line(Need::kData).allowance == 0;
}

bool RoomLedger::refuses(Need need) {
  look();
  const Time now = env_.now();
  if (now < returned_at_ + kGraceAfterReturn) return false;
  return line(need).full_since <= now - (need == Need::kPatching ? kCleaningGrace : kRefuseAfter);
}

bool RoomLedger::has_room(Need need) {
  if (need == Need::kNone) return true;
  look();
  return books_.unseen_ < line(need).allowance;
}

void RoomLedger::enter(uint64_t pool_bytes, Need need) {
  books_.unseen_ += pool_bytes;
  if (need == Need::kData) books_.fresh_ += pool_bytes;
  if (books_.fresh_ > budget_) steer();
}

void RoomLedger::redeem(uint64_t pool_bytes) {
  const Time now = env_.now();
  const std::lock_guard lock(books_.mutex_);
  std::deque<RoomBooks::Entry>& entries = books_.entries_;
  // While no manager answers, the last entry grows instead of the queue.
  if (entries.empty() || (now > entries.back().until && entries.size() < 64))
    entries.emplace_back();
  if (now > entries.back().until) entries.back().until = now + kLookEvery;
  entries.back().bytes += pool_bytes;
}

// A rebuild or a node's loss can take the reserve at a stroke. Records that store no block still
// have half the margin then.
bool RoomLedger::try_take(uint64_t pool_bytes, Need need, bool is_quiet) {
  if (!has_room(need)) {
    const std::lock_guard lock(books_.mutex_);
    if (need == Need::kData && is_quiet && may_advance_ && pool_bytes <= books_.advance_) {
      books_.advance_ -= pool_bytes;
    } else if (pool_bytes >= kSectorBytes || books_.overdraft_.value_or(UINT64_MAX) < pool_bytes) {
      return false;
    } else if (books_.overdraft_) {
      *books_.overdraft_ -= pool_bytes;
    }
  }
  enter(pool_bytes, need);
  return true;
}

bool RoomLedger::try_pledge(uint64_t pool_bytes) {
  if (!has_room(Need::kData) || books_.unseen_ + pool_bytes > line(Need::kData).allowance)
    return false;
  enter(pool_bytes, Need::kData);
  return true;
}

Task<> RoomLedger::await_room(Need need) {
  while (!has_room(need)) {
    if (refuses(need)) {
      probe("admission.no_space");
      throw pool_is_full();
    }
    probe("admission.waited_for_room");
    if (need == Need::kData) waited_at_line_ = env_.now();
    co_await env_.sleep_until(look_again_);
  }
}

}  // namespace millpond::admission
