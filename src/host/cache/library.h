// The images of the cluster as one host knows them, kept up to date from the metadata. For the
// host's thread.
#pragma once

#include <memory>
#include <set>
#include <span>

#include "host/cache/cache_file.h"
#include "host/cache/guest_activity.h"
#include "host/cache/image.h"
#include "host/cache/loan.h"
#include "host/cache/recent_shares.h"
#include "host/cache/stride.h"
#include "protocol/admin/client.h"
#include "protocol/images/catalogue.h"

namespace millpond::cache {

struct Library {
  Library(rpc::Network& rpc_network, cluster::Directory& its_directory, meta::Client its_meta,
          pool::Client& its_pool, map::Chains& its_chains)
      : network(rpc_network),
        env(rpc_network.env()),
        directory(its_directory),
        meta(its_meta),
        pool(its_pool),
        chains(its_chains),
        started(env.now()),
        shares(std::min(32 * kMiB, pool.cache().capacity_bytes() / 16)),
        tasks(env) {}

  // Both run until they are cancelled.
  Task<> follow_records();
  Task<> ask_managers(std::vector<std::string> managers);

  // Hold it for as long as it is of interest.
  std::shared_ptr<Image> image_of(LayerId layer);
  // Has a manager see whether it should be an image, unless it is one.
  void enquire(const Image& image);
  void look_soon();
  // It is checked against the records before it is used.
  void adopt(std::unique_ptr<CacheFile> opened);

  // Whether it has been in use on this host.
  bool is_at_home(const Image& image) const;
  // Whether the host wants it if it has nothing better to do.
  bool is_wanted(const Image& image) const;
  Provenance provenance_of(const Image& image) const {
    return {store_, revision_, image.record.id()};
  }
  // Loads it if need be.
  Task<map::Chain> chain_of(Image& image);
  // In bulk, with no guest waiting.
  Task<std::vector<pool::SealedRun>> fetch_from_nodes(std::vector<pool::Step> steps);

  rpc::Network& network;
  Env& env;
  cluster::Directory& directory;
  const meta::Client meta;
  pool::Client& pool;
  map::Chains& chains;
  const Time started;

  std::map<LayerId, std::shared_ptr<Image>> images;
  std::unique_ptr<CacheFile> file;  // null until there is one that may be used
  bool file_expected = false;
  bool favours_outdated = false;  // memory may favour blocks that are in no boot set
  GuestActivity guest_activity{env};
  Stride stride;
  Loan loan{env, pool.cache()};
  int recorders = 0;
  Semaphore sharing;  // held while a share is fetched for a swarm
  RecentShares shares;
  uint64_t taken_blocks = 0;  // from other hosts
  uint64_t given_blocks = 0;
  Time looked_from = Time::min();  // when the last look that succeeded began
  Condition changed;               // there may be something new to fetch

 private:
  Task<> look();
  void take_record(Image& image, pb::Image record);
  void forget_boots(Image& image);
  struct DuePart;
  void list_due_parts(Image& image, std::vector<DuePart>& due);
  Task<> count_parts(meta::Reader& reader, std::span<const DuePart> due);
  Task<> want_whole(Image& image);
  void check_file();

  images::Catalogue catalogue_;
  uint64_t store_ = 0;
  Revision revision_ = 0;
  std::unique_ptr<CacheFile> unchecked_;
  bool look_wanted_ = false;
  Condition look_asked_;
  std::set<LayerId> enquiries_;
  Condition enquired_;

 public:
  TaskGroup tasks;  // for boots
};

}  // namespace millpond::cache
