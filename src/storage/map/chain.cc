#include "storage/map/chain.h"

#include <map>
#include <ranges>

#include "storage/map/chain_link.h"

namespace millpond::map {

Task<Extents> Chain::lookup(BlockRange range) const { return Link::lookup(top_, range); }

bool Chain::try_lookup(BlockRange range, Extents& found) const {
  return !top_ || top_->try_lookup(range, found);
}

Task<BlockRange> Chain::next_range(uint64_t first) const { return Link::next_range(top_, first); }

Task<> Chain::prepare_to_replace(Chain other) const {
  if (!other.top_) co_return;
  for (const uint64_t block : other.top_->viewed()) co_await lookup({block, 1});
}

bool Chain::has_patches() const { return top_ && top_->has_patches(); }

std::vector<packing::KeyName> Chain::keys() const {
  return top_ ? top_->keys() : std::vector<packing::KeyName>();
}

Chain Chain::from(LayerId layer) const {
  Chain part = *this;
  while (part.top_ && part.top_->id() != layer) part.top_ = part.top_->shared_parent();
  return part;
}

Task<Chain::Difference> Chain::compare(const Chain& other, BlockRange range) const {
  return Link::compare(top_, other.top_, range);
}

uint64_t Chain::distance_from(const Chain& other) const {
  return Link::blocks_apart(top_.get(), other.top_.get()) +
         Link::blocks_apart(other.top_.get(), top_.get());
}

bool Chain::predates(const std::map<LayerId, Revision>& layers) const {
  for (const Link* link = top_.get(); link != nullptr; link = link->parent()) {
    const auto found = layers.find(link->id());
    if (found != layers.end() && link->revision() < found->second) return true;
  }
  return false;
}

Chains::Chains(PageCache& pages)
    : registry_(std::make_shared<Registry>(Registry{.pages = pages})) {}

Chain Chains::extend(Chain below, const meta::Versioned<pb::Layer>& layer) {
  const pb::Layer& record = layer.record;
  if (record.disk() != 0) {
    throw Error(Code::kBusy, "layer {:016x} is still being filled", record.id());
  }
  if (record.parent() != (below.top_ ? below.top_->id() : 0)) {
    throw Error(Code::kStale, "layer {:016x} has another parent by now", record.id());
  }
  const Registry::LinkKey key{below.top_.get(), record.id(), layer.revision};
  Chain chain;
  if (const auto known = registry_->links.find(key); known != registry_->links.end()) {
    chain.top_ = known->second.lock();
  } else {
    chain.top_ = std::make_shared<const Chain::Link>(registry_, std::move(below.top_), layer);
    registry_->links[key] = chain.top_;
  }
  return chain;
}

Task<Chain> Chains::load(meta::Reader& reader, LayerId layer) {
  // Each round follows the hints of every layer that the last one found.
  std::map<LayerId, meta::Versioned<pb::Layer>> records;
  std::set<LayerId> asked{0};
  std::vector<meta::Key<pb::Layer>> keys;
  const auto ask = [&](LayerId id) {
    if (asked.insert(id).second) keys.push_back(meta::layers() / id);
  };
  for (ask(layer); !keys.empty();) {
    for (auto& found : co_await reader.get_all(std::exchange(keys, {}))) {
      if (!found) continue;
      ask(found->record.parent());
      std::ranges::for_each(found->record.ancestors(), ask);
      records.emplace(found->record.id(), std::move(*found));
    }
  }

  std::vector<meta::Versioned<pb::Layer>> lineage;  // newest first
  for (LayerId next = layer; next != 0; next = lineage.back().record.parent()) {
    auto entry = records.extract(next);
    if (!entry) {
      throw Error(lineage.empty() ? Code::kStale : Code::kDamaged, "layer {:016x} is gone", next);
    }
    lineage.push_back(std::move(entry.mapped()));
  }
  Chain chain;
  for (const auto& record : std::views::reverse(lineage)) chain = extend(std::move(chain), record);
  co_return chain;
}

}  // namespace millpond::map
