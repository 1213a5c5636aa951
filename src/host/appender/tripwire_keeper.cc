#include "host/appender/tripwire_keeper.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "host/appender/links.h"
#include "protocol/log/tripwire.h"
#include "runtime/base/probe.h"
#include "runtime/io/sync.h"

namespace millpond::appender {
namespace {

constexpr Duration kTripwireStep = 2s;  // the limit for each, of laying and tying
constexpr Duration kBetweenTies = 20ms;
constexpr Duration kKeptUnused = 1min;
// A new connection's window takes no more at once.
constexpr size_t kMostQuestions = 5;

Task<> until_acknowledged(Tripwire& wire, uint64_t place) {
  while (wire.acknowledged() < place) co_await wire.wait();
}

}  // namespace

TripwireKeeper::TripwireKeeper(Links& links, rpc::Network& network, NodeId node, Answered answered)
    : links_(links),
      network_(network),
      env_(network.env()),
      node_(node),
      answered_(std::move(answered)) {
  tasks_.spawn(run());
}

bool TripwireKeeper::ask(const log::Confirmation& asked) {
  const auto is_tied = [this](const log::Confirmation::Disk& disk) {
    const auto found = laid_->tied.find(disk.id);
    return found != laid_->tied.end() && found->second == disk.term;
  };
  is_used_ = true;
  if (laid_ == nullptr || !std::ranges::all_of(asked.disks, is_tied)) {
    if (!std::exchange(is_wanted_, true)) wanted_.notify_all();
    return false;
  }
  if (laid_->questions.empty()) is_late_ = false;
  if (is_late_ || laid_->questions.size() == kMostQuestions) return false;
  Question& question = laid_->questions.emplace_back(laid_->wire->pull(), asked);
  std::ranges::copy(laid_->boot, question.answer.head.boot.begin());
  return true;
}

void TripwireKeeper::collect() {
  if (laid_ == nullptr) return;
  std::deque<Question>& questions = laid_->questions;
  while (!questions.empty() && questions.front().place <= laid_->wire->acknowledged()) {
    answered_(questions.front().answer);
    questions.pop_front();
  }
}

rpc::Caller& TripwireKeeper::log() const {
  return network_.peer(log_address(links_.directory(), node_));
}

// Where tripwires cannot work, as behind a proxy, trying again must cost next to nothing.
Task<> TripwireKeeper::run() {
  for (Backoff backoff(50ms, 5min);; co_await backoff.wait(env_)) {
    while (!is_wanted_) co_await wanted_.wait();
    has_served_ = false;
    const Result<> ended = co_await attempt(use_one());
    is_wanted_ = false;
    if (has_served_) backoff.reset();
    if (ended) continue;
    probe(has_served_ ? "appender.tripwire_cut" : "appender.tripwire_failed");
    spdlog::debug("no tripwire to node {:x}: {}", node_, ended.error().what());
  }
}

Task<> TripwireKeeper::use_one() {
  Laid laid;
  co_await lay(laid);
  laid_ = &laid;
  const absl::Cleanup forget = [this] { laid_ = nullptr; };
  const Promise<> ended;
  TaskGroup both(env_);
  both.spawn(relay(listen(laid), ended));
  both.spawn(relay(keep_tying(laid), ended));
  co_await ended.get();
}

Task<> TripwireKeeper::lay(Laid& laid) {
  laid.wire = co_await with_timeout(
      env_, kTripwireStep,
      TripwireEnv::of(env_).lay_tripwire(log_address(links_.directory(), node_)));
  pb::AnchorRequest request;
  request.set_node(node_);
  request.set_name(laid.wire->name());
  while (request.key().size() < kTripwireKeyBytes)
    request.mutable_key()->push_back(static_cast<char>(env_.random()));
  const pb::AnchorReply reply = co_await log().call(log::kAnchor, request, kTripwireStep);
  if (reply.boot().size() != log::kBootIdBytes) throw Error(Code::kUnavailable, "it has no boot");
  laid.anchor = reply.anchor();
  laid.boot = reply.boot();
  laid.wire->sign(request.key());
  co_await with_timeout(env_, kTripwireStep, until_acknowledged(*laid.wire, laid.wire->pull()));
}

Task<> TripwireKeeper::listen(Laid& laid) {
  for (;; collect()) co_await laid.wire->wait();
}

// A log that has restarted may have lost its resets, and then only its new boot tells.
Task<> TripwireKeeper::keep_tying(Laid& laid) {
  for (Time used_at = env_.now(); env_.now() < used_at + kKeptUnused;) {
    const NodeLink* link = links_.find(node_);
    if (link == nullptr || link->boot() != laid.boot) co_return;
    if (std::exchange(is_wanted_, false)) {
      co_await tie(laid);
      co_await env_.sleep(kBetweenTies);
    } else {
      const uint64_t before = laid.wire->acknowledged();
      const bool was_asked = !laid.questions.empty();
      const bool is_woken = co_await wanted_.wait_until(env_.now() + kTripwireStep);
      if (!is_woken && was_asked && laid.wire->acknowledged() == before)
        throw Error(Code::kUnavailable, "the tripwire is silent");
    }
    if (std::exchange(is_used_, false)) used_at = env_.now();
  }
}

Task<> TripwireKeeper::tie(Laid& laid) {
  const NodeLink& link = *links_.find(node_);
  rpc::Caller& caller = log();
  pb::TieRequest request;
  request.set_anchor(laid.anchor);
  absl::erase_if(laid.tied,
                 [&](const auto& disk) { return !link.holder_of(disk.first, disk.second); });
  for (const auto& [disk, holder] : links_.holders()) {
    if (!holder->uses(link) || laid.tied.contains(disk)) continue;
    pb::Ownership& ownership = *request.add_disks();
    ownership.set_disk(disk);
    ownership.set_term(holder->term());
    caller.vouch(log::right_to(disk, holder->term()));
  }
  const uint64_t acknowledged = laid.wire->acknowledged();
  const pb::TieReply reply = co_await caller.call(log::kTie, request, kTripwireStep);
  // The log's kernel counts only signed bytes, so this proves that this machine's signs too.
  if (reply.received() < acknowledged)
    throw Error(Code::kUnavailable, "something else acknowledges in the log's place");
  for (const pb::Ownership& each : reply.tied()) laid.tied[each.disk()] = each.term();
  has_served_ = true;
}

}  // namespace millpond::appender
