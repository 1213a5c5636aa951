// The tree of layers at one revision, and what the pool holds.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <map>
#include <set>
#include <string>
#include <vector>

#include "storage/cleaner/rewrite.h"

namespace millpond::cleaner {

// A layer gains a child or a reader only through a reader that it has already. So a frozen layer
// that has no reader here never will, and one that is not in use here never will be.
// For the one exception, a removed image that is still whole, see reshaper.h.
struct Census {
  struct Layer {
    pb::Layer record;
    Revision revision = 0;
    uint32_t readers = 0;           // the disks and snapshots that start from it
    bool in_use = false;            // it or a descendant has a reader
    std::vector<LayerId> children;  // those in use
    bool can_clean = false;         // not while a snapshot's last writes are on their way
    std::string owner;              // the address of the host that writes it, if one does

    LayerId child_of = 0;  // whose `children` name it
    bool is_top = false;   // of a disk, whose record then decides `can_clean` and `owner`

    bool is_unnamed() const { return in_use && readers == 0 && record.disk() == 0; }
  };

  const Layer* find(LayerId id) const {
    const auto found = layers.find(id);
    return found == layers.end() ? nullptr : &found->second;
  }

  // The layer whose map may name the segments of that one: itself, or one that has absorbed it.
  const Layer* heir_of(LayerId id) const {
    const auto absorber = absorbers.find(id);
    return find(absorber == absorbers.end() ? id : absorber->second);
  }

  Revision revision = 0;
  bool deletion_stopped = false;  // the cluster's flag is set, or `broken_link` is
  std::string broken_link;        // a record that names a layer which has none, if there is one
  std::map<LayerId, Layer> layers;
  std::set<LayerId> held;  // the copies of flattenings
  // The keys of open disks whose next destage may list a first key of `default` in their layer.
  std::set<std::string> first_key_disks;
  absl::flat_hash_map<LayerId, LayerId> absorbers;
  std::map<std::string, std::string> hosts;     // their addresses, by their keys
  std::multimap<LayerId, std::string> read_on;  // the hosts that have readers of snapshots
};

using LayerSet = std::set<LayerId>;

// Keeps a Census, and brings it up to date for the price of the records that have changed.
class CensusTaker {
 public:
  // What is kept of each layer's record.
  enum class Detail : uint8_t { kAll, kLinksAndSizes };

  explicit CensusTaker(meta::Client meta, Detail detail = Detail::kAll)
      : meta_(meta), detail_(detail) {}

  // Of no use after an update that threw, until the next that does not.
  const Census& census() const { return census_; }
  // Returns whether it had to read every record.
  Task<bool> update();
  // The layers of which anything in the census has changed since the last call, or that have gone.
  LayerSet take_touched() { return std::exchange(touched_, {}); }

  LayerId top_of(DiskId disk) const;  // zero if there is no such disk
  std::vector<LayerId> snapshots_of(DiskId disk) const;
  // How many disks are clones of the snapshot that has, or had, that layer.
  uint32_t clones_of(LayerId layer) const {
    return clones_.contains(layer) ? clones_.at(layer) : 0;
  }

  friend Task<Census> take_census(meta::Client meta);

 private:
  // A disk or a snapshot.
  struct User {
    std::vector<LayerId> reads;
    LayerId top = 0;
    LayerId origin = 0;
    std::string host;
    bool has_cuts = false;
  };
  struct Changes {
    std::vector<pb::Entry> layers, snapshots, disks, hosts;
  };

  Task<std::optional<Changes>> read_changes(meta::Reader& reader);
  Task<> read_all(meta::Reader& reader);
  Task<> apply(Changes changes);
  void put_layer(const pb::Entry& entry);
  void erase_layer(LayerId id);
  void forget_absorbed(const pb::Layer& record);
  void take_snapshot(const pb::Entry& entry);
  void take_disk(const pb::Entry& entry);
  bool take_host(const pb::Entry& entry);
  void replace_user(const std::string& key, std::optional<User> user);
  void mark_top(const User& disk, bool is_top);
  void relink(LayerId id);
  Census::Layer* touch(LayerId id);
  std::string find_broken_link() const;

  meta::Client meta_;
  Detail detail_;
  meta::Bookmark taken_at_;
  Census census_;
  LayerSet touched_;
  bool has_missed_ = false;                   // a layer that was looked for, in this update
  absl::btree_map<std::string, User> users_;  // by key
  absl::flat_hash_map<LayerId, uint32_t> clones_;
};

Task<Census> take_census(meta::Client meta);

}  // namespace millpond::cleaner
