#include "storage/cleaner/census.h"

#include <array>
#include <cstdlib>
#include <ranges>

#include "runtime/base/pieces.h"
#include "runtime/base/probe.h"

namespace millpond::cleaner {
namespace {

constexpr size_t kEntriesAtOnce = 500;

LayerId layer_in(const std::string& key) {
  return std::strtoull(key.c_str() + meta::layers().text.size(), nullptr, 16);
}

template <class Record>
Record decode(const pb::Entry& entry) {
  Record record;
  meta::decode_value(entry, record);
  return record;
}

pb::Layer links_and_size(const pb::Layer& whole) {
  pb::Layer record;
  record.set_id(whole.id());
  record.set_parent(whole.parent());
  record.set_disk(whole.disk());
  record.set_data_blocks(whole.data_blocks());
  return record;
}

// Heartbeats must not wait for all of them.
Task<> visit_all(Env& env, const std::vector<pb::Entry>& entries,
                 std::function<void(const pb::Entry&)> visit) {
  for (const auto piece : in_pieces(entries, kEntriesAtOnce)) {
    std::ranges::for_each(piece, visit);
    if (piece.size() == kEntriesAtOnce) co_await env.sleep(0ns);
  }
}

}  // namespace

Task<bool> CensusTaker::update() {
  meta::Reader reader = meta::Reader::certain(meta_);
  const meta::Bookmark now = co_await reader.bookmark();
  std::optional<Changes> changes = co_await read_changes(reader);
  taken_at_ = {};
  co_await (changes ? apply(std::move(*changes)) : read_all(reader));
  census_.revision = now.revision;
  census_.broken_link = std::exchange(has_missed_, false) ? find_broken_link() : "";
  census_.deletion_stopped = now.history == 0 || !census_.broken_link.empty();
  // If the layer comes back, its readers must be counted afresh.
  if (census_.broken_link.empty()) taken_at_ = now;
  co_return !changes;
}

// Only damage to the store does that. The layer's segments, and the layers below it, would pass for
// garbage.
std::string CensusTaker::find_broken_link() const {
  std::set<std::pair<std::string, LayerId>> links;
  const auto follow = [&](const std::string& key, LayerId id) {
    if (id != 0 && census_.find(id) == nullptr) links.emplace(key, id);
  };
  for (const auto& [key, user] : users_) {
    for (const LayerId id : user.reads) follow(key, id);
  }
  for (const auto& [id, layer] : census_.layers) {
    if (layer.in_use) follow((meta::layers() / id).text, layer.record.parent());
  }
  if (links.empty()) return "";
  probe("cleaner.broken_link");
  return fmt::format("the record {} names {}, which is missing from etcd", links.begin()->first,
                     (meta::layers() / links.begin()->second).text);
}

Task<std::optional<CensusTaker::Changes>> CensusTaker::read_changes(meta::Reader& reader) {
  Changes all;
  const std::array<std::pair<std::string, std::vector<pb::Entry>*>, 4> parts{
      {{meta::layers().text, &all.layers},
       {meta::all_snapshots().text, &all.snapshots},
       {meta::disks().text, &all.disks},
       {meta::hosts().text, &all.hosts}}};
  for (const auto& [prefix, entries] : parts) {
    auto changes = co_await reader.changes(prefix, taken_at_);
    if (!changes) co_return std::nullopt;
    *entries = std::move(*changes);
  }
  co_return all;
}

Task<> CensusTaker::read_all(meta::Reader& reader) {
  probe("cleaner.read_all_records");
  for (const auto& [id, layer] : census_.layers) touched_.insert(touched_.end(), id);
  for (const auto& [id, absorber] : census_.absorbers) touched_.insert(id);
  census_ = {};
  users_.clear();
  clones_.clear();
  const auto take = [this](auto method) { return std::bind_front(method, this); };
  co_await reader.scan_entries(meta::layers().text, take(&CensusTaker::put_layer));
  co_await reader.scan_entries(meta::hosts().text, take(&CensusTaker::take_host));
  co_await reader.scan_entries(meta::all_snapshots().text, take(&CensusTaker::take_snapshot));
  co_await reader.scan_entries(meta::disks().text, take(&CensusTaker::take_disk));
}

// A layer is linked once every record that it may name is there, and erased once nothing names it.
Task<> CensusTaker::apply(Changes changes) {
  Env& env = meta_.env;
  co_await visit_all(env, changes.layers, [this](const pb::Entry& entry) {
    if (entry.revision() != 0) put_layer(entry);
  });
  co_await visit_all(env, changes.layers,
                     [this](const pb::Entry& entry) { relink(layer_in(entry.key())); });
  bool any_moved = false;
  for (const pb::Entry& entry : changes.hosts) any_moved = take_host(entry) || any_moved;
  if (any_moved) {
    for (const auto& [key, user] : users_) mark_top(user, true);
  }
  co_await visit_all(env, changes.snapshots, std::bind_front(&CensusTaker::take_snapshot, this));
  co_await visit_all(env, changes.disks, std::bind_front(&CensusTaker::take_disk, this));
  co_await visit_all(env, changes.layers, [this](const pb::Entry& entry) {
    if (entry.revision() == 0) erase_layer(layer_in(entry.key()));
  });
}

Census::Layer* CensusTaker::touch(LayerId id) {
  const auto found = census_.layers.find(id);
  has_missed_ |= id != 0 && found == census_.layers.end();
  if (found == census_.layers.end()) return nullptr;
  touched_.insert(id);
  return &found->second;
}

void CensusTaker::put_layer(const pb::Entry& entry) {
  auto record = decode<pb::Layer>(entry);
  if (detail_ == Detail::kLinksAndSizes) record = links_and_size(record);
  Census::Layer& layer = census_.layers[record.id()];
  touched_.insert(record.id());
  forget_absorbed(layer.record);
  for (const LayerId absorbed : record.absorbed()) census_.absorbers[absorbed] = record.id();
  if (!layer.is_top) layer.can_clean = record.disk() == 0;
  layer.readers += int{record.is_held()} - int{layer.record.is_held()};
  layer.record = std::move(record);
  layer.revision = entry.revision();
  census_.held.erase(layer.record.id());
  if (!layer.record.is_held()) return;
  census_.held.insert(layer.record.id());
  relink(layer.record.id());
}

void CensusTaker::erase_layer(LayerId id) {
  Census::Layer* layer = touch(id);
  if (layer == nullptr) return;
  has_missed_ |= layer->in_use;
  forget_absorbed(layer->record);
  layer->readers = 0;
  layer->children.clear();
  relink(id);
  census_.layers.erase(id);
  census_.held.erase(id);
}

// A layer that has absorbed this one may have taken them over already.
void CensusTaker::forget_absorbed(const pb::Layer& record) {
  for (const LayerId absorbed : record.absorbed()) {
    const auto absorber = census_.absorbers.find(absorbed);
    if (absorber == census_.absorbers.end() || absorber->second != record.id()) continue;
    census_.absorbers.erase(absorber);
    touched_.insert(absorbed);
  }
}

void CensusTaker::take_snapshot(const pb::Entry& entry) {
  if (const auto old = users_.find(entry.key()); old != users_.end())
    census_.read_on.erase(old->second.reads.front());
  if (entry.revision() == 0) return replace_user(entry.key(), std::nullopt);
  const auto snapshot = decode<pb::Snapshot>(entry);
  replace_user(entry.key(), User{.reads = {snapshot.layer()}});
  for (const std::string& host : snapshot.read_on())
    census_.read_on.emplace(snapshot.layer(), host);
}

void CensusTaker::take_disk(const pb::Entry& entry) {
  census_.first_key_disks.erase(entry.key());
  if (entry.revision() == 0) return replace_user(entry.key(), std::nullopt);
  const auto disk = decode<pb::Disk>(entry);
  if (!disk.owner().empty() && disk.tenant() == 0) census_.first_key_disks.insert(entry.key());
  User user{.reads = {disk.layer()},
            .top = disk.layer(),
            .origin = disk.origin_layer(),
            .host = disk.owner(),
            .has_cuts = !disk.cuts().empty()};
  // The layer of a cut is an ancestor of the writable one, unless the disk is on a detour.
  LayerId above = disk.layer();
  for (const pb::Cut& cut : disk.cuts() | std::views::reverse) {
    const Census::Layer* next = census_.find(std::exchange(above, cut.layer()));
    if (next != nullptr && next->record.parent() != cut.layer()) user.reads.push_back(cut.layer());
  }
  // Its next reset reads all of its image, though that snapshot may have been removed.
  if (disk.on_stop().reset() && census_.find(disk.origin_layer()) != nullptr) {
    user.reads.push_back(disk.origin_layer());
  }
  replace_user(entry.key(), std::move(user));
}

// Returns whether its address has changed.
bool CensusTaker::take_host(const pb::Entry& entry) {
  const auto old = census_.hosts.extract(entry.key());
  if (entry.revision() == 0) return !old.empty();
  const std::string& address = census_.hosts[entry.key()] = decode<pb::Host>(entry).address();
  return old.empty() || old.mapped() != address;
}

// The new readers are counted first, so that a layer which keeps its reader stays linked.
void CensusTaker::replace_user(const std::string& key, std::optional<User> user) {
  const auto count = [this](const User& each, int change) {
    if (each.origin != 0) clones_[each.origin] += change;
    if (clones_of(each.origin) == 0) clones_.erase(each.origin);
    for (const LayerId id : each.reads) {
      if (Census::Layer* layer = touch(id)) layer->readers += change;
      relink(id);
    }
  };
  if (user) count(*user, 1);
  if (const auto old = users_.extract(key)) {
    count(old.mapped(), -1);
    mark_top(old.mapped(), false);
  }
  if (user) mark_top(users_[key] = std::move(*user), true);
}

void CensusTaker::mark_top(const User& disk, bool is_top) {
  const auto found = census_.layers.find(disk.top);
  if (found == census_.layers.end()) return;
  Census::Layer& layer = found->second;
  const auto host = census_.hosts.find((meta::hosts() / disk.host).text);
  const std::string owner = is_top && host != census_.hosts.end() ? host->second : "";
  if (std::exchange(layer.owner, owner) != owner) touched_.insert(disk.top);
  layer.is_top = is_top;
  layer.can_clean =
      is_top ? !disk.has_cuts && owner.empty() == disk.host.empty() : layer.record.disk() == 0;
}

// Puts right whether the layer is in use and whose child it is, and then the same for its parents.
void CensusTaker::relink(LayerId id) {
  for (std::vector<LayerId> due{id}; !due.empty();) {
    const auto found = census_.layers.find(due.back());
    due.pop_back();
    if (found == census_.layers.end()) continue;
    auto& [at, layer] = *found;
    layer.in_use = layer.readers > 0 || !layer.children.empty();
    const LayerId parent = layer.in_use ? layer.record.parent() : 0;
    if (parent == layer.child_of) continue;
    if (Census::Layer* former = touch(layer.child_of)) {
      std::erase(former->children, at);
      due.push_back(layer.child_of);
    }
    if (Census::Layer* present = touch(parent)) {
      present->children.push_back(at);
      due.push_back(parent);
    }
    layer.child_of = parent;
  }
}

LayerId CensusTaker::top_of(DiskId disk) const {
  const auto user = users_.find((meta::disks() / disk).text);
  return user == users_.end() ? 0 : user->second.top;
}

std::vector<LayerId> CensusTaker::snapshots_of(DiskId disk) const {
  const std::string prefix = meta::snapshots(disk).text;
  std::vector<LayerId> layers;
  for (auto at = users_.lower_bound(prefix); at != users_.end() && at->first.starts_with(prefix);
       ++at) {
    layers.push_back(at->second.reads.front());
  }
  return layers;
}

Task<Census> take_census(meta::Client meta) {
  CensusTaker taker(meta);
  co_await taker.update();
  co_return std::move(taker.census_);
}

}  // namespace millpond::cleaner
