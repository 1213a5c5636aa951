// This host's clients, and its part in keeping their holds true: see protocol/meta/holds.h. Owned
// by the host's thread, and outlives every connection.
//
// The disks' records are the holds. In memory is only what they cannot know yet: who is connected,
// how each client's last connection ended, and who has written.
#pragma once

#include <list>
#include <map>
#include <utility>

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
    Use(Holds& holds, const pb::Disk& disk, const Arrival& arrival);
    Use(const Use&) = delete;
    ~Use();

    // For a remote client, which may give a connection up while it still seems alive here. Throws
    // kBusy if the disk has another, unless that one only reads and this is the disk's writer; or
    // if a local client is writing with the same token.
    Task<> take_seat(pb::Disk disk);
    // It may be a tunnel, which can die and never close. So its client's next connection ousts it.
    bool is_exclusive() const { return is_exclusive_; }
    bool is_ousted() const { return ousted_.settled(); }
    Task<> until_ousted_or(Task<> event);
    // Returns once no ousted connection can add a record to the disk.
    Task<> outlast_ousted();

    // Before its hold is granted in `disk`: one that is suspended stays so, unless it is served.
    void note_grant(const pb::Disk& disk);
    // False if another program has the token, and may keep this connection from writing.
    bool may_change() const { return changes_ || (!is_outdone_ && !has_twin()); }
    // Throws kDenied, from then on, unless that program is just leaving.
    Task<> until_may_change(std::string disk);
    void note_change();
    void note_flush() {
      if (!is_onlooker_ || changes_) presence_->away = false;
    }
    // `yielded`: the disk had migrated, and the connection had been left open.
    void note_parting(nbd::Parting parting, bool yielded);

   private:
    friend class Holds;
    const pb::Hold* recorded() const;
    bool ousts(const Use& older) const;
    bool has_twin() const;
    bool ousted_may_write() const;
    bool may_speak_for_another() const;
    bool has_idle_drive() const;

    Holds& holds_;
    const DiskId disk_;
    const std::shared_ptr<Tenants> tenants_;
    std::shared_ptr<Presence> presence_;
    const pb::Hold who_;
    const pb::Hold process_;
    const bool may_be_proxy_;
    const bool is_remote_;
    const bool is_exclusive_;
    const bool is_onlooker_;  // a tool with a token, which may be a running VM's
    bool seated_ = false;
    bool changes_ = false;
    bool is_outdone_ = false;
    Promise<> ousted_;
  };

  Holds(disk::Context& context, Attachments& attachments)
      : context_(context),
        attachments_(attachments),
        started_(context.env.now()),
        tasks_(context.env) {}

  // Drops the holds of this host's clients that have let go or exited.
  void tidy(pb::Disk& disk) const;
  // Completes `arrival`. Throws kDenied if `disk`, which is tidy, keeps the client out.
  Task<Arrival> greet(pb::Disk disk, Arrival arrival, bool without_metadata);
  // `edit`, after tidying.
  Attachments::Edit tidying(Attachments::Edit edit);
  // For a holder that is served while the metadata is out of reach: a commit that suspends its hold
  // may be on its way.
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
    bool hung_up = false;  // see pb::Hold
    bool is_remote = false;
    bool away = false;       // it was cut off, and has not written or flushed since
    bool untouched = false;  // its hold is new, and it has not written
    bool wrote = false;
    bool refused = false;
    bool unrecorded = false;
  };

  // The clients of one disk that are connected, or whose parting is not committed yet.
  struct Tenants {
    std::list<std::shared_ptr<Presence>> present;
    std::list<Use*> uses;
    Semaphore choosing_writer;
    Condition parted;  // a client's last connection
    Condition closed;  // any connection
  };

  const Presence* find(DiskId disk, const pb::Client& client) const;
  const pb::Hold* find_writing_tool(DiskId disk, const pb::Client& token) const;
  void forget_exited_witnesses(pb::Disk& disk) const;
  Task<> commit_parting(DiskId disk, std::shared_ptr<Presence> presence);
  Task<> commit_presence(DiskId disk, std::shared_ptr<Presence> presence, pb::Hold who);
  Task<> commit_witness(DiskId disk, pb::Hold who);
  const pb::Hold* find_rival(const pb::Disk& disk, Seq last, const Presence& presence) const;
  Task<> choose_writer(std::shared_ptr<Tenants> tenants, std::shared_ptr<Presence> presence,
                       std::shared_ptr<Attachment> attachment);

  disk::Context& context_;
  Attachments& attachments_;
  const Time started_;
  std::map<DiskId, std::shared_ptr<Tenants>> disks_;
  TaskGroup tasks_;
};

}  // namespace millpond::host
