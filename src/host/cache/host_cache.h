// Keeps what clones read at boot on their host: learns it, fetches it ahead, and holds it in memory
// and in a file. For the host's thread. docs/dev/boot-cache.md says how it behaves.
#pragma once

#include "host/cache/clone.h"
#include "host/cache/warmer.h"
#include "protocol/cluster/cluster.pb.h"

namespace millpond::cache {

struct FilePlace {
  std::string path;
  uint64_t bytes = 0;
};
// For a file whose file system has not answered yet.
using LatePlace = std::function<Task<FilePlace>(Env&)>;

struct Options {
  std::vector<std::string> managers;
  std::string path;  // of a file or a block device; empty for none
  uint64_t file_bytes = 0;
  LatePlace late{};            // if set, it replaces those two
  SpareMemory spare_memory{};  // if not set, memory borrows none
};

// One ownership of a disk.
struct CloneKey {
  DiskId disk = 0;
  uint32_t term = 0;
  LayerId origin = 0;

  auto operator<=>(const CloneKey&) const = default;
};

// Of one loop's reads.
pb::CacheReport report_of(const pool::ReadCounts& counts);

class HostCache {
 public:
  HostCache(rpc::Network& network, cluster::Directory& directory, meta::Client meta,
            pool::Client& pool, map::Chains& chains)
      : library_(network, directory, meta, pool, chains),
        warmer_(library_),
        tasks_(network.env()) {}
  ~HostCache() { library_.pool.set_local_copies(nullptr); }

  void start(Options options);
  Library& library() { return library_; }

  // A Clone lasts until all who have joined it have left, so a boot goes on when its disk moves to
  // another loop.
  Clone& join(CloneKey key);
  void leave(CloneKey key);
  Clone& clone(CloneKey key) { return *clones_.at(key).clone; }

  // Without the counts of reads.
  pb::CacheReport report() const;
  Task<pb::WarmProgress> warm(pb::WarmOrder order);
  Task<Rope> share(pb::ShareRequest request) { return give_share(library_, std::move(request)); }

 private:
  std::string file_failure() const {
    return file_failure_.empty() ? warmer_.file_failure() : file_failure_;
  }
  Task<> open_file(std::string path, uint64_t size);
  Task<> open_late_file(LatePlace late);

  struct Joined {
    std::unique_ptr<Clone> clone;
    int users = 0;
  };

  Library library_;
  std::map<CloneKey, Joined> clones_;
  Warmer warmer_;
  std::string file_failure_;
  TaskGroup tasks_;
};

}  // namespace millpond::cache
