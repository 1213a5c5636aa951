#include "storage/cleaner/reshaper.h"

#include <spdlog/spdlog.h>

#include "runtime/base/probe.h"
#include "runtime/io/task_group.h"
#include "storage/cleaner/liveness.h"
#include "storage/pool/reach.h"

namespace millpond::cleaner {
namespace {

constexpr size_t kMergesInFlight = 4;
constexpr size_t kUnreadRangesPerOrder = 65536;
// Searches under descendants that keep changing take at most about a tenth of the time.
constexpr int kRestFactor = 10;
constexpr Duration kLeastRestOfSearch = 3s;

// A layer never takes in another tenant's blocks, so flattening can free it of that tenant's keys.
bool is_mergeable(const Census& census, const Census::Layer* layer) {
  return layer != nullptr && layer->is_unnamed() && layer->children.size() == 1 &&
         layer->record.whole_size() == 0 &&
         packing::customer_of(census.find(layer->children.front())->record.tenant()) ==
             packing::customer_of(layer->record.tenant());
}

Task<bool> shows_any(map::PageCache& pages, const Census& census, LayerId from, LayerId ancestor,
                     map::Extents extents) {
  for (; from != ancestor && !extents.empty(); from = census.find(from)->record.parent()) {
    extents = co_await exposed_by({pages, census.find(from)->record}, std::move(extents));
  }
  co_return !extents.empty();
}

// The removed images that would no longer be whole without these unread blocks of `layer`.
Task<std::vector<const Census::Layer*>> images_that_need(map::PageCache& pages,
                                                         const Census& census, LayerId layer,
                                                         const map::Extents& unread) {
  std::vector<const Census::Layer*> images;
  for (std::vector stack{layer}; !stack.empty();) {
    const Census::Layer& at = *census.find(stack.back());
    stack.pop_back();
    if (at.record.whole_size() != 0 &&
        co_await shows_any(pages, census, at.record.id(), layer, unread)) {
      images.push_back(&at);
    }
    if (at.readers == 0) stack.insert(stack.end(), at.children.begin(), at.children.end());
  }
  co_return images;
}

// Changes whenever something that might hide more of `layer` does.
uint64_t digest_family(const Census& census, const Census::Layer& layer) {
  uint64_t digest = layer.record.parent() + 1;
  for (std::vector<LayerId> stack = layer.children; !stack.empty();) {
    const Census::Layer& at = *census.find(stack.back());
    stack.pop_back();
    digest += at.record.id() * (2 * static_cast<uint64_t>(at.revision) + at.readers);
    if (at.readers == 0) stack.insert(stack.end(), at.children.begin(), at.children.end());
  }
  return digest;
}

pb::Cleaning order_to_drop(const map::Extents& unread) {
  pb::Cleaning order;
  for (const map::Extent& extent : unread) {
    pb::BlockRange& range = *order.add_unread();
    range.set_first(extent.blocks.first);
    range.set_count(extent.blocks.count);
  }
  return order;
}

// Whatever went wrong, the next round sees the same work again.
Task<> leave_failure(Env& env, Task<> work) {
  if (const Result<> result = co_await attempt(with_timeout(env, kWorkTimeout, std::move(work)));
      !result) {
    spdlog::debug("reshaping layers: {}", result.error().what());
  }
}

}  // namespace

Task<bool> Reshaper::reshape(const Census& census, Time deadline) {
  Env& env = tools_.meta.env;
  Pass pass{census, deadline};
  std::vector<const Census::Layer*> unused;
  std::vector<Task<>> merges;
  std::vector<const Census::Layer*> forks;
  std::erase_if(nameless_, [&](LayerId id) {
    const Census::Layer* layer = census.find(id);
    return layer == nullptr || (layer->in_use && !layer->is_unnamed());
  });
  for (const LayerId id : nameless_) {
    if (!is_mine_(id) || executor_.change_notifier().spares_shape(id)) continue;
    const Census::Layer& layer = *census.find(id);
    if (!layer.in_use) {
      unused.push_back(&layer);
    } else if (is_mergeable(census, &layer)) {
      if (!is_mergeable(census, census.find(layer.record.parent()))) {
        merges.push_back(leave_failure(env, merge_line(pass, id)));
      }
    } else if (layer.is_unnamed() && layer.record.data_blocks() > 0) {
      forks.push_back(&layer);
    }
  }
  std::erase_if(searches_, [&](const auto& entry) { return census.find(entry.first) == nullptr; });

  pass.changed = !unused.empty();
  co_await leave_failure(env, executor_.drop(std::move(unused)));

  // Work that keeps failing, or never ends, must not always be first.
  std::ranges::shuffle(merges, env);
  std::ranges::shuffle(forks, env);
  std::vector<Task<>> searches;
  searches.reserve(forks.size());
  for (const Census::Layer* layer : forks)
    searches.push_back(leave_failure(env, tools_.pool.reach().unless_stuck(search(pass, *layer))));
  std::vector<Task<>> both;
  both.push_back(run_all(env, std::move(merges), kMergesInFlight));
  both.push_back(run_all(env, std::move(searches), 1));
  co_await run_all(env, std::move(both));
  co_return pass.changed;
}

// From the oldest on, so that each merge costs only what the younger layer holds.
Task<> Reshaper::merge_line(Pass& pass, LayerId oldest) {
  for (const Census::Layer* parent = pass.census.find(oldest); is_mergeable(pass.census, parent);) {
    const Census::Layer& child = *pass.census.find(parent->children.front());
    if (!child.can_clean || tools_.meta.env.now() > pass.deadline) break;
    pb::Cleaning order;
    order.set_absorb(parent->record.id());
    const auto merged = co_await attempt(executor_.carry_out(child, std::move(order)));
    // The younger ones, once they are merged, may hide all of a layer that has lost its map.
    if (!merged && merged.error().code() != Code::kStale &&
        merged.error().code() != Code::kDamaged) {
      throw Error(merged.error());
    }
    pass.changed |= merged.has_value();
    parent = &child;
  }
}

Task<> Reshaper::clear_marks(std::vector<const Census::Layer*> images) const {
  for (const Census::Layer* image : images) {
    pb::Layer record = image->record;
    record.clear_whole_size();
    meta::Transaction transaction(tools_.meta);
    transaction.expect(meta::layers() / record.id(), image->revision);
    transaction.put(meta::layers() / record.id(), record);
    co_await transaction.commit();
  }
}

Task<> Reshaper::search(Pass& pass, const Census::Layer& layer) {
  Env& env = tools_.meta.env;
  const LayerId id = layer.record.id();
  const Time start = env.now();
  Search progress = searches_[id];
  if (start < progress.not_before || start > pass.deadline) co_return;
  if (progress.next_block == 0) {
    const uint64_t family = digest_family(pass.census, layer);
    if (family == progress.family) co_return;
    progress = {.family = family};
  }

  map::Extents unread;
  const map::LayerMap map(tools_.pages, layer.record);
  do {
    const map::BlockRange range = co_await map.next_range(progress.next_block);
    std::ranges::copy(co_await find_unread(tools_.pages, pass.census, id, range),
                      back_inserter(unread));
    progress.next_block = range.end() % map::kAllBlocks.end();
  } while (progress.next_block != 0 && unread.size() < kUnreadRangesPerOrder &&
           env.now() <= pass.deadline);

  if (!unread.empty()) {
    if (auto images = co_await images_that_need(tools_.pages, pass.census, id, unread);
        !images.empty()) {
      pass.changed = true;
      co_return co_await clear_marks(std::move(images));
    }
    co_await executor_.carry_out(layer, order_to_drop(unread));
    pass.changed = true;
    probe("cleaner.dropped_unread");
  }
  progress.spent += searching_.after(env.now() - start);
  if (progress.next_block == 0) {
    progress.not_before = env.now() + std::max(kLeastRestOfSearch, progress.spent * kRestFactor);
  }
  searches_[id] = progress;
}

}  // namespace millpond::cleaner
