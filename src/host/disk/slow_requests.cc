#include "host/disk/slow_requests.h"

#include <algorithm>

#include "host/disk/load_recorder.h"
#include "protocol/cluster/methods.h"
#include "protocol/control/slow.h"
#include "protocol/log/protocol.h"
#include "protocol/pool/protocol.h"

namespace millpond::disk {
namespace {

constexpr Duration kExplainEvery = 500ms;
constexpr size_t kMostKept = 4096;
constexpr size_t kMostWaitsInPath = 6;
constexpr Duration kShortestStep = 100us;

bool serves_reads(uint16_t method) {
  return method == pool::kRead.id || method == pool::kReadSteps.id || method == log::kFetch.id ||
         method == cluster::kRead.id;
}

bool can_hold_up(const Wait& wait, DiskId disk, bool write, uint64_t bytes) {
  switch (wait.queue) {
    case Queue::kThread:
    case Queue::kWaking:
    case Queue::kDriveWrite:
    case Queue::kHandler:
      return false;
    case Queue::kDriveRead:
    case Queue::kImageFetch:
      return !write;
    case Queue::kCall:
      if (!write) return serves_reads(wait.method);
      return wait.method == pool::kWriteStraight.id && bytes > log::kMaxRecordBytes;
    case Queue::kLimit:
      return wait.disk == disk;
    case Queue::kLease:
      return !write && wait.disk == disk;
    default:
      return write && wait.disk == disk;
  }
}

std::string_view words_for(Queue queue) {
  constexpr std::array kWords{"busy thread", "no CPU",  "drive read", "drive write", "pool",
                              "network",     "network", "lease",      "limit",       "pace",
                              "credits",     "room",    "backlog",    "image fetch"};
  static_assert(std::ranges::all_of(kWords, [](std::string_view word) {
    return std::ranges::count(control::kCauses, word) == 1;
  }));
  return kWords.at(std::to_underlying(queue));
}

void add_step(pb::SlowRequest& request, std::string_view queue, const std::string& machine,
              Duration time) {
  if (time < kShortestStep) return;
  auto& steps = *request.mutable_steps();
  const auto same = std::ranges::find_if(steps, [&](const pb::SlowStep& step) {
    return step.queue() == queue && step.machine() == machine;
  });
  pb::SlowStep& step = same == steps.end() ? *steps.Add() : *same;
  step.set_queue(std::string(queue));
  step.set_machine(machine);
  step.set_us(step.us() + time / 1us);
}

// WaitLog overlap, so each gets only what the earlier ones have `left`.
void take_step(pb::SlowRequest& request, Queue queue, const std::string& machine, Duration time,
               Duration& left) {
  time = std::clamp(time, 0ns, left);
  left -= time;
  add_step(request, words_for(queue), machine, time);
}

std::string machine_at(const pb::ClusterView& view, const std::string& address) {
  for (const pb::NodeView& listed : view.nodes()) {
    const pb::Node& node = listed.node();
    if (node.log_address() == address || node.pool_address() == address ||
        std::ranges::count(node.shard_addresses(), address) > 0) {
      return node.name();
    }
  }
  return address;
}

}  // namespace

SlowRequests::SlowRequests(rpc::Network& network, const cluster::Directory& directory)
    : network_(network),
      directory_(directory),
      load_(std::make_unique<LoadRecorder>(network.env())),
      tasks_(network.env()) {
  tasks_.spawn(keep_explaining());
}

SlowRequests::~SlowRequests() = default;

void SlowRequests::note(const pb::Disk& disk, bool write, uint64_t bytes, Time began, Time ended) {
  const Duration took = ended - began;
  const bool is_sample = load_->count(disk.id(), write, bytes, took, took > kSlow, ended);
  const bool is_worst = took > worst_[write].to_beat;
  if (!is_sample && !is_worst) return;
  Candidate candidate = trace(disk, write, bytes, began, ended);
  if (is_sample) {
    const auto [cause, machine] = main_wait(candidate);
    load_->blame(disk.id(), write, cause, machine);
  }
  if (!is_worst) return;
  worst_[write] = std::move(candidate);
  found_.notify_all();
}

SlowRequests::Candidate SlowRequests::trace(const pb::Disk& disk, bool write, uint64_t bytes,
                                            Time began, Time ended) const {
  Candidate candidate{.to_beat = (ended - began) * 9 / 8, .ended = ended};
  candidate.request.set_disk(disk.name());
  candidate.request.set_write(write);
  candidate.request.set_bytes(bytes);
  candidate.request.set_us((ended - began) / 1us);
  const WaitLog& waits = network_.env().waits();
  Time reached = ended;
  for (Wait wait : waits.during(began, ended)) {
    if (wait.queue == Queue::kThread || wait.queue == Queue::kWaking) {
      candidate.stalls.push_back(wait);
    } else if (wait.ended <= reached + kShortestStep && reached > began &&
               candidate.path.size() < kMostWaitsInPath &&
               can_hold_up(wait, disk.id(), write, bytes)) {
      wait.ended = std::min(wait.ended, reached);
      reached = wait.began = std::max(wait.began, began);
      candidate.path.push_back(wait);
    }
  }
  return candidate;
}

std::string SlowRequests::address_of(const Wait& wait) const {
  if (wait.queue != Queue::kLog) return network_.address_of(wait.peer);
  const pb::NodeView* node = directory_.node(wait.peer);
  return node == nullptr ? "" : node->node().log_address();
}

std::pair<std::string_view, std::string> SlowRequests::main_wait(const Candidate& candidate) const {
  Duration left = 1us * static_cast<int64_t>(candidate.request.us());
  const Time began = candidate.ended - left;
  pb::SlowRequest all;
  for (const Wait& wait : candidate.path) {
    Duration time = wait.ended - wait.began;
    if (wait.queue != Queue::kCall && wait.queue != Queue::kLog) {
      take_step(all, wait.queue, {}, time, left);
      continue;
    }
    for (const Queue queue : {Queue::kThread, Queue::kWaking}) {
      time -= std::min(time, time_in(queue, candidate.stalls, wait.began, wait.ended));
    }
    left -= std::min(left, time);
    add_step(all, wait.method == cluster::kRead.id ? control::kMetadataQueue : control::kNodeCause,
             machine_at(directory_.view(), address_of(wait)), time);
  }
  for (const Queue queue : {Queue::kThread, Queue::kWaking}) {
    take_step(all, queue, {}, time_in(queue, candidate.stalls, began, candidate.ended), left);
  }
  add_step(all, "short waits", {}, left);
  const pb::SlowStep& longest = *std::ranges::max_element(all.steps(), {}, &pb::SlowStep::us);
  return {*std::ranges::find(control::kCauses, longest.queue()), longest.machine()};
}

Task<> SlowRequests::keep_explaining() {
  const auto is_found = [](const Candidate& one) { return one.request.us() != 0; };
  for (;;) {
    while (std::ranges::none_of(worst_, is_found)) co_await found_.wait();
    co_await network_.env().sleep(kExplainEvery);
    for (Candidate& candidate : std::exchange(worst_, {})) {
      if (is_found(candidate)) co_await explain(std::move(candidate));
    }
  }
}

Task<> SlowRequests::explain(Candidate candidate) {
  pb::SlowRequest& request = candidate.request;
  const auto explain_gap = [&](Time from, Time to) {
    Duration left = to - from;
    for (const Queue queue : {Queue::kThread, Queue::kWaking}) {
      take_step(request, queue, {}, time_in(queue, candidate.stalls, from, to), left);
    }
    add_step(request, "short waits", {}, left);
  };
  Time reached = candidate.ended;
  for (const Wait& wait : candidate.path) {
    explain_gap(wait.ended, std::exchange(reached, wait.began));
    if (wait.queue == Queue::kCall && wait.method == cluster::kRead.id) {
      add_step(request, control::kMetadataQueue, network_.address_of(wait.peer),
               wait.ended - wait.began);
    } else if (wait.queue == Queue::kCall || wait.queue == Queue::kLog) {
      co_await explain_remote(candidate, wait);
    } else {
      add_step(request, words_for(wait.queue), {}, wait.ended - wait.began);
    }
  }
  explain_gap(std::min(reached, candidate.ended - 1us * static_cast<int64_t>(request.us())),
              reached);

  std::ranges::stable_sort(*request.mutable_steps(), std::greater(), &pb::SlowStep::us);
  for (const pb::SlowStep& step : request.steps()) {
    load_->note_finding(step.machine(), request.write(), step.queue(), 1us * step.us());
  }
  if (kept_.size() == kMostKept) kept_.pop_front();
  kept_.push_back({candidate.ended, request.SerializeAsString()});
}

Task<> SlowRequests::explain_remote(Candidate& candidate, Wait wait) {
  const bool is_append = wait.queue == Queue::kLog;
  Duration left = wait.ended - wait.began;
  const std::string address = address_of(wait);
  if (is_append && address.empty()) co_return add_step(candidate.request, "no answer", "?", left);
  const std::string machine = machine_at(directory_.view(), address);
  const Result<rpc::Testimony> testimony =
      co_await attempt(inquiries_[address].ask(network_.env(), network_.peer(address), wait));

  const auto take = [&](Queue queue, const std::string& where, Duration time) {
    take_step(candidate.request, queue, where, time, left);
  };
  if (testimony) {
    const bool writes = is_append || wait.method == pool::kWriteStraight.id;
    const Queue drive = writes ? Queue::kDriveWrite : Queue::kDriveRead;
    // A thread that stalls makes its drive and its handlers look slow, but not the other way round.
    for (const Queue queue : {Queue::kThread, Queue::kWaking}) {
      take(queue, machine, testimony->in(queue));
    }
    take(drive, machine, testimony->in(drive));
    const Duration handling = testimony->in(Queue::kHandler) - (wait.ended - wait.began - left);
    if (!is_append) take(Queue::kHandler, machine, handling);
  }
  for (const Queue queue : {Queue::kThread, Queue::kWaking}) {
    take(queue, {}, time_in(queue, candidate.stalls, wait.began, wait.ended));
  }
  add_step(candidate.request, testimony ? words_for(wait.queue) : "no answer", machine, left);
}

Task<pb::SlowRequests> SlowRequests::list(pb::SlowQuery query) const {
  const Time now = network_.env().now();
  pb::SlowRequests reply;
  for (const Kept& kept : kept_) {
    const uint64_t age_ms = (now - kept.ended) / 1ms;
    if (age_ms > query.last_ms()) continue;
    pb::SlowRequest& request = *reply.add_requests();
    request.ParseFromString(kept.request);
    request.set_age_ms(age_ms);
  }
  co_return reply;
}

}  // namespace millpond::disk
