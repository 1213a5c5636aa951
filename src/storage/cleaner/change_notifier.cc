#include "storage/cleaner/change_notifier.h"

#include "runtime/base/probe.h"
#include "runtime/io/task_group.h"

namespace millpond::cleaner {
namespace {

constexpr Duration kHostPatience = 2s;
// Guests get ENOSPC after a few seconds without room, so a silent host must not slow every round.
constexpr Duration kPatienceInNeed = 100ms;
constexpr size_t kHostsAtOnce = 32;

// The layers that hosts write, among `layers` and their descendants. Each comes once.
std::vector<const Census::Layer*> attached_above(const Census& census, const LayerSet& layers) {
  std::vector<const Census::Layer*> attached;
  for (std::vector<LayerId> stack(layers.begin(), layers.end()); !stack.empty();) {
    const Census::Layer& at = *census.find(stack.back());
    stack.pop_back();
    if (!at.owner.empty()) attached.push_back(&at);
    for (const LayerId child : at.children) {
      if (!layers.contains(child)) stack.push_back(child);
    }
  }
  return attached;
}

}  // namespace

Task<> ChangeNotifier::begin_round(const Census& census,
                                   const std::function<bool(LayerId)>& is_mine) {
  census_ = &census;
  were_silent_ = std::exchange(silent_, {});
  unheard_.clear();
  std::erase_if(untold_, [&](LayerId id) {
    const Census::Layer* layer = census.find(id);
    return layer == nullptr || layer->revision <= announced_ || layer->record.disk() != 0 ||
           !is_mine(id);
  });
  ByHost news;
  for (const Census::Layer* top : attached_above(census, untold_)) {
    for (const Census::Layer* at = top; at != nullptr; at = census.find(at->record.parent())) {
      if (!untold_.contains(at->record.id())) continue;
      (*news[top->owner].mutable_revisions())[at->record.id()] = at->revision;
    }
  }
  pb::LayersChanged all;
  for (const LayerId id : untold_) {
    if (census.find(id)->in_use) (*all.mutable_revisions())[id] = census.find(id)->revision;
  }
  co_await tell_all(std::move(news), std::move(all));
  if (unheard_.empty()) announced_ = census.revision;
}

Task<> ChangeNotifier::announce(LayerId layer, Revision revision) {
  if (census_ == nullptr) co_return;
  ByHost news;
  for (const Census::Layer* top : attached_above(*census_, {layer})) {
    (*news[top->owner].mutable_revisions())[layer] = revision;
  }
  pb::LayersChanged all;
  (*all.mutable_revisions())[layer] = revision;
  co_await tell_all(std::move(news), std::move(all));
  if (spares(layer)) throw Error(Code::kUnavailable, "a host has not heard of the change");
}

void ChangeNotifier::add_readers(ByHost& awaited, const pb::LayersChanged& all) const {
  if (all.revisions().empty()) return;
  for (const auto& [top, host] : census_->read_on) {
    const auto address = census_->hosts.find((meta::hosts() / host).text);
    if (address == census_->hosts.end() || is_dead(host)) continue;
    for (const auto* at = census_->find(top); at != nullptr;
         at = census_->find(at->record.parent())) {
      const auto change = all.revisions().find(at->record.id());
      if (change != all.revisions().end())
        awaited[address->second].mutable_revisions()->insert(*change);
    }
  }
}

Task<> ChangeNotifier::tell_all(ByHost awaited, pb::LayersChanged everyone) {
  add_readers(awaited, everyone);
  ByHost news = awaited;
  for (const auto& [key, host] : census_->hosts) {
    if (!everyone.revisions().empty()) news[host].MergeFrom(everyone);
  }
  std::vector<Task<>> calls;
  for (auto& [host, its_news] : news) {
    if (!silent_.contains(host)) calls.push_back(tell(host, its_news));
  }
  co_await run_all(network_.env(), std::move(calls), kHostsAtOnce);
  for (const auto& [host, its_news] : awaited) {
    if (!silent_.contains(host)) continue;
    for (const auto& [layer, revision] : its_news.revisions()) unheard_.insert(layer);
  }
}

Task<> ChangeNotifier::tell(std::string host, pb::LayersChanged news) {
  const Duration patience =
      is_room_needed_ && were_silent_.contains(host) ? kPatienceInNeed : kHostPatience;
  const Result<pb::LayersLoaded> loaded = co_await attempt(
      network_.peer(host, kOrderLane).call(kLayersChanged, std::move(news), patience));
  if (loaded) co_return;
  probe("cleaner.host_not_told");
  silent_.insert(std::move(host));
}

}  // namespace millpond::cleaner
