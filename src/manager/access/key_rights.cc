#include "manager/access/key_rights.h"

#include <algorithm>

namespace millpond::access {

void KeyRights::note(Known& known, const pb::Layer& layer) {
  known.owners.insert(layer.id());
  known.parents.insert(layer.parent());
  if (layer.disk() != 0) known.owners.insert(layer.disk());
  for (const pb::KeyName& key : layer.keys()) known.owners.insert(key.owner());
}

void KeyRights::note_owned(const HostCaller& host, const pb::Disk& disk, const pb::Layer& filling) {
  if (disk.owner() == host.name()) note(known_[host.name()], filling);
}

// Only `parent` is followed. A layer's hints are a host's word, and only say what to fetch ahead.
Task<> KeyRights::walk_chains(HostCaller& host, bool afresh) {
  Known& known = known_[host.name()];
  meta::Reader reader = host.reader();
  absl::flat_hash_set<LayerId> seen;
  std::map<LayerId, std::optional<pb::Layer>> fetched;
  std::vector<LayerId> hints;
  for (std::vector<LayerId> due = host.connection.all_granted(Kind::kChain); !due.empty();) {
    std::erase_if(due, [&](LayerId id) {
      return id == 0 || (!afresh && known.walked.contains(id)) || !seen.insert(id).second;
    });
    for (const LayerId id : due) {
      if (afresh || fetched.contains(id)) continue;
      if (const auto entry = recent_.find((meta::layers() / id).text))
        meta::decode_value(*entry, fetched[id].emplace());
    }
    if (!std::ranges::all_of(due, [&](LayerId id) { return fetched.contains(id); })) {
      hints.insert(hints.end(), due.begin(), due.end());
      std::vector<meta::Key<pb::Layer>> keys;
      for (const LayerId id : std::exchange(hints, {})) {
        if (fetched.try_emplace(id).second) keys.push_back(meta::layers() / id);
      }
      for (auto& layer : co_await reader.get_all(std::move(keys))) {
        if (!layer) continue;
        layer->record.clear_map();
        fetched[layer->record.id()] = layer->record;
      }
    }
    for (const LayerId id : std::exchange(due, {})) {
      const std::optional<pb::Layer>& layer = fetched[id];
      if (!layer) continue;
      note(known, *layer);
      due.push_back(layer->parent());
      hints.insert(hints.end(), layer->ancestors().begin(), layer->ancestors().end());
    }
  }
  known.walked.merge(seen);
}

Task<> KeyRights::look_for(HostCaller& host, std::vector<uint64_t> owners) {
  const Known& known = known_[host.name()];
  // A chain gains keys when its layers are merged or converted, or a backup is added to it.
  for (const bool afresh : {false, true}) {
    std::erase_if(owners, [&](uint64_t owner) { return known.owners.contains(owner); });
    if (owners.empty() || (afresh && co_await host.is_allowed_all())) co_return;
    co_await walk_chains(host, afresh);
  }
}

Task<std::vector<bool>> KeyRights::may_have(HostCaller& host, const pb::KeyNames& names) {
  std::vector<uint64_t> owners;
  for (const pb::KeyName& name : names.names()) owners.push_back(name.owner());
  co_await look_for(host, owners);
  std::vector<bool> verdicts(owners.size());
  for (size_t i = 0; i < owners.size(); ++i) {
    verdicts[i] = known_[host.name()].owners.contains(owners[i]) || co_await host.is_allowed_all();
  }
  co_return verdicts;
}

Task<bool> KeyRights::has_child_of(HostCaller& host, LayerId layer) {
  const Known& known = known_[host.name()];
  for (const bool afresh : {false, true}) {
    if (!known.parents.contains(layer)) co_await walk_chains(host, afresh);
  }
  co_return known.parents.contains(layer) || co_await host.is_allowed_all();
}

Task<bool> KeyRights::has_layer(HostCaller& host, LayerId layer) {
  pb::KeyNames names;
  names.add_names()->set_owner(layer);
  co_return (co_await may_have(host, names)).front();
}

}  // namespace millpond::access
