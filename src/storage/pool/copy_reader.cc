#include "storage/pool/copy_reader.h"

#include <absl/cleanup/cleanup.h>

#include "protocol/cluster/impairment.h"
#include "protocol/pool/absent_keepers.h"
#include "protocol/pool/unreadable.h"
#include "runtime/base/probe.h"

namespace millpond::pool {

namespace {

constexpr uint32_t kStretchBlocks = 256;
// For another copy, once one that has every committed segment lacks this one.
constexpr Duration kPatienceIfAbsent = 30ms;
constexpr Duration kPatiencePerBlock = 20us;
constexpr int64_t kMostBlocksAhead = 1400;
constexpr Duration kUpkeepPatience = 1s;
constexpr uint32_t kLateReadsToAvoid = 3;
constexpr Duration kQueuedFrom = 25ms;
constexpr Duration kLongestSilence = 50ms;
constexpr Duration kQueueRemembered = 1s;
constexpr uint32_t kMaxHints = 16;

bool keeps_reads_waiting(const Health& health, Time now) {
  return now < health.queues_until[std::to_underlying(Lane::kSmall)];
}

void expect_wait(Health& health, Time now, Duration wait) {
  health.last_wait = wait;
  health.last_wait_until = now + 2 * wait;
}

Time wait_noted_at(const Health& health) { return health.last_wait_until - 2 * health.last_wait; }

// If all hosts left a busy node at once, its link would idle and the next one's would overfill. So
// only a part of its reads goes to the other copy: more, the longer its queue.
bool should_relieve(Peers& peers, NodeId node, NodeId other) {
  const Health& health = peers.health(node);
  if (health.read_latency < kQueuedFrom / 2 || !keeps_reads_waiting(health, peers.env().now()))
    return false;
  const Duration drawn(peers.env().random() % health.read_latency.count());
  return drawn > peers.health(other).read_latency;
}

}  // namespace

Lane CopyReader::Ask::lane() const {
  if (purpose == Purpose::kUpkeep) return Lane::kBackground;
  return count <= kSmallBlocks ? Lane::kSmall : Lane::kLongRead;
}

struct CopyReader::Round : Ask {
  SealedBlocks& blocks;
  const Nodes& nodes;
  Answers answers{};
  Nodes waited_for{};
  size_t answered = 0;
  bool complete = false;
};

Task<SealedRun> CopyReader::read(Address address, uint32_t count, Purpose purpose) {
  SealedBlocks blocks;
  if (groups_.find(address.group) == nullptr) co_await groups_.refresh(address.group);
  Time unreadable_since = kNever;
  for (Backoff backoff(10ms, 250ms);;) {
    const pb::GroupView* view = groups_.find(address.group);
    if (view == nullptr) throw Error(Code::kDamaged, "there is no group {}", address.group);
    const Revision revision = view->revision();
    Nodes nodes(view->group().nodes().begin(), view->group().nodes().end());
    if (peers_.directory().view().revision() >= revision) {
      // A member that is no longer registered has been wiped or removed, and will never answer.
      const auto gone = std::ranges::remove_if(
          nodes, [this](NodeId node) { return peers_.directory().node(node) == nullptr; });
      nodes.erase(gone.begin(), gone.end());
    }
    Answers answers = co_await ask(nodes, address, count, blocks, purpose);
    if (conclude(answers, blocks, address, count)) co_return std::move(answers.whole);
    if (!answers.proved_absent && !answers.all_answered) {
      probe("pool.no_copy_in_reach");
      co_await peers_.extras().before_retry(backoff);
      continue;
    }
    co_await groups_.refresh(address.group);
    if (groups_.find(address.group)->revision() != revision) {
      probe("pool.group_moved");
      continue;
    }
    if (!answers.proved_absent && !answers.unreadable.empty()) {
      give_up_if_lasting(answers.unreadable, unreadable_since, address, purpose);
      co_await peers_.extras().before_retry(backoff);
      continue;
    }
    const pb::Group& group = groups_.find(address.group)->group();
    const std::set<NodeId> keepers = awaited_keepers(group, peers_.directory());
    const std::string_view unless = keepers.empty() ? "" : ", unless a node that is down has it";
    const auto reason = keepers.empty() ? Error::Reason::kNone : Error::Reason::kNodeAwaited;
    // A bad copy may be all that a deletion has left, on a node that could not carry it out.
    if (!answers.missing.empty()) {
      throw Error(Code::kStale, "{} is no longer in the pool{}", describe(address.segment), unless)
          .because(reason);
    }
    // One that was drained of all that it could read still runs.
    if (!keepers.empty() && std::ranges::all_of(keepers, std::bind_front(&Peers::is_up, &peers_))) {
      answers = co_await ask({keepers.begin(), keepers.end()}, address, count, blocks, purpose);
      if (!blocks.empty() && is_complete(blocks)) answers.whole = join_blocks(blocks);
      if (answers.whole.count() == count) co_return std::move(answers.whole);
      if (!answers.unreadable.empty()) {
        give_up_if_lasting(answers.unreadable, unreadable_since, address, purpose);
        co_await peers_.extras().before_retry(backoff);
        continue;
      }
    }
    throw Error(Code::kDamaged, "every copy of {} is damaged or lost{}", describe(address.segment),
                unless)
        .because(reason);
  }
}

Task<SealedRun> CopyReader::try_read(Address address, uint32_t count) {
  SealedBlocks blocks;
  Answers answers =
      co_await ask(members_of(address.group), address, count, blocks, Purpose::kGuest);
  conclude(answers, blocks, address, count);
  co_return std::move(answers.whole);
}

// True if the answers together have every block.
bool CopyReader::conclude(Answers& answers, const SealedBlocks& blocks, Address address,
                          uint32_t count) {
  if (!blocks.empty() && is_complete(blocks)) answers.whole = join_blocks(blocks);
  if (answers.whole.count() != count) return false;
  request_mending(answers, address);
  return true;
}

// A drive that gives nothing at all counts as down, and is waited for like any node that is.
void CopyReader::give_up_if_lasting(const Nodes& unreadable, Time& since, Address address,
                                    Purpose purpose) {
  probe("pool.copy_unreadable");
  const Time now = peers_.env().now();
  const auto works = [&](NodeId id) {
    const pb::NodeView* node = peers_.directory().node(id);
    return node != nullptr && cluster::is_readable(*node);
  };
  since = std::ranges::all_of(unreadable, works) ? std::min(since, now) : now;
  if (now < since + (purpose == Purpose::kUpkeep ? kUpkeepPatience : kReadErrorsPass)) return;
  // Only a guest may take this for damage, since it writes nothing down.
  throw Error(purpose == Purpose::kGuest ? Code::kDamaged : Code::kUnavailable,
              "no good copy of {} can be read", describe(address.segment));
}

Task<CopyReader::Answers> CopyReader::ask(Nodes nodes, Address address, uint32_t count,
                                          SealedBlocks& blocks, Purpose purpose) {
  Env& env = peers_.env();
  rank(nodes, address);
  Round round{{address, count, purpose}, blocks, nodes};
  long_blocks_asked_ += round.long_blocks();
  const absl::Cleanup answered = [&] { long_blocks_asked_ -= round.long_blocks(); };
  HedgedCalls calls(env, hedging_);
  for (size_t i = 0; i < nodes.size() && !round.complete; ++i) {
    round.waited_for.push_back(nodes[i]);
    const size_t waiting = round.waited_for.size();
    calls.start(ask_one(round, nodes[i]));
    if (i + 1 == nodes.size()) break;
    // It comes before one that is avoided, in case the view is old, but is not worth a wait.
    if (!peers_.is_up(nodes[i]) && peers_.is_up(nodes[i + 1])) continue;
    const Time asked = env.now();
    bool has_ended = false;
    for (Time since = asked; !has_ended;) {
      has_ended = co_await calls.wait_until(next_look(round));
      if (has_ended || round.waited_for.size() != waiting) break;
      if (!is_in_a_queue(round, nodes[i], nodes[i + 1], asked, std::exchange(since, env.now())))
        break;
    }
    if (!has_ended && !round.complete) probe("pool.hedged_read");
  }
  while (!round.complete && !round.waited_for.empty()) {
    const Time deadline = round.answers.proved_absent ? env.now() + kPatienceIfAbsent : kNever;
    if (!co_await calls.wait_until(deadline)) break;
  }
  if (!round.waited_for.empty() && round.waited_for.front() == nodes.front()) {
    note_late(nodes.front());
  }
  round.answers.all_answered = round.answered == nodes.size();
  co_return std::move(round.answers);
}

Nodes CopyReader::members_of(GroupId group) {
  const pb::GroupView* view = groups_.find(group);
  if (view == nullptr) return {};
  return {view->group().nodes().begin(), view->group().nodes().end()};
}

Nodes CopyReader::choices(Address address) {
  Nodes nodes = members_of(address.group);
  rank(nodes, address);
  return nodes;
}

void CopyReader::rank(Nodes& nodes, Address address) {
  if (nodes.empty()) return;
  address.slot /= kStretchBlocks;
  std::rotate(nodes.begin(), nodes.begin() + hash_of(address) % nodes.size(), nodes.end());
  for (auto rest = nodes.begin(); rest + 1 < nodes.end(); ++rest) {
    const auto best =
        std::ranges::min_element(rest, nodes.end(), {}, std::bind_front(&CopyReader::doubt, this));
    std::rotate(rest, best, best + 1);
  }
  // The managers may call a full link slow. Its node still relieves one that is slower just now.
  const auto may_relieve = [&](NodeId other, NodeId node) {
    return doubt(other) == doubt(node) || (doubt(other) == 1 && peers_.is_up(other));
  };
  if (nodes.size() > 1 && should_relieve(peers_, nodes[0], nodes[1]) &&
      may_relieve(nodes[1], nodes[0])) {
    std::swap(nodes[0], nodes[1]);
  }
  // A node that has the last copies of other blocks cannot be left, so its queue can grow to
  // seconds. It gets nothing that another can serve sooner, whatever has been held against that
  // one.
  const Duration wait = expected_wait(nodes[0]);
  if (wait < hedging_.late()) return;
  const auto sooner = std::ranges::find_if(
      nodes, [&](NodeId node) { return peers_.is_up(node) && 2 * expected_wait(node) < wait; });
  if (sooner != nodes.end()) std::rotate(nodes.begin(), sooner, sooner + 1);
}

Duration CopyReader::expected_wait(NodeId node) {
  const Health& health = peers_.health(node);
  return peers_.env().now() < health.last_wait_until ? health.last_wait : 0ns;
}

int CopyReader::doubt(NodeId node) {
  return int{!peers_.is_up(node)} + int{!peers_.is_sound(node)} +
         3 * int{peers_.health(node).reads.is_avoided(peers_.env().now())};
}

// When to see whether a request that is still unanswered should be hedged.
Time CopyReader::next_look(const Ask& ask) const {
  const Time now = peers_.env().now();
  Duration patience = hedging_.patience();
  if (ask.purpose == Purpose::kUpkeep) return now + patience + kUpkeepPatience;
  // A prompt answer shows that this host's own link is not full.
  const auto& [at, took] = last_answers_.at(std::to_underlying(ask.lane()));
  if (took < kQueuedFrom && at > now - kLongestSilence)
    patience = std::min(patience, kLongestSilence);
  // A stream's reads wait for each other, and a second copy would only lengthen that queue.
  const int64_t others = ask.lane() == Lane::kLongRead ? long_blocks_asked_ - ask.count : 0;
  return now + patience + kPatiencePerBlock * (ask.count + std::min(others, kMostBlocksAhead));
}

void CopyReader::note_wait(Lane lane, NodeId node, Time asked) {
  const Time now = peers_.env().now();
  if (now - asked < kQueuedFrom) return;
  Health& health = peers_.health(node);
  health.queues_until.at(std::to_underlying(lane)) = now + kQueueRemembered;
  if (lane == Lane::kSmall && now - asked > expected_wait(node))
    expect_wait(health, now, now - asked);
}

// With the budget spent, a read is not late if its connection has brought answers `since` the last
// look, or if others of its kind have just taken about as long. The link is full, and a second copy
// would only cross it too. But if the `next` copy's node keeps no read waiting, the fault is one
// node's.
bool CopyReader::is_in_a_queue(const Ask& ask, NodeId node, NodeId next, Time asked, Time since) {
  note_wait(ask.lane(), node, asked);
  if (!peers_.is_up(node)) return false;
  const Time heard = peers_.reader(node, ask.address, ask.lane()).last_answered();
  const auto& [at, took] = last_answers_.at(std::to_underlying(ask.lane()));
  // After a prompt answer, the next one's long wait may have been a stall that is over. It then
  // excuses a silence only if it has been seen again since this read began.
  const bool is_silent = peers_.env().now() >= std::max(asked, heard) + kLongestSilence;
  const bool may_be_over =
      is_silent && took < kQueuedFrom && wait_noted_at(peers_.health(next)) < asked;
  if (!may_be_over && next != node && peers_.env().now() - asked < expected_wait(next)) return true;
  if (hedging_.has_credit()) return false;
  const Time busy_until = peers_.health(next).queues_until.at(std::to_underlying(ask.lane()));
  const bool had_time_to_show = since - asked >= kQueuedFrom;
  if (had_time_to_show && peers_.is_sound(next) && peers_.env().now() > busy_until) return false;
  return heard > since ||
         (at + took / 2 > asked && peers_.env().now() < std::max(asked, heard) + 2 * took);
}

Task<> CopyReader::ask_one(Round& round, NodeId node) {
  const Time start = peers_.env().now();
  const absl::Cleanup ended = [this, lane = round.lane(), node, start] {
    note_wait(lane, node, start);
  };
  try {
    Rope request{encode_transfer(
        {.node = node, .address = round.address, .count = round.count, .purpose = round.purpose})};
    rpc::Caller& caller = peers_.reader(node, round.address, round.lane());
    const Duration timeout = round.purpose == Purpose::kUpkeep ? 20s : 5s;
    take_answer(round, node, co_await caller.call(kRead, std::move(request), timeout));
    ++round.answered;
    note_answer(round, round.nodes, node, start);
  } catch (const Error&) {
    peers_.health(node).reads.failed(peers_.env().now());
  }
  round.waited_for.erase(std::ranges::find(round.waited_for, node));
}

void CopyReader::take_answer(Round& round, NodeId node, const Bytes& answer) {
  if (is_boot_id(answer)) {
    probe("pool.copy_missing");
    round.answers.missing.push_back(node);
    const pb::GroupView* view = groups_.find(round.address.group);
    if (view != nullptr && is_verified(view->group(), node, BootId(answer.text()))) {
      round.answers.proved_absent = true;
    }
    return;
  }
  if (round.complete) return;
  if (round.blocks.empty()) {
    SealedRun run = decode_run(answer, round.count);
    round.complete = is_intact(round.address, run);
    if (round.complete) {
      round.answers.whole = std::move(run);
      return;
    }
    round.blocks.resize(round.count);
  }
  SealedBlocks received = decode_blocks(answer, round.count);
  bool complete = true;
  bool unreadable = false;
  for (size_t i = 0; i < received.size(); ++i) {
    if (!round.blocks[i].data.empty()) continue;
    if (is_intact(round.address + i, received[i])) {
      round.blocks[i] = std::move(received[i]);
    } else {
      complete = false;
      unreadable |= is_unreadable(received[i].seal);
    }
  }
  if (unreadable) round.answers.unreadable.push_back(node);
  round.complete = complete;
  if (!complete) {
    probe("pool.copy_damaged");
    round.answers.damaged.push_back(node);
  }
}

void CopyReader::note_answer(const Ask& ask, const Nodes& nodes, NodeId node, Time asked) {
  const Time now = peers_.env().now();
  Health& health = peers_.health(node);
  health.late_reads = 0;
  last_answers_.at(std::to_underlying(ask.lane())) = {now, now - asked};
  if (ask.lane() != Lane::kSmall || nodes.empty()) return health.reads.succeeded(now);
  hedging_.note_answer(now, now - asked);
  expect_wait(health, now, now - asked);
  // One stall would otherwise hide another copy's slowness for dozens of reads.
  health.read_latency += (std::min(now - asked, hedging_.late()) - health.read_latency) / 16;
  const NodeId other = nodes.front() == node ? nodes.back() : nodes.front();
  const Health& rival = peers_.health(other);
  if (rival.read_latency > 0ns && !keeps_reads_waiting(rival, now) &&
      health.reads.answered(now, now - asked, rival.read_latency, rival.reads.slow_share())) {
    probe("pool.slow_node_avoided");
  }
}

void CopyReader::note_late(NodeId node) {
  Health& health = peers_.health(node);
  if (++health.late_reads < kLateReadsToAvoid) return;
  probe("pool.slow_node_avoided");
  health.reads.failed(peers_.env().now());
}

void CopyReader::request_mending(const Answers& answers, Address address) {
  for (const Nodes* nodes : {&answers.damaged, &answers.missing}) {
    for (const NodeId node : *nodes) {
      if (hints_in_flight_ == kMaxHints) return;
      ++hints_in_flight_;
      hints_.spawn(send_hint(node, address));
    }
  }
}

Task<> CopyReader::send_hint(NodeId node, Address address) {
  // A copy is also missing for a moment while its segment is being deleted.
  co_await peers_.env().sleep(1s);
  pb::MendRequest request;
  request.set_node(node);
  request.set_group(address.group);
  *request.mutable_segment() = name_of(address.segment);
  try {
    co_await peers_.caller(node, Lane::kSmall).call(kMend, std::move(request), 2s);
  } catch (const Error&) {
    probe("pool.hint_lost");
  }
  --hints_in_flight_;
}

}  // namespace millpond::pool
