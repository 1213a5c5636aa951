#include "host/role/shared_cuts.h"

#include "runtime/base/probe.h"

namespace millpond::host {
namespace {

// A manager repeats OPEN several times within this.
constexpr Duration kLongestSilence = 2s;

Error given_up() { return {Code::kStale, "the disk has stopped waiting for the snapshot"}; }

}  // namespace

Task<pb::CutReply> SharedCuts::take_step(pb::CutOrder order) {
  const Key key{order.attempt(), order.disk()};
  if (const auto part = parts_.find(key); part != parts_.end()) part->second.heard_at = env_.now();
  if (order.step() == pb::CutOrder::OPEN) {
    co_await disks_.require_owned(order.disk());
    co_return {};
  }
  if (order.step() == pb::CutOrder::LOCK) {
    std::shared_ptr<OwnedDisk> owned = co_await disks_.require_owned(order.disk());
    if (parts_.try_emplace(key, owned->disk->record().term(), env_.now()).second) {
      tasks_.spawn(take_part(key, std::move(owned)));
    }
  }
  const auto found = parts_.find(key);
  if (found == parts_.end()) throw given_up();
  const auto [term, heard_at, cut] = found->second;

  pb::CutReply reply;
  switch (order.step()) {
    case pb::CutOrder::LOCK:
      co_await cut.locked.get();
      break;
    case pb::CutOrder::PAUSE:
      if (order.term() != term) throw Error(Code::kStale, "the disk has changed hands");
      cut.pause.set();
      co_await cut.paused.get();
      break;
    case pb::CutOrder::RESUME:
      cut.resume.set();
      reply.set_through(co_await cut.resumed.get());
      break;
    default:
      cut.end.set();
      cut.abandon(given_up());
  }
  co_return reply;
}

// The disk's other commits wait for the cut, and so does a client that is leaving.
Task<> SharedCuts::abandon_once_silent(Key key) {
  const Part& part = parts_.at(key);
  while (env_.now() < part.heard_at + kLongestSilence) {
    co_await env_.sleep_until(part.heard_at + kLongestSilence);
  }
  probe("host.shared_cut_fell_silent");
  part.cut.abandon(given_up());
}

Task<> SharedCuts::take_part(Key key, std::shared_ptr<OwnedDisk> owned) {
  const disk::SharedCut cut = parts_.at(key).cut;
  TaskGroup watch(env_);
  watch.spawn(abandon_once_silent(key));
  const Result<> shared = co_await attempt(owned->disk->share_cut(cut));
  watch.cancel();
  if (!shared) probe("host.shared_cut_abandoned");
  cut.abandon(!shared && shared.error().code() == Code::kNoSpace ? shared.error() : given_up());
  parts_.erase(key);
}

}  // namespace millpond::host
