#include "storage/cleaner/herald.h"

#include "runtime/base/probe.h"
#include "runtime/io/task_group.h"

namespace millpond::cleaner {
namespace {

constexpr Duration kHostPatience = 2s;
constexpr size_t kHostsAtOnce = 32;

}  // namespace

Task<> Herald::begin_round(const Census& census, const std::function<bool(LayerId)>& is_mine) {
  census_ = &census;
  silent_.clear();
  std::set<LayerId> changed;
  for (const auto& [id, layer] : census.layers) {
    if (layer.revision > announced_ && layer.record.disk() == 0 && is_mine(id)) changed.insert(id);
  }
  ByHost news;
  for (const auto& [id, top] : census.layers) {
    if (top.owner.empty() || changed.empty()) continue;
    for (const Census::Layer* at = &top; at != nullptr; at = census.find(at->record.parent())) {
      if (!changed.contains(at->record.id())) continue;
      (*news[top.owner].mutable_revisions())[at->record.id()] = at->revision;
    }
  }
  co_await tell_all(std::move(news));
  if (silent_.empty()) announced_ = census.revision;
}

Task<> Herald::announce(LayerId layer, Revision revision) {
  ByHost news;
  for (std::vector<LayerId> stack{layer}; census_ != nullptr && !stack.empty();) {
    const Census::Layer& at = *census_->find(stack.back());
    stack.pop_back();
    if (!at.owner.empty()) (*news[at.owner].mutable_revisions())[layer] = revision;
    stack.insert(stack.end(), at.children.begin(), at.children.end());
  }
  co_await tell_all(std::move(news));
}

Task<> Herald::tell_all(ByHost news) {
  std::vector<Task<>> calls;
  for (auto& [host, its_news] : news) {
    if (!silent_.contains(host)) calls.push_back(tell(host, std::move(its_news)));
  }
  co_await run_all(network_.env(), std::move(calls), kHostsAtOnce);
}

Task<> Herald::tell(std::string host, pb::LayersChanged news) {
  const Result<pb::LayersLoaded> loaded = co_await attempt(
      network_.peer(host, kOrderLane).call(kLayersChanged, std::move(news), kHostPatience));
  // kInvalid is from a host that does not know this call, and never will.
  if (loaded || loaded.error().code() == Code::kInvalid) co_return;
  probe("cleaner.host_not_told");
  silent_.insert(std::move(host));
}

}  // namespace millpond::cleaner
