// The readers of snapshots on this host, and its part in keeping their attachments true: see
// protocol/meta/readers.h. Only the first loop's has any. It outlives every connection.
#pragma once

#include <map>
#include <set>

#include "host/disk/context.h"
#include "host/nbd/export.h"
#include "protocol/control/host.pb.h"
#include "protocol/meta/readers.h"

namespace millpond::host {

class Readers {
  using Name = std::pair<DiskId, std::string>;

 public:
  // One connection's attachment.
  class Use {
   public:
    Use(Readers& readers, const pb::Snapshot& snapshot, const Peer& peer);
    Use(const Use&) = delete;
    ~Use();

    // Commits it, unless an upgrade is under way. Throws kNotFound if the snapshot is gone.
    Task<> open();
    void note_parting(nbd::Parting parting);

   private:
    friend class Readers;

    Readers& readers_;
    const Name name_;
    pb::Attachment attachment_;
    bool is_recorded_ = false;
    bool may_return_ = false;
  };

  explicit Readers(disk::Context& context) : context_(context), tasks_(context.env) {}

  // Returns once the snapshot's record does not list this host. Throws kBusy, naming a reader.
  Task<> require_unused(pb::UnusedOrder order);
  // Ends, from now on, the attachments of clients that have left or exited.
  void start() { tasks_.spawn(keep_tidy()); }

 private:
  using Attachments = google::protobuf::RepeatedPtrField<pb::Attachment>;

  struct Presence {
    std::map<std::string, Use*> uses;  // by their attachments' ids
    std::set<std::string> left;        // likewise, until their end is committed
  };

  bool may_record() const;
  void tidy(const Name& name, uint64_t id, Attachments& attachments) const;
  Task<Attachments> commit(Name name);
  Task<Attachments> commit_in_turn(Name name);
  Task<> sweep();
  Task<> keep_tidy();

  disk::Context& context_;
  std::map<Name, Presence> present_;
  bool may_have_any_ = true;  // in the record
  Semaphore committing_;
  Condition changed_;  // a connection has closed
  TaskGroup tasks_;
};

}  // namespace millpond::host
