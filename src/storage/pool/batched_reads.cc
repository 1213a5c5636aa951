// How a Client fetches the gaps of Gatherings. The many short extents of one read share a request
// to each node, and the short reads of one turn of the loop share one to each shard. Each is tried
// once. Whatever that does not bring is left to ordinary reads, which know what to do about damage,
// missing segments and missing keys.
#include "runtime/base/probe.h"
#include "storage/pool/client_state.h"
#include "storage/pool/unpacking.h"

namespace millpond::pool {
namespace {

// A longer read goes in parts, which bounds its requests and their buffers.
constexpr size_t kStepsInAPart = 256;
constexpr size_t kPartsAtOnce = 2;
constexpr size_t kLoneLoadsAtOnce = 32;

class AwaitedGathering final : public Gathering {
 public:
  Waiter wait() { return gathered_.wait(); }

 private:
  void on_gathered() override { gathered_.notify_all(); }

  Condition gathered_;
};

Task<> read_by_itself(CachedReader& cached, Step step, Favour favour, SealedRuns& found) {
  found = co_await cached.read(step.address, step.count, favour);
}

}  // namespace

void Client::gather_into(Address address, uint32_t count, Gathering& gathering) {
  state_->cached.gather(address, count, gathering);
}

bool Client::can_fetch(const Gathering& gathering) const {
  return std::ranges::none_of(gathering.gaps_, [this](const Gathering::Gap& gap) {
    return !gap.address.can_start(gap.count) || state_->is_local(gap.address) ||
           (shared_ != nullptr && shared_->is_shared(gap.address.segment));
  });
}

void Client::fetch(Gathering& gathering, Favour favour) { state_->fetch(gathering, favour); }

void Client::State::fetch(Gathering& gathering, Favour favour) {
  CachedReader::Loads loads = cached.claim_gaps(gathering, favour);
  if (!loads.empty() && loads.front()->is_ahead()) {
    const auto spared = std::ranges::remove_if(
        loads, [this](const auto& load) { return is_behind_a_queue(load->step().address); });
    if (!spared.empty()) probe("pool.slow_node_spared");
    loads.erase(spared.begin(), spared.end());
  }
  if (loads.empty()) return;
  uint32_t blocks = 0;
  for (const auto& load : loads) blocks += load->step().count;
  const bool is_ahead = loads.front()->is_ahead();
  if (is_ahead) counts.ahead += blocks;
  if (is_ahead || blocks > kSmallBlocks) {
    return fetching.spawn(fetch_all(std::move(loads), Sharers::kOneRead));
  }
  if (reads_of_turn++ == 0) fetching.spawn(fetch_turn());
  std::ranges::move(loads, std::back_inserter(loads_of_turn));
}

Task<> Client::State::fetch_turn() {
  const bool are_many = std::exchange(reads_of_turn, 0) > 1;
  if (are_many) probe("pool.reads_shared_request");
  co_await fetch_all(std::exchange(loads_of_turn, {}),
                     are_many ? Sharers::kManyReads : Sharers::kOneRead);
}

Task<> Client::State::fetch_all(CachedReader::Loads loads, Sharers sharers) {
  if (loads.size() == 1) co_return co_await fetch_alone(std::move(loads.front()));
  const auto longer = std::ranges::stable_partition(
      loads,
      [](const std::unique_ptr<CachedReader::Load>& load) { return load->step().is_valid(); });
  const size_t shorter = loads.size() - longer.size();
  const size_t batched = shorter > 1 ? shorter : 0;
  std::vector<Task<>> tasks;
  if (batched > 0) tasks.push_back(fetch_together(std::span(loads).first(batched), sharers));
  for (auto& load : std::span(loads).subspan(batched)) {
    tasks.push_back(fetch_alone(std::move(load)));
  }
  co_await run_all(peers.env(), std::move(tasks), kLoneLoadsAtOnce);
}

Task<> Client::State::fetch_alone(std::unique_ptr<CachedReader::Load> load) {
  if (!load->is_awaited()) co_return load.reset();
  if (!load->is_ahead()) ++counts.requests;
  Unpacking unpacking;
  unpacking.add(load->step(), co_await copies.try_read(load->step().address, load->step().count));
  CachedReader::Loads one;
  one.push_back(std::move(load));
  co_await hand_over(std::move(unpacking), std::move(one));
}

Task<> Client::State::fetch_together(std::span<std::unique_ptr<CachedReader::Load>> loads,
                                     Sharers sharers) {
  probe("pool.batched_read");
  std::vector<Step> steps;
  steps.reserve(loads.size());
  for (const auto& load : loads) steps.push_back(load->step());
  const auto take = [&](std::span<const size_t> indices, std::span<SealedRun> runs) {
    Unpacking unpacking;
    CachedReader::Loads answered;
    answered.reserve(indices.size());
    for (const size_t index : indices) {
      SealedRun run = std::move(runs[index]);
      // One read's reply must not keep the answer to others alive.
      if (sharers == Sharers::kManyReads && run.is_plain()) {
        run = {Bytes::copy(run.seals), Bytes::copy(run.data)};
      }
      unpacking.add(steps[index], std::move(run));
      answered.push_back(std::move(loads[index]));
    }
    return hand_over(std::move(unpacking), std::move(answered));
  };
  uint64_t unawaited = 0;
  co_await copies.try_read_all(steps, sharers,
                               loads.front()->is_ahead() ? unawaited : counts.requests, take);
}

// No read waits here for a key, since those of other disks would wait with it.
Task<> Client::State::hand_over(Unpacking unpacking, CachedReader::Loads loads) {
  try {
    if (unpacking.try_keys(keys)) {
      if (unpacking.suits_workers(peers.env())) {
        co_await unpacking.run_on_workers(peers.env());
      } else {
        unpacking.run();
      }
      for (size_t i = 0; i < unpacking.runs().size(); ++i) {
        const SealedRun& run = unpacking.runs()[i];
        if (!loads[i]->is_ahead()) counts.from_nodes += run.count();
        if (run.count() > 0 && loads[i]->is_awaited()) loads[i]->finish(run);
      }
    }
  } catch (const Error&) {
    probe("pool.fetched_block_refused");
  }
  loads.clear();
}

Task<> Client::State::read_part(std::span<const Step> steps, std::span<SealedRuns> found,
                                Favour favour) {
  std::vector<Task<>> tasks;
  std::vector<size_t> remote;
  for (size_t i = 0; i < steps.size(); ++i) {
    if (!found[i].empty()) continue;
    if (is_local(steps[i].address)) {
      tasks.push_back(read_by_itself(cached, steps[i], favour, found[i]));
    } else {
      remote.push_back(i);
    }
  }
  tasks.insert(tasks.begin(), read_together(steps, found, std::move(remote), favour));
  co_await run_all(peers.env(), std::move(tasks), kLoneLoadsAtOnce);
}

Task<> Client::State::read_together(std::span<const Step> steps, std::span<SealedRuns> found,
                                    std::vector<size_t> wanted, Favour favour) {
  AwaitedGathering gathering;
  std::vector<size_t> ends;
  ends.reserve(wanted.size());
  for (const size_t i : wanted) {
    cached.gather(steps[i].address, steps[i].count, gathering);
    ends.push_back(gathering.runs().size());
  }
  if (gathering.has_gaps()) {
    fetch(gathering, favour);
    co_await gathering.wait();
  }
  std::vector<Task<>> rest;
  auto* begin = gathering.runs().begin();
  for (size_t n = 0; n < wanted.size(); ++n) {
    auto* const end = gathering.runs().begin() + ends[n];
    const size_t i = wanted[n];
    if (std::any_of(begin, end, [](const SealedRun& run) { return run.count() == 0; })) {
      rest.push_back(read_by_itself(cached, steps[i], favour, found[i]));
    } else {
      std::move(begin, end, std::back_inserter(found[i]));
    }
    begin = end;
  }
  co_await run_all(peers.env(), std::move(rest), kLoneLoadsAtOnce);
}

Task<std::vector<SealedRuns>> Client::read_all(std::vector<Step> steps, Favour favour) {
  for (const Step& step : steps) {
    check_range(step.address, step.count);
    state_->counts.all += step.count;
  }
  return read_all_cached(std::move(steps), favour);
}

Task<std::vector<SealedRuns>> Client::read_all_cached(std::vector<Step> steps, Favour favour) {
  std::vector<SealedRuns> found(steps.size());
  bool lacks_any = false;
  for (size_t i = 0; i < steps.size(); ++i) {
    if (cache().find(steps[i].address, steps[i].count, found[i]) == steps[i].count) continue;
    if (shared_ != nullptr && shared_->is_shared(steps[i].address.segment)) {
      found.clear();
      co_return co_await shared_->read_all(std::move(steps), favour);
    }
    found[i].clear();
    lacks_any = true;
  }
  std::vector<Task<>> parts;
  for (size_t first = 0; lacks_any && first < steps.size(); first += kStepsInAPart) {
    const size_t count = std::min(kStepsInAPart, steps.size() - first);
    parts.push_back(state_->read_part(std::span(steps).subspan(first, count),
                                      std::span(found).subspan(first, count), favour));
  }
  co_await run_all(state_->peers.env(), std::move(parts), kPartsAtOnce);
  co_return found;
}

}  // namespace millpond::pool
