// Keys' names as the metadata keeps them.
#pragma once

#include <algorithm>
#include <string>
#include <vector>

#include "protocol/meta/records.pb.h"
#include "protocol/packing/key.h"

namespace millpond::keys {

inline packing::KeyName name_of(const pb::KeyName& stored) {
  return {.owner = stored.owner(), .tenant = stored.tenant()};
}

// The earliest key that the records in the disk's log may have.
inline packing::KeyName name_of(const pb::Disk& disk) {
  return {.owner = disk.id(), .tenant = disk.tenant()};
}

inline pb::KeyName stored(packing::KeyName name) {
  pb::KeyName message;
  message.set_owner(name.owner);
  message.set_tenant(name.tenant);
  return message;
}

inline bool is_of_default(const pb::KeyName& name) {
  return name.tenant() == packing::kDefaultTenant;
}

// Records that the layer's pieces may use this key. False if it says so already.
inline bool add_to(pb::Layer& layer, packing::KeyName name) {
  if (name.tenant == packing::kDefaultTenant) layer.clear_rekeyed_blocks();
  const auto is_it = [&](const pb::KeyName& each) { return name_of(each) == name; };
  if (std::ranges::any_of(layer.keys(), is_it)) return false;
  *layer.add_keys() = stored(name);
  return true;
}

// Appends the keys that the layer's pieces may use.
inline void collect(const pb::Layer& layer, std::vector<packing::KeyName>& names) {
  for (const pb::KeyName& each : layer.keys()) names.push_back(name_of(each));
}

}  // namespace millpond::keys
