// The restore points in one bucket. It knows nothing of a cluster. Calls block, and any may run at
// once, on any threads and machines. Keep one for long: it remembers what cannot change.
// docs/dev/formats/bucket.md has the objects, and why no race or interruption harms them.
//
// Besides a Store's errors, calls throw kNoKey, and kDamaged with the name of the object that is
// damaged or missing.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>

#include "protocol/packing/key.h"
#include "tools/bucket/notices.h"
#include "tools/bucket/point.pb.h"
#include "tools/bucket/store.h"

namespace millpond::bucket {

inline constexpr int kUsualThreads = 8;
inline constexpr uint64_t kMostCallbackBytes = 4 * kMiB;

struct Change {
  uint64_t offset = 0;
  uint64_t length = 0;
  bool is_zeros = false;
};

// The functions of these two are called on up to `threads` threads at once, in no order. What they
// throw ends the call, and is passed on.
struct Source {
  std::vector<Change> changes;  // since the base: ascending, and not overlapping
  // Fills `to` with those ranges of the snapshot, end to end: at most kMostCallbackBytes.
  std::function<void(std::span<const Range> ranges, std::span<uint8_t> to)> read;
  int threads = kUsualThreads;  // each holds 16 MiB
};

struct Sink {
  std::function<void(uint64_t offset, Bytes data)> write;  // at most kMostCallbackBytes
  std::function<void(Range range)> zero{};                 // called only for differences
  int threads = kUsualThreads;
  uint64_t start = 0;  // nothing below it is given
  // All below `offset` has been given, so another read may start there. One call at a time.
  std::function<void(uint64_t offset)> reached{};
};

// An empty field matches all.
struct Selection {
  std::string tenant{};  // "default" too is a name
  std::string disk{};    // with its tenant, as in a PointName
  // It is asked about each record in turn, before that is opened.
  std::function<bool(const Series&)> takes{};
};

struct TenantKey {
  std::string tenant;
  uint32_t number = 0;  // in the cluster that has the tenant
  packing::Secret secret{};
  uint64_t master = 0;  // the fingerprint of one that wraps it in the bucket
};

// What a listing tells of a series that has a record.
struct SeriesState {
  Series series;
  bool has_points = false;  // whole ones
  pb::PointName point{};    // one of those
  uint64_t bytes = 0;       // only from `survey`
};

struct Verified {
  struct Fault {
    std::string what;                   // names the object
    std::vector<pb::PointName> points;  // that need it
    Series series{};                    // of the one point, if `list` has found it
  };
  uint64_t points = 0;
  uint64_t objects = 0;
  uint64_t bytes = 0;
  std::vector<Fault> faults;
  std::map<uint64_t, uint64_t> harmed_points{};  // how many of each disk, by its first id
  // Begun, and with no record: under way, interrupted, or else that object is lost.
  std::vector<std::string> missing_records;
};

struct Pruned {
  uint64_t deleted_bytes = 0;
  uint64_t written_bytes = 0;
  std::vector<std::string> faults;  // for which some room was not freed
};

class Repository {
 public:
  explicit Repository(std::shared_ptr<Store> store);
  ~Repository();

  // A point is encrypted with its disk's key, which comes from its tenant's. The bucket has the
  // tenants' keys, wrapped by the master key of each cluster that has stored them.

  // Makes `master` open these keys. Returns all that it opens in the bucket now.
  std::vector<TenantKey> store_keys(const packing::Secret& master,
                                    const std::vector<TenantKey>& keys);
  // Takes and returns the keys that `master` opens, and will look for later ones when it needs
  // them. It may be given several. Throws kNoKey if the bucket has keys, and it opens none.
  std::vector<TenantKey> unlock(const packing::Secret& master);
  // The same bucket, with these keys and no others, and with nothing remembered.
  std::unique_ptr<Repository> with_keys(const std::vector<TenantKey>& keys) const;
  void add_key(const TenantKey& key);

  // Returns the point once it is whole: the bucket has just been seen to hold every object that it
  // needs, unchanged, and every key. Throws kStale if that is not so of its base, and kNoKey if the
  // bucket lacks its tenant's key. It goes on from where the same call was interrupted, on any
  // machine. If the point is there, it writes only what is lost or damaged of it.
  pb::RestorePoint write(pb::RestorePoint point, const packing::Key& key, const Source& source);

  // Whether it refuses puts for want of room. It tries one.
  bool is_full();

  // As `write` judges a base.
  bool is_whole(const pb::PointName& point);

  // These six need no key. A removed disk keeps its points, but a site's restore leaves it out.
  std::vector<SeriesState> series(const std::string& tenant = {});
  // Of every tenant, with the room that they take. It lists the whole bucket.
  std::vector<SeriesState> survey();
  Notices notices(const std::string& tenant = {});
  void add_notices(const std::vector<Notice>& notices);
  std::set<TenantNotice> tenant_notices();
  // They take the place of all that site's.
  void set_tenant_notices(uint64_t site, const std::set<TenantNotice>& notices);

  // Whole points only. These two need no key, and cost one listing.
  bool has(const pb::PointName& point);
  std::vector<pb::PointName> names(const Selection& selection = {});
  // The points that were finished, and have lost their records. It opens their layers.
  std::vector<pb::PointName> lost_names(const Selection& selection);
  std::optional<pb::RestorePoint> find(const pb::PointName& point);
  // By disk, and then oldest first. With `faults`, it notes there those that it cannot open.
  std::vector<pb::RestorePoint> list(const Selection& selection = {},
                                     std::vector<Verified::Fault>* faults = nullptr);
  // The next `most` that it can open and that `takes`, in the order of their objects' names. Its
  // work follows those. `after` is one of an earlier page, or empty.
  std::vector<pb::RestorePoint> page(const Selection& selection, const pb::PointName& after,
                                     size_t most,
                                     const std::function<bool(const pb::RestorePoint&)>& takes);
  // As in expiry.h, among all points. It opens only those that lie on one of `going`.
  std::vector<pb::RestorePoint> spare_images(std::vector<pb::PointName>& going);
  void spare_images(std::vector<pb::RestorePoint>& going);

  // Gives what makes `point` of an empty disk, or of one that holds `from`, which may be any other
  // point, or a removed one that `point` goes on from. That disk has been given the point's size.
  // Throws kNotFound if either is not there: before any data, unless it is removed meanwhile.
  // If pruning moves the data meanwhile, some is given twice.
  void read(const pb::PointName& point, const std::optional<pb::PointName>& from, const Sink& sink);
  // Reads and authenticates all that those points need, each object once. No backup builds on what
  // it finds damaged.
  Verified verify(const Selection& selection = {}, uint64_t bytes_per_second = UINT64_MAX);

  // Other points lose nothing. It needs no key, and frees no room. They need not exist. In a full
  // bucket it deletes the disks that lose all their points, which makes room to remove the rest.
  // With keys, it also takes what is left of those that have lost their records.
  void remove(const std::vector<pb::PointName>& points);
  // The same, for just these records: a restored copy of a disk may have a point of the same name.
  void remove_records(const std::vector<pb::RestorePoint>& points,
                      const std::vector<pb::PointName>& lost = {});
  // Frees the room of removed points, and of backups that were interrupted a week ago. It lists the
  // whole bucket, so call it once after many removals. Throws kBusy if a later call has taken over,
  // and kInvalid if the server could not keep two calls apart.
  Pruned prune();
  // Destroys the tenant's keys that have those numbers, and all that they open. It needs no key.
  // Throws kBusy, and changes nothing, if a point with another key needs some of that. Throws that
  // too if the server keeps earlier versions. Then these keys are half erased.
  void erase_keys(const std::string& tenant, const std::set<uint64_t>& numbers);
  std::set<uint64_t> half_erased_keys(const std::string& tenant);

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace millpond::bucket
