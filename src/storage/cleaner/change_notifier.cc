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

Task<> ChangeNotifier::begin_round(const Census& census, Time began,
                                   std::vector<pb::Flattening> flattenings,
                                   const std::function<bool(LayerId)>& is_mine) {
  census_ = &census;
  were_silent_ = std::exchange(silent_, {});
  unheard_.clear();
  left_.clear();
  LayerSet copies;
  for (const pb::Flattening& flattening : flattenings) {
    const Census::Layer* copy = census.find(flattening.copy());
    if (copy == nullptr) continue;
    if (is_mine(flattening.disk())) copies.insert(flattening.copy());
    if (copy->children.empty()) continue;
    for (const Census::Layer* at = census.find(flattening.source());
         at != nullptr && left_.insert(at->record.id()).second;) {
      at = census.find(at->record.parent());
    }
  }
  co_await announce_moves(began, std::move(copies));
  std::erase_if(untold_, [&](LayerId id) {
    const Census::Layer* layer = census.find(id);
    return layer == nullptr || layer->revision <= announced_ || layer->record.disk() != 0 ||
           !is_mine(id);
  });
  auto [news, all] = news_of(untold_);
  co_await tell_all(std::move(news), std::move(all));
  if (unheard_.empty()) announced_ = census.revision;
}

// For each owner above those layers, and for everyone.
std::pair<ChangeNotifier::ByHost, pb::LayersChanged> ChangeNotifier::news_of(
    const LayerSet& layers) const {
  const Census& census = *census_;
  ByHost news;
  for (const Census::Layer* top : attached_above(census, layers)) {
    for (const Census::Layer* at = top; at != nullptr; at = census.find(at->record.parent())) {
      if (!layers.contains(at->record.id())) continue;
      (*news[top->owner].mutable_revisions())[at->record.id()] = at->revision;
    }
  }
  pb::LayersChanged all;
  for (const LayerId id : layers) {
    if (census.find(id)->in_use) (*all.mutable_revisions())[id] = census.find(id)->revision;
  }
  return {std::move(news), std::move(all)};
}

// A writable layer was moved by its owner, and no other host reads it.
Task<> ChangeNotifier::announce_moves(Time began, LayerSet copies) {
  std::erase_if(moves_heard_, [&](const auto& each) { return !copies.contains(each.first); });
  if (copies.empty()) co_return;
  LayerSet moved;
  for (const LayerId copy : copies) {
    for (const LayerId child : census_->find(copy)->children) {
      if (census_->find(child)->record.disk() == 0) moved.insert(child);
    }
  }
  auto [news, all] = news_of(moved);
  for (const auto& [key, address] : census_->hosts) {
    if (is_dead(key.substr(meta::hosts().text.size()))) news.erase(address);
  }
  co_await tell_all(std::move(news), std::move(all));
  const auto is_unheard = [this](LayerId layer) { return unheard_.contains(layer); };
  for (const LayerId copy : copies) {
    if (std::ranges::none_of(census_->find(copy)->children, is_unheard)) moves_heard_[copy] = began;
  }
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
