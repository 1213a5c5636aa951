// Keeps the records of images: makes them, notes when the cleaner moves their blocks, and erases
// them once their snapshots and all but one of their clones are gone. For the manager's thread.
#pragma once

#include <functional>
#include <map>
#include <set>
#include <vector>

#include "manager/images/clone_count.h"
#include "protocol/admin/admin.pb.h"
#include "protocol/images/images.h"
#include "runtime/io/sync.h"
#include "runtime/rpc/connection.h"

namespace millpond::manager {

class ImageRegistry {
 public:
  // `meta` has a patience. `is_mine` shares the upkeep of images among the managers.
  ImageRegistry(meta::Client meta, rpc::Router& router, std::function<bool(LayerId)> is_mine);

  // Its upkeep reads at the revision that `lately` gives.
  Task<> run(std::function<Revision()> lately);

  // Of the snapshot that has or had `layer`, as of `since` or later.
  Task<int> count_clones(LayerId layer, Time since);

  // Of all images. Nothing until it has read them.
  std::optional<std::set<LayerId>> layers() const;

  // Adds the images, the hosts on which each is warm, and whatever `add_more` does.
  void describe(pb::ClusterStatus& status,
                const std::function<void(LayerId, pb::ImageStatus&)>& add_more) const;

 private:
  using Paths = std::map<LayerId, std::string>;  // DISK@SNAPSHOT
  struct Named {
    LayerId layer = 0;
    DiskId disk = 0;
    std::string name;
  };

  Task<pb::ImagesDone> find(pb::FindImagesRequest request);
  Task<pb::Image> name(pb::NameImageRequest request);
  Task<pb::Image> make(LayerId layer, std::string name, uint64_t size, bool memory_only);
  Task<> look_after_all(Revision at);
  Task<Paths> present_paths(meta::Reader& reader, std::set<LayerId> layers);
  Task<std::set<LayerId>> find_removed(const Paths& paths);
  Task<> mark_removed(meta::Versioned<pb::Image> image);
  Task<> rewrite(meta::Versioned<pb::Image> image);
  Task<> look_after(meta::Reader& reader, meta::Versioned<pb::Image> image, bool retired);

  meta::Client meta_;
  std::function<bool(LayerId)> is_mine_;
  std::map<LayerId, pb::Image> images_;  // as last seen
  bool has_listed_ = false;
  Semaphore counting_;
  CloneCount clones_;
  // The lineages of the images whose records were up to date then.
  meta::Bookmark looked_at_;
  std::map<LayerId, std::vector<LayerId>> current_;
  // Every snapshot, by its key, as of then.
  meta::Bookmark named_at_;
  absl::flat_hash_map<std::string, Named> named_;
  Time next_retirement_ = Time::min();
};

}  // namespace millpond::manager
