// Brings restore points from the bucket into standby disks, many at a time, through one host on
// this machine. It belongs to one event loop. Cancelling it at any moment harms nothing.
#pragma once

#include <atomic>
#include <map>
#include <set>

#include "protocol/admin/client.h"
#include "protocol/admin/receiving.h"
#include "protocol/meta/standby.h"
#include "runtime/io/sync.h"
#include "runtime/os/blocking_calls.h"
#include "tools/bucket/repository.h"

namespace millpond::restore {

// What all restoring works with. It outlives its users.
struct Means {
  admin::Client& admin;
  BlockingCalls& blocking;
  std::shared_ptr<bucket::Repository> repository;
  std::string host;
  int threads = 0;  // in all. Each holds some 20 MiB, and a disk takes at least one
  // Counts the data that has been written.
  std::shared_ptr<std::atomic<uint64_t>> bytes = std::make_shared<std::atomic<uint64_t>>();
};

struct Wanted {
  std::string disk;
  pb::RestorePoint point;
  bool only_snapshot = false;               // as in FinishReceivingRequest
  bool is_copy = false;                     // the disk is to be another than the point's
  uint64_t last_number = 0;                 // as in FinishReceivingRequest
  std::optional<uint32_t> tenant_number{};  // as in BeginReceivingRequest
  bool takes_over = false;                  // as in PromoteRequest
  meta::Ancestry ancestry{};                // that the disk gets besides the point's
  uint64_t finishing_intent = 0;            // of its last command; zero for a random one
};

class Receiver {
 public:
  enum class Purpose : uint8_t {
    kOneDisk,  // no other is made for its image
    kRestore,
    kFollow,  // the disks stay standbys
  };
  using Failures = std::map<std::string, Error>;  // by disk

  Receiver(const Means& means, Purpose purpose);

  // These two ask the managers about what it has not asked about.
  Task<const pb::HeldDisks*> look_at_tenant(std::string tenant);
  Task<> look_at(std::set<std::string> disks);
  // From then on it takes no snapshot of a standby for a base if that has lost blocks. Call it
  // before `look_at`.
  Task<> look_for_losses();
  // Whether the point that this standby is at has.
  bool has_lost_blocks(const pb::HeldDisk& disk) const;
  // Fetches that point anew, and takes the disk over. False if the bucket no longer has the point.
  Task<bool> mend_and_promote(std::string disk);
  // After disks have been renamed or removed.
  void forget();
  // The name here of the disk with that first id, or nothing. It has looked at its tenant.
  std::optional<std::string> name_of(uint64_t disk) const;
  // Nothing if there was no such disk.
  const pb::HeldDisk* held(const std::string& disk) const;

  // They are one tenant's. Brings the images that they need first. The snapshots with the
  // identities `images` are kept.
  Task<Failures> receive(std::vector<Wanted> wanted, std::set<uint64_t> images = {});

 private:
  struct Base {
    std::string disk;  // here
    pb::Snapshot snapshot;
    pb::PointName point;
  };
  // One reading of a point.
  struct Pass {
    std::optional<pb::PointName> from{};
    // Where it starts, and how far it had come if the point goes meanwhile. Null if it is no
    // progress.
    std::shared_ptr<std::atomic<uint64_t>> flushed{};
  };

  void hold(pb::HeldDisk disk);
  Task<> add_images(std::vector<Wanted>& wanted);
  Task<Wanted> place_image(pb::RestorePoint image, const std::vector<Wanted>& wanted);
  std::optional<Base> find_image(const pb::PointName& image) const;
  std::vector<std::optional<Base>> bases_for(const Wanted& wanted) const;
  Task<> settle(const Wanted& wanted, Failures& failures);
  Task<> receive_one(const Wanted& wanted);
  Task<bool> try_from(const Wanted& wanted, std::optional<Base> base);
  Task<bool> has_point(pb::PointName point);
  Task<bool> fill(const Wanted& wanted, pb::BeginReceivingRequest request,
                  std::optional<pb::PointName> from);
  Task<> note_reached(const Wanted& wanted, const pb::BeginReceivingReply& begun, uint64_t offset);
  Task<> copy(const Wanted& wanted, const pb::BeginReceivingReply& begun, Pass pass);
  Task<> finish(const Wanted& wanted, uint64_t incarnation);

  const Means& means_;
  const Purpose purpose_;
  std::string followed_;  // the tenant, for which it may bring another's image too
  std::map<std::string, std::optional<pb::HeldDisk>> held_;
  std::map<std::string, pb::HeldDisks> tenants_;
  std::map<uint64_t, std::string> names_;        // by first id
  std::map<uint64_t, std::string> image_disks_;  // by identity
  std::set<uint64_t> images_;
  std::set<std::string> lost_names_;
  std::map<uint64_t, uint64_t> lost_;       // those snapshots' identities, by layer
  std::map<uint64_t, Promise<>> arrivals_;  // by identity
  std::map<std::string, Semaphore> turns_;  // by disk
  std::map<std::string, int> points_left_;  // likewise
  Semaphore slots_;
  int timeouts_ = 0;
  const Remote<admin::Client> remote_;
  Remote<admin::Client>::Home home_;
};

}  // namespace millpond::restore
