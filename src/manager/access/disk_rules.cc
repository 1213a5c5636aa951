#include "manager/access/disk_rules.h"

#include <algorithm>
#include <set>

#include "manager/access/grants.h"
#include "protocol/keys/names.h"
#include "protocol/meta/catalog.h"
#include "protocol/meta/given.h"
#include "protocol/meta/receipts.h"

namespace millpond::access {
namespace {

using pb::Disk;
using pb::Layer;

// Hosts decide among themselves who uses a disk that they have been given.
void check_clients(Changes& changes, const DiskChange& disk, bool is_given) {
  const HostCaller& host = changes.host;
  std::set<std::string> given = meta::hosts_given(disk.before);
  if (is_given) given.insert(host.name());
  const std::set<std::string> then = meta::hosts_given(disk.after);
  if (!is_given) {
    // It may only clear up after its own clients.
    const auto others_in = [&](Disk record) {
      auto& all = *record.mutable_attachments();
      const auto is_own = [&](const pb::Attachment& each) {
        return each.client().host() == host.name();
      };
      all.erase(std::remove_if(all.begin(), all.end(), is_own), all.end());
      record.clear_stopped_vms();
      record.clear_inherited_stamps();
      return record.SerializeAsString();
    };
    if (!host.is_named_in(disk.before) || then.contains(host.name()) ||
        others_in(disk.before) != others_in(disk.after)) {
      throw meta::not_given(disk.before.name(), host.name());
    }
  }
  host.require(std::ranges::includes(given, then), "give a disk to another host");
}

// Failover finds a host's disks by its list.
void check_owner(Changes& changes, const DiskChange& disk) {
  const auto& [before, after, filling] = disk;
  const HostCaller& host = changes.host;
  if (after.term() == before.term()) {
    return host.require(
        after.owner() == before.owner() && after.owner_session() == before.owner_session(),
        "change a disk's owner within a term");
  }
  const bool claims = after.owner() == host.name();
  const bool leaves = before.owner() == host.name() && after.owner().empty() &&
                      after.cuts().empty() && after.epochs().empty();
  host.require(after.term() == before.term() + 1 && (claims || leaves), "begin that term");
  if (!before.owner().empty() && before.owner() != after.owner()) {
    const auto unlisted = changes.take(meta::owned_by(before.owner()) / before.id());
    host.require(unlisted && !unlisted->after, "leave a disk on its former owner's list");
  }
  if (!claims) return;
  pb::DiskRef listed;
  listed.set_disk(after.id());
  listed.set_owner_session(after.owner_session());
  changes.require_set_by<Setter::kOwner>(
      listed, changes.take_new(meta::owned_by(host.name()) / after.id()));
}

// The tenant `default` has a second key, and a disk goes on to it for good.
void check_keys_in_log(const HostCaller& host, const DiskChange& disk) {
  const auto& [before, after, filling] = disk;
  host.require(after.tenant() == before.tenant() || (before.tenant() == packing::kDefaultTenant &&
                                                     after.tenant() == packing::kSecondTenant),
               "change Disk.tenant");
}

bool is_own_key(const pb::KeyName& key, const Disk& disk, LayerId layer) {
  const uint32_t customer = packing::customer_of(key.tenant());
  if (key.owner() == disk.id()) return customer == packing::customer_of(disk.tenant());
  // Plain blocks, which a layer may have absorbed from any image, are all of `default`.
  return key.owner() == layer && (customer == packing::kDefaultTenant || customer == disk.tenant());
}

// A manager has chosen the new layer's id, since segments and keys are named by it.
void check_snapshot(Changes& changes, const DiskChange& disk) {
  const auto& [before, after, filling] = disk;
  const HostCaller& host = changes.host;
  host.require(host.connection.granted({Kind::kNewLayer, after.layer()}) ==
                   static_cast<uint32_t>(before.id()),
               "begin a layer unasked");
  Layer next = meta::new_layer(host.meta.env, before, nullptr);
  next.set_id(after.layer());
  next.set_parent(before.layer());
  changes.require_same_but(next, changes.take_new(meta::layers() / next.id()),
                           {Layer::kAncestorsFieldNumber});

  const std::vector<std::string> keys = changes.keys_under(meta::snapshots(before.id()).text);
  host.require(keys.size() == 1, "begin a layer without a snapshot");
  const pb::Snapshot made = changes.take_new(meta::Key<pb::Snapshot>{keys[0]});
  meta::check_name(made.name());
  host.require(keys[0] == (meta::snapshots(before.id()) / made.name()).text, "misname a snapshot");
  pb::Snapshot meant;
  meant.set_disk(before.id());
  meant.set_layer(before.layer());
  meant.set_size(before.size());
  meant.set_number(after.snapshots_taken());
  *meant.mutable_ancestry() = before.ancestry();
  meant.mutable_origin()->set_path(before.origin());
  meant.mutable_origin()->set_layer(before.origin_layer());
  meant.mutable_origin()->set_disk(before.origin_disk());
  changes.require_set_by<Setter::kOwner>(meant, made);

  if (made.intent() != 0)
    changes.require_same_but({}, changes.take_new(meta::receipt(made.intent())), {});
  if (const auto mark = changes.take(meta::temporaries() / made.intent())) {
    const auto is_for_it = [&](const pb::Temporary& each) {
      return each.intent() == made.intent() && each.disk() == before.id() && each.snapshot();
    };
    host.require(mark->after && is_for_it(*mark->after) && mark->after->name() == made.name() &&
                     (!mark->before || is_for_it(*mark->before)),
                 "mark anything else as temporary");
  }
}

// Returns the layer as it may be apart from its contents. Its `keys` and `absorbed` are all that it
// may name.
Layer with_permitted_parent(Changes& changes, Layer layer, const Layer& after) {
  if (after.parent() == layer.parent()) return layer;
  const HostCaller& host = changes.host;
  // A permit outlasts its flattening, so the commit itself must show which of the two it is.
  const auto parent = changes.take(meta::layers() / layer.parent());
  if (!parent && host.connection.granted({Kind::kFlatten, after.parent()}) ==
                     static_cast<uint32_t>(layer.disk())) {
    layer.set_parent(after.parent());
    layer.clear_ancestors();
    return layer;
  }
  host.require(parent && parent->before && !parent->after &&
                   host.connection.granted({Kind::kAbsorb, layer.parent()}),
               "choose a layer's parent");
  layer.add_absorbed(layer.parent());
  layer.set_parent(parent->before->parent());
  *layer.mutable_ancestors() = parent->before->ancestors();
  layer.mutable_absorbed()->MergeFrom(parent->before->absorbed());
  layer.mutable_keys()->MergeFrom(parent->before->keys());
  return layer;
}

Layer check_filling(Changes& changes, const DiskChange& disk, LayerId id, bool is_finished) {
  const HostCaller& host = changes.host;
  auto [before, after] = changes.take_edit(meta::layers() / id);
  const uint32_t terms = after.term() - before.term();
  const bool ends_term = is_finished || disk.after.term() != disk.before.term();
  host.require(terms == (ends_term ? 1 : 0), "begin that term of a layer");

  Layer most = with_permitted_parent(changes, std::move(before), after);
  if (is_finished) {
    most.clear_disk();
    most.set_whole_size(disk.before.cuts().empty() ? 0 : disk.before.cuts(0).whole_size());
  }
  for (const pb::KeyName& key : after.keys()) {
    host.require(is_own_key(key, disk.before, id) || !keys::add_to(most, keys::name_of(key)),
                 "name another's key in a layer");
  }
  const std::set<LayerId> absorbed(most.absorbed().begin(), most.absorbed().end());
  for (const LayerId layer : after.absorbed())
    host.require(absorbed.contains(layer), "claim another layer's segments");
  changes.require_set_by<Setter::kOwner>(std::move(most), after);
  return std::move(after);
}

// It may finish the first of its layers, or add one after the last.
void check_layers(Changes& changes, DiskChange& disk) {
  std::vector<LayerId> meant = layers_of(disk.before);
  const LayerId filling = meant.front();
  const bool is_cut = disk.after.layer() != disk.before.layer();
  if (is_cut) {
    check_snapshot(changes, disk);
    meant.push_back(disk.after.layer());
  }
  changes.host.require(
      disk.after.snapshots_taken() == disk.before.snapshots_taken() + (is_cut ? 1 : 0),
      "miscount a disk's snapshots");
  const std::vector<LayerId> found = layers_of(disk.after);
  const bool is_finished = found.size() < meant.size();
  if (is_finished) meant.erase(meant.begin());
  changes.host.require(found == meant, "choose a disk's layers");
  if (is_finished || disk.after.term() != disk.before.term() ||
      !changes.keys_under((meta::layers() / filling).text).empty()) {
    disk.filling = check_filling(changes, disk, filling, is_finished);
  }
}

}  // namespace

Task<DiskChange> check_disk(Changes& changes, meta::Key<Disk> key) {
  HostCaller& host = changes.host;
  DiskChange disk;
  std::tie(disk.before, disk.after) = changes.take_edit(key);
  check_clients(changes, disk, !disk.after.withheld() && co_await host.is_given(disk.before));

  if (disk.before.owner() == host.name() || disk.after.owner() == host.name()) {
    check_owner(changes, disk);
    check_keys_in_log(host, disk);
    check_layers(changes, disk);
    changes.require_set_by<Setter::kOwner>(disk.before, disk.after);
  } else {
    changes.require_set_by<Setter::kGivenHost>(disk.before, disk.after);
  }
  co_return disk;
}

}  // namespace millpond::access
