// This host's clients, and its part in keeping their holds true: see protocol/meta/holds.h. Owned
// by the host's thread, and outlives every connection.
//
// The disks' records are the holds. In memory is only what they cannot know yet: who is connected,
// how each client's last connection ended, and who has written.
#pragma once

#include <list>
#include <map>

#include "host/nbd/export.h"
#include "host/role/attachments.h"
#include "host/role/welcome.h"

namespace millpond::host {

class Holds {
  struct Presence;
  struct Tenants;

 public:
  // One connection's share in its client's hold, from before the hold is granted.
  class Use {
   public:
    Use(Holds& holds, const pb::Disk& disk, const pb::Hold& who);
    Use(const Use&) = delete;
    ~Use();

    // `yielded`: the disk had migrated, and the connection had been left open.
    void note_parting(nbd::Parting parting, bool yielded);

   private:
    friend class Holds;
    Holds& holds_;
    const DiskId disk_;
    const std::shared_ptr<Tenants> tenants_;
    std::shared_ptr<Presence> presence_;
  };

  Holds(disk::Context& context, Attachments& attachments)
      : context_(context),
        attachments_(attachments),
        last_unrecorded_(context.env.now()),
        tasks_(context.env) {}

  // Throws kDenied if `disk`, as it was read, keeps the client out.
  Task<Arrival> greet(pb::Disk disk, pb::Hold who, bool without_metadata);
  // `edit`, after dropping the holds of this host's clients that have let go or exited.
  Attachments::Edit tidying(Attachments::Edit edit);
  // For a client that is served while the metadata is out of reach. Its hold follows when it can.
  void record_later(const Use& use);

  // One of these before a connection's first write. The first is the usual way, and fails if a
  // commit or a wait may be needed. The second throws kDenied if another client is the writer.
  bool try_begin_writing(const Use& use, const disk::Disk& disk);
  Task<> begin_writing(const Use& use, std::shared_ptr<Attachment> attachment);

  // Throws kBusy unless the disk's record, once tidied, has no hold of this host that stands.
  Task<> require_none(pb::HoldsOrder order);
  pb::Whereabouts::Answer whereabouts(DiskId disk, const pb::Client& client) const;

 private:
  struct Presence {
    bool has_let_go() const;
    // A connection that this host ended does not end a hold.
    bool stays() const { return connections > 0 || parting == nbd::Parting::kCutOff; }

    pb::Hold who;
    int connections = 0;
    int partings = 0;  // whose commits are under way
    nbd::Parting parting = nbd::Parting::kCutOff;
    bool yielded = false;
    bool untouched = false;  // its hold is new, and it has not written
    bool wrote = false;
    bool refused = false;
    bool unrecorded = false;
  };

  // The clients of one disk that are connected, or whose parting is not committed yet.
  struct Tenants {
    std::list<std::shared_ptr<Presence>> present;
    Semaphore choosing_writer;
    Condition parted;
  };

  const Presence* find(DiskId disk, const pb::Client& client) const;
  void tidy(pb::Disk& disk) const;
  Task<> commit_parting(DiskId disk, std::shared_ptr<Presence> presence);
  Task<> commit_presence(DiskId disk, std::shared_ptr<Presence> presence);
  const pb::Hold* find_rival(const pb::Disk& disk, Seq last, const Presence& presence) const;
  Task<> choose_writer(std::shared_ptr<Tenants> tenants, std::shared_ptr<Presence> presence,
                       std::shared_ptr<Attachment> attachment);

  disk::Context& context_;
  Attachments& attachments_;
  // Until then this host, or an earlier run of it, may have served clients with no hold.
  Time last_unrecorded_;
  std::map<DiskId, std::shared_ptr<Tenants>> disks_;
  TaskGroup tasks_;
};

}  // namespace millpond::host
