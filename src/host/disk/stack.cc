#include "host/disk/stack.h"

#include <ranges>

#include "host/disk/obstacles.h"
#include "runtime/base/probe.h"
#include "runtime/io/backoff.h"
#include "runtime/io/task_group.h"

namespace millpond::disk {
namespace {

// The views of a deep chain take long to build, and until then guests can read through the old one.
constexpr Duration kMostPreparation = 500ms;

Task<meta::Reader> take_reader(std::optional<meta::Reader>& from) {
  meta::Reader reader = std::move(*from);
  from.reset();
  co_return reader;
}

}  // namespace

Stack::Stack(Context& context, Ownership& ownership, std::deque<VersionedLayer> layers)
    : context_(context), ownership_(ownership), layers_(std::move(layers)) {
  start_filling();
}

LayerId Stack::detour() const {
  for (size_t i = 1; i < layers_.size(); ++i) {
    if (layers_[i].record.parent() != layers_[i - 1].record.id()) return layers_[i].record.id();
  }
  return 0;
}

LayerId Stack::below_detour() const {
  const LayerId first = detour();
  LayerId below = writable().record.parent();
  for (const VersionedLayer& layer : layers_ | std::views::reverse) {
    if (layer.record.id() == below) below = layer.record.parent();
    if (layer.record.id() == first) break;
  }
  return below;
}

bool Stack::is_shown(LayerId layer) const {
  LayerId shown = writable().record.id();
  for (const VersionedLayer& each : layers_ | std::views::reverse) {
    if (shown != layer && each.record.id() == shown) shown = each.record.parent();
  }
  return shown == layer;
}

// The claim expected the filling layer as that reader saw it, so the chain there fits our map too.
Task<> Stack::open(meta::Reader claimed) {
  co_await load(co_await ownership_.lock(), 0ns, std::move(claimed));
}

Task<> Stack::reload(std::shared_ptr<const LayerView> stale) {
  const Ownership::Lock lock = co_await ownership_.lock();
  if (!stale || view_->loads == stale->loads) co_await load(lock, 0ns);
}

Task<> Stack::catch_up(const std::map<LayerId, Revision>& layers) {
  if (!view_->below.predates(layers)) co_return;
  const Ownership::Lock lock = co_await ownership_.lock();
  if (view_->below.predates(layers)) co_await load(lock, kMostPreparation);
}

// The chain is read with no commit in flight, at a revision at which the disk was still ours. So
// whatever the cleaner has dropped from it as hidden is hidden by the map that we hold.
Task<> Stack::load(const Ownership::Lock& lock, Duration preparation,
                   std::optional<meta::Reader> first) {
  const auto begin_reading = [&] { return first ? take_reader(first) : ownership_.refresh(lock); };
  map::Chain chain = co_await load_chain(context_, filling().record.parent(), begin_reading);
  std::vector<packing::KeyName> names;
  keys::collect(filling().record, names);
  co_await obtain_keys(context_, std::move(names));
  if (preparation > 0ns) {
    co_await attempt(
        with_timeout(context_.env, preparation, chain.prepare_to_replace(view_->below)));
  }
  ++loads_;
  set_view({context_.pages, filling().record}, std::move(chain));
}

void Stack::update(VersionedLayer layer, map::LayerMap map) {
  layers_.front() = std::move(layer);
  set_view(std::move(map), view_->below);
}

Task<> Stack::replace(const Ownership::Lock& lock, VersionedLayer layer) {
  if (layer.record.parent() == filling().record.parent()) {
    map::LayerMap map(context_.pages, layer.record);
    co_return update(std::move(layer), std::move(map));
  }
  layers_.front() = std::move(layer);
  if (const Result<> loaded = co_await attempt(load(lock, kMostPreparation)); !loaded) {
    // The old view still reads right, but nothing may be built on it.
    ownership_.end(Error(Code::kUndecided, "{}", loaded.error().what()));
    ownership_.check();
  }
}

void Stack::finish(const VersionedLayer& layer) {
  layers_.pop_front();
  start_filling();
  set_view({context_.pages, filling().record}, context_.chains.extend(view_->below, layer));
}

void Stack::set_view(map::LayerMap top, map::Chain below) {
  view_ = std::make_shared<const LayerView>(std::move(top), std::move(below), loads_);
}

// Nobody has written a segment in this term: a claim raises the term of the layer that is filling,
// and a layer above that one has never been filled.
void Stack::start_filling() {
  const pb::Layer& layer = filling().record;
  next_segment_ = {.layer = layer.id(), .term = layer.term(), .counter = layer.floor()};
}

Task<> obtain_keys(Context& context, std::vector<packing::KeyName> names) {
  for (Backoff backoff(5ms, 200ms);; co_await backoff.wait(context.env)) {
    const Result<packing::Keys> keys = co_await attempt(context.keys.get(names));
    if (keys) co_return;
    if (keys.error().code() != Code::kUnavailable) throw Error(keys.error());
  }
}

Task<> obtain_keys_of(Context& context, pb::Disk disk) {
  std::vector<packing::KeyName> names{
      keys::name_of(disk),
      {disk.id(), packing::current_key_tenant(disk.tenant(), context.directory.view().tenant())}};
  meta::Reader reader(context.meta, meta::Urgency::kUrgent);
  for (LayerId id = disk.layer(); id != 0;) {
    const std::optional<VersionedLayer> layer = co_await reader.get(meta::layers() / id);
    if (!layer) break;
    keys::collect(layer->record, names);
    id = layer->record.parent();
  }
  co_await obtain_keys(context, std::move(names));
}

Task<map::Chain> load_chain(Context& context, LayerId layer,
                            std::function<Task<meta::Reader>()> begin_reading, bool with_keys) {
  constexpr Duration kMostPause = 200ms;
  for (Backoff backoff(5ms, kMostPause);;) {
    meta::Reader reader = co_await begin_reading();
    Result<map::Chain> chain = co_await attempt(context.chains.load(reader, layer));
    if (chain && with_keys) co_await obtain_keys(context, chain->keys());
    if (chain || (chain.error().code() != Code::kBusy && chain.error().code() != Code::kStale)) {
      co_return unwrap(std::move(chain));
    }
    probe("disk.waited_for_parent");
    if (backoff.pause() == kMostPause) co_await require_no_obstacle(reader, layer);
    co_await backoff.wait(context.env);
  }
}

}  // namespace millpond::disk
