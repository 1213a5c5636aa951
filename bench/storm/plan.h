// One shard's part in a storm, with every default filled in. Shards that are given the same options
// agree on the images, and on which desktops are whose, without talking to each other.
#pragma once

#include "storm/options.h"
#include "storm/recording.h"
#include "storm/site.h"

namespace millpond::bench {

struct Plan {
  struct User {
    uint64_t seed = 0;
    uint32_t image = 0;
    double activity = 1;
  };

  // One desktop's part in a recorded storm. It never depends on how fast the storage is.
  struct Replay {
    std::span<const Recording::Step> steps;
    size_t steps_to_desktop = 0;
    Duration start{};
    double pause_factor = 0;
  };

  // Throws kInvalid if the options do not fit the site.
  Plan(const Options& chosen, uint64_t storm_seed, Site::Names reachable, size_t given_disks);

  // Begins the name of every disk that the shard makes.
  std::string prefix() const { return prefix_of(options.shard); }
  std::string image_name(uint32_t image) const;
  // The one that this morning's desktops are cloned from.
  std::string golden_snapshot(uint32_t image) const;
  std::string unpatched_snapshot(uint32_t image) const;
  bool makes(uint32_t image) const { return image % options.shards == options.shard; }

  Replay replay_of(const User& user) const;

  std::string host_at(size_t i) const { return hosts.empty() ? "" : hosts[i % hosts.size()]; }
  // Where that user's desktop boots.
  std::string host_of(size_t user) const { return host_at(user % busy_hosts); }
  // Another host, if there is one: what is done there leaves nothing in the first one's cache.
  std::string other_host_of(size_t user) const { return host_at(user % busy_hosts + 1); }
  std::string image_host() const { return hosts.empty() ? "" : hosts.back(); }
  size_t warm_hosts() const { return busy_hosts == hosts.size() ? 1 : 0; }

  Options options;
  uint64_t seed;
  Site::Names hosts;
  size_t busy_hosts = 1;  // the first of `hosts`
  uint32_t images = 0;
  std::vector<User> users;
  uint32_t clones = 0;
  uint32_t snapshots = 0;
  uint32_t threads = 1;

 private:
  std::string prefix_of(uint32_t shard) const;
  uint32_t share_of(uint32_t total) const;
  uint32_t count_desktops(size_t given_disks) const;
  void plan_users(uint32_t desktops);
};

}  // namespace millpond::bench
