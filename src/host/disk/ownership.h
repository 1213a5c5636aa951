// One host's ownership of one disk, for one term: its copy of the disk's record, and the only way
// to change it.
//
// Commits happen one at a time, under the lock. So whoever holds the lock knows that the records in
// memory are the committed ones. A task that holds it is cancelled only with the whole disk.
#pragma once

#include <functional>
#include <optional>

#include "host/appender/loss.h"
#include "host/disk/context.h"
#include "protocol/keys/names.h"

namespace millpond::disk {

class Ownership {
 public:
  using Lock = Semaphore::Permit;
  using Edit = std::function<void(pb::Disk&, meta::Transaction&)>;

  Ownership(Context& context, meta::Versioned<pb::Disk> record, std::function<void()> on_reread,
            std::function<void()> on_end)
      : context_(context),
        term_(record.record.term()),
        disk_(std::move(record)),
        on_reread_(std::move(on_reread)),
        on_end_(std::move(on_end)) {}

  const pb::Disk& record() const { return disk_.record; }
  Revision revision() const { return disk_.revision; }

  // Nobody waits for the lock behind a commit that is made at leisure.
  Task<Lock> lock();
  // Of the commit that is under way, if there is one.
  void hurry() const {
    if (committing_ != nullptr) committing_->hurry();
  }

  // Commits what `edit` makes of the disk's record, with whatever it adds to the transaction, and
  // lets the logs drop what that frees. `edit` runs again if an operator changed the record.
  // Gives nothing if one of the edit's own expectations failed. Throws if the ownership has ended.
  Task<std::optional<Revision>> commit(const Lock& lock, meta::Urgency urgency, Edit edit);

  // Reads the record again, and gives a reader at a revision at which it was still this host's.
  Task<meta::Reader> refresh(const Lock& lock);

  // The next epoch of this term, on the host's log set. It is not committed yet.
  pb::Epoch draft_epoch();
  uint32_t& epochs_drafted() { return epochs_drafted_; }

  // Commits that acknowledged writes are lost, ends the ownership and throws kDamaged, with
  // `advice` if the usual one will not do.
  Task<> declare_loss(appender::Loss loss, std::string what, std::string advice = {});

  // The first reason stays. kUndecided means that the metadata may still name this host.
  void end(Error why);
  void end_by_takeover();
  // The disk's own, once it has been obtained.
  const packing::Key& key() const { return *context_.keys.find({record().id(), tenant_}); }
  // Those of the disk's own that the host has, of both tenants.
  packing::Keys keys() const;
  packing::KeyName second_key_name() const { return {record().id(), packing::kSecondTenant}; }
  bool uses_second_key() const { return tenant_ == packing::kSecondTenant; }
  void use_second_key() { tenant_ = packing::kSecondTenant; }
  bool has_ended() const { return why_.has_value(); }
  void check() const;
  Task<Error> ended();

 private:
  Context& context_;
  const uint32_t term_;
  meta::Versioned<pb::Disk> disk_;
  uint32_t tenant_ = disk_.record.tenant();
  std::function<void()> on_reread_;
  std::function<void()> on_end_;
  Semaphore mutex_;
  int awaiting_lock_ = 0;
  const meta::Transaction* committing_ = nullptr;
  uint32_t epochs_drafted_ = 0;
  std::optional<Error> why_;
  Condition ending_;
};

pb::Epoch make_epoch(uint32_t term, uint32_t counter, const appender::LogSet& members);

}  // namespace millpond::disk
