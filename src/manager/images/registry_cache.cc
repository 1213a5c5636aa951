#include "manager/images/registry_cache.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "runtime/base/probe.h"

namespace millpond::manager {
namespace {

// Boots are reported at leisure, so the records seldom change more often.
constexpr Duration kBetweenUpdates = meta::kLeisure / 2;
constexpr Duration kPartsKeptFor = 2min;
// Every host that is given new desktops wants megabytes, just when recovery needs the manager.
constexpr uint64_t kPartBytesPerSecond = 12 * kMiB;
constexpr int kMostWaiting = 64;

bool asks_for_parts(const pb::ReadRequest& request) {
  const auto is_part = [prefix = images::all_parts().text](const pb::KeyRange& range) {
    return range.end().empty() && range.begin().starts_with(prefix);
  };
  return request.revision() != 0 && !request.ranges().empty() &&
         std::ranges::all_of(request.ranges(), is_part);
}

}  // namespace

RegistryCache::RegistryCache(Env& env, meta::Store& store)
    : env_(env),
      store_(store),
      updates_(env, [this] { return update(); }, {.pause = kBetweenUpdates}) {}

Task<pb::ReadReply> RegistryCache::read(pb::ReadRequest request) {
  if (images::Catalogue::is_update(request)) return read_records(std::move(request));
  if (asks_for_parts(request)) return read_parts_in_turn(std::move(request));
  return store_.read(std::move(request));
}

Task<> RegistryCache::update() {
  if (env_.now() >= parts_kept_until_) {
    parts_ = {};
    parts_kept_until_ = env_.now() + kPartsKeptFor;
  }
  meta::Reader reader({env_, store_, 0s}, meta::Urgency::kAtLeisure);
  co_await catalogue_.update(reader);
}

Task<pb::ReadReply> RegistryCache::read_records(pb::ReadRequest request) {
  co_await updates_.next();
  co_return catalogue_.answer(request);
}

// One at a time, so that a part which many want is also read from etcd only once.
Task<pb::ReadReply> RegistryCache::read_parts_in_turn(pb::ReadRequest request) {
  if (waiting_ == kMostWaiting) {
    probe("images.parts_put_off");
    throw Error(Code::kBusy, "too many hosts are fetching boot sets");
  }
  ++waiting_;
  const absl::Cleanup served = [this] { --waiting_; };
  const Semaphore::Permit turn = co_await turn_.acquire();
  if (env_.now() < next_turn_) co_await env_.sleep_until(next_turn_);
  pb::ReadReply reply = co_await read_parts(std::move(request));
  next_turn_ = env_.now() + Duration(reply.ByteSizeLong() * (1s / 1ns) / kPartBytesPerSecond);
  co_return reply;
}

Task<pb::ReadReply> RegistryCache::read_parts(pb::ReadRequest request) {
  pb::ReadReply reply;
  reply.set_revision(request.revision());
  pb::ReadRequest rest;
  rest.set_revision(request.revision());
  rest.set_can_wait(request.can_wait());
  std::vector<pb::RangeResult*> gaps;
  for (const pb::KeyRange& range : request.ranges()) {
    pb::RangeResult* result = reply.add_results();
    if (const auto kept = parts_.find(range.begin()); kept != parts_.end()) {
      probe("images.part_from_memory");
      *result->add_entries() = kept->second;
    } else {
      *rest.add_ranges() = range;
      gaps.push_back(result);
    }
  }
  if (gaps.empty()) co_return reply;
  pb::ReadReply found = co_await store_.read(std::move(rest));
  for (int i = 0; i < found.results_size(); ++i) {
    for (const pb::Entry& entry : found.results(i).entries()) parts_[entry.key()] = entry;
    *gaps.at(i) = std::move(*found.mutable_results(i));
  }
  co_return reply;
}

}  // namespace millpond::manager
