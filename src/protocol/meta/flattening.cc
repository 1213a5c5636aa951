#include "protocol/meta/flattening.h"

#include <set>

namespace millpond::meta {
namespace {

// These layers and their ancestors, and perhaps some that only hints name.
Task<std::map<LayerId, pb::Layer>> read_ancestry(Reader& reader, std::set<LayerId> asked) {
  std::map<LayerId, pb::Layer> found;
  std::vector<Key<pb::Layer>> keys;
  keys.reserve(asked.size());
  for (const LayerId id : asked) keys.push_back(layers() / id);
  for (asked.insert(0); !keys.empty();) {
    for (const auto& layer : co_await reader.get_all(std::exchange(keys, {}))) {
      if (!layer) continue;
      std::set<LayerId> older(layer->record.ancestors().begin(), layer->record.ancestors().end());
      older.insert(layer->record.parent());
      for (const LayerId id : older) {
        if (asked.insert(id).second) keys.push_back(layers() / id);
      }
      found[layer->record.id()] = layer->record;
    }
  }
  co_return found;
}

}  // namespace

Task<Ties> read_ties(Reader& reader, Versioned<pb::Disk> disk) {
  Ties ties{.disk = disk};
  std::set<LayerId> own{disk.record.layer()};
  for (const pb::Cut& cut : disk.record.cuts()) own.insert(cut.layer());
  for (const auto& snapshot : co_await reader.list(snapshots(disk.record.id()))) {
    own.insert(snapshot.record.layer());
    if (!snapshot.record.origin().path().empty()) ties.cloned_snapshots.push_back(snapshot);
  }
  const std::map<LayerId, pb::Layer> all = co_await read_ancestry(reader, own);
  const auto at = [&](LayerId id) -> const pb::Layer& {
    if (!all.contains(id)) throw Error(Code::kDamaged, "layer {:016x} has no record", id);
    return all.at(id);
  };
  for (std::vector<LayerId> due(own.begin(), own.end()); !due.empty();) {
    const LayerId parent = at(due.back()).parent();
    due.pop_back();
    if (parent != 0 && at(parent).made_for() == disk.record.id() && own.insert(parent).second) {
      due.push_back(parent);
    }
  }
  for (const LayerId id : own) {
    const LayerId parent = at(id).parent();
    if (parent != 0 && !own.contains(parent)) ties.bottoms[parent].push_back(at(id));
  }
  for (const auto& [source, bottoms] : ties.bottoms) {
    for (LayerId id = source; id != 0; id = at(id).parent())
      ties.blocks_under[source] += at(id).data_blocks();
  }
  co_return ties;
}

Task<> release_copy(Reader& reader, Transaction& transaction, pb::Flattening& flattening) {
  const Key<pb::Layer> key = layers() / flattening.copy();
  auto copy = co_await reader.get(key);
  transaction.expect(key, copy ? copy->revision : 0);
  if (copy) {
    copy->record.clear_is_held();
    transaction.put(key, copy->record);
  }
  flattening.clear_source();
  flattening.clear_copy();
}

Task<bool> end_flattening(Client client, Versioned<pb::Flattening> flattening) {
  Reader reader(client);
  Transaction transaction(client);
  co_await release_copy(reader, transaction, flattening.record);
  transaction.expect(flattenings() / flattening.record.disk(), flattening.revision);
  transaction.erase(flattenings() / flattening.record.disk());
  co_return (co_await transaction.commit()).has_value();
}

void forget_origin(pb::Disk& disk) {
  if (!disk.origin().empty()) disk.set_origin_disk(disk.id());
  disk.clear_origin();
  disk.clear_origin_layer();
}

}  // namespace millpond::meta
