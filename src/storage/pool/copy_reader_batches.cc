// How a CopyReader asks for many short runs at once, for a guest.
#include <absl/cleanup/cleanup.h>

#include <numeric>

#include "runtime/base/probe.h"
#include "storage/pool/copy_reader.h"

namespace millpond::pool {
namespace {

// After this, ordinary reads ask every copy again.
constexpr Duration kPatienceWithLastCopy = 1s;

}  // namespace

struct CopyReader::Batch {
  std::span<const Step> steps;
  Sharers sharers;
  std::vector<SealedRun> runs;
  std::vector<Nodes> unasked;  // for each step, best first
  uint64_t& requests;
};

struct CopyReader::Request {
  NodeId node = 0;
  size_t shard = 0;
  uint32_t blocks = 0;
  absl::InlinedVector<size_t, kSmallBlocks> indices{};  // of its steps
};

Task<std::vector<SealedRun>> read_steps(Peers& peers, NodeId node, std::vector<Step> steps,
                                        Lane lane, Duration timeout) {
  pb::ReadStepsRequest request;
  request.set_node(node);
  request.set_steps(encode_steps(steps));
  rpc::Caller& shard = peers.shard(node, steps.front().address, lane);
  const SealedRun all =
      decode_run(co_await shard.call(kReadSteps, std::move(request), timeout), blocks_in(steps));
  std::vector<SealedRun> runs;
  runs.reserve(steps.size());
  for (uint32_t first = 0; const Step& step : steps) {
    SealedRun run = part_of(all, std::exchange(first, first + step.count), step.count);
    runs.push_back(is_intact(step.address, run) ? std::move(run) : SealedRun());
  }
  co_return runs;
}

Task<> CopyReader::try_read_all(std::span<const Step> steps, Sharers sharers, uint64_t& requests,
                                Taker take) {
  Batch batch{.steps = steps,
              .sharers = sharers,
              .runs = std::vector<SealedRun>(steps.size()),
              .requests = requests};
  batch.unasked.reserve(steps.size());
  for (const Step& step : steps) batch.unasked.push_back(choices(step.address));
  std::vector<size_t> all(steps.size());
  std::iota(all.begin(), all.end(), 0);
  std::vector<Task<>> tasks;
  for (Request& request : divide(batch, all)) {
    tasks.push_back(ask_and_give(batch, std::move(request), take));
  }
  co_await run_all(peers_.env(), std::move(tasks));
}

Task<> CopyReader::ask_and_give(Batch& batch, Request request, Taker take) {
  co_await ask_or_hedge(batch, request.node, request.indices);
  co_await take(request.indices, batch.runs);
}

// One read is as slow as its slowest request. So a node that it asks anyway takes the place of a
// first choice that is no better, and passes steps on to its other shards. Of many reads each goes
// where it would have gone alone, on the lane of small reads.
std::vector<CopyReader::Request> CopyReader::divide(Batch& batch, std::span<const size_t> wanted) {
  const bool of_many = batch.sharers == Sharers::kManyReads;
  std::vector<Request> requests;
  for (const size_t index : wanted) {
    const Step& step = batch.steps[index];
    Nodes& nodes = batch.unasked[index];
    if (nodes.empty()) continue;
    const size_t shard = of_many ? peers_.shard_number(nodes.front(), step.address) : 0;
    const auto open_request = [&](NodeId node) {
      return std::ranges::find_if(requests, [&](const Request& request) {
        return request.node == node && request.shard == shard &&
               (of_many ? request.blocks + step.count <= kSmallBlocks
                        : request.indices.size() < kMostStepsAtOnce);
      });
    };
    auto* chosen = of_many ? nodes.end() : std::ranges::find_if(nodes, [&](NodeId node) {
      return open_request(node) != requests.end() && (node == nodes.front() || doubt(node) == 0);
    });
    if (chosen == nodes.end()) chosen = nodes.begin();
    auto request = open_request(*chosen);
    if (request == requests.end()) request = requests.insert(request, Request{*chosen, shard});
    request->blocks += step.count;
    request->indices.push_back(index);
    nodes.erase(chosen);
  }
  return requests;
}

Task<> CopyReader::ask_next_copies(Batch& batch, std::span<const size_t> wanted, bool& has_ended) {
  const std::vector<Request> requests = divide(batch, wanted);
  std::vector<Task<>> tasks;
  tasks.reserve(requests.size());
  for (const Request& each : requests)
    tasks.push_back(ask_or_hedge(batch, each.node, each.indices));
  co_await run_all(peers_.env(), std::move(tasks));
  has_ended = true;
}

// Any answer ends it, even one with bad blocks: only an ordinary read has those mended.
Task<> CopyReader::ask_or_hedge(Batch& batch, NodeId node, std::span<const size_t> wanted) {
  Env& env = peers_.env();
  std::vector<Step> steps;
  steps.reserve(wanted.size());
  for (const size_t index : wanted) steps.push_back(batch.steps[index]);
  const Ask ask{steps.front().address, blocks_in(steps), Purpose::kGuest};
  long_blocks_asked_ += ask.long_blocks();
  const absl::Cleanup over = [&] { long_blocks_asked_ -= ask.long_blocks(); };

  ++batch.requests;
  std::vector<SealedRun> runs;
  bool has_hedge_ended = false;
  HedgedCalls calls(env, hedging_);
  calls.start(ask_for_steps(ask, node, std::move(steps), runs));
  const auto has_next_copy = [&](size_t index) { return !batch.unasked[index].empty(); };
  const auto hedged = std::ranges::find_if(wanted, has_next_copy);
  const NodeId next = hedged == wanted.end() ? node : batch.unasked[*hedged].front();
  if (hedged == wanted.end())
    co_await calls.wait_for_turn(kPatienceWithLastCopy + expected_wait(node));
  const Time asked = env.now();
  const bool is_worth_a_wait = peers_.is_up(node) || !peers_.is_up(next);
  for (Time since = asked; is_worth_a_wait && calls.are_running();) {
    if (co_await calls.wait_until(next_look(ask))) break;
    if (!is_in_a_queue(ask, node, next, asked, std::exchange(since, env.now()))) break;
  }
  if (runs.empty()) {
    probe("pool.hedged_batch");
    const bool is_late = calls.are_running();
    calls.start(ask_next_copies(batch, wanted, has_hedge_ended));
    const auto is_read = [&](size_t index) { return batch.runs[index].count() > 0; };
    // One copy's failure must not end the wait for the last, which would then be asked twice.
    while (runs.empty() && !has_hedge_ended) co_await calls.wait_until(kNever);
    if (runs.empty() && std::ranges::all_of(wanted, is_read)) {
      if (is_late) note_late(node);
    } else if (calls.are_running() && runs.empty() && peers_.is_up(node) && !peers_.is_up(next)) {
      co_await calls.wait_until(kNever);
    }
  }
  for (size_t i = 0; i < runs.size(); ++i) {
    if (runs[i].count() > 0) batch.runs[wanted[i]] = std::move(runs[i]);
  }
}

Task<> CopyReader::ask_for_steps(Ask ask, NodeId node, std::vector<Step> steps,
                                 std::vector<SealedRun>& runs) {
  const Time start = peers_.env().now();
  const absl::Cleanup ended = [this, lane = ask.lane(), node, start] {
    note_wait(lane, node, start);
  };
  try {
    runs = co_await read_steps(peers_, node, std::move(steps), ask.lane(), 5s);
    note_answer(ask, choices(ask.address), node, start);
  } catch (const Error&) {
    peers_.health(node).reads.failed(peers_.env().now());
  }
}

}  // namespace millpond::pool
