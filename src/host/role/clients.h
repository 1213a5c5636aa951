// The clients of one loop's disks, and its part in keeping their attachments true: see
// protocol/meta/attachments.h. Owned by that loop, and outlives every connection.
//
// In memory is only what the disks' records cannot know yet: who is connected, how each client's
// last connection ended, and who has begun to write.
#pragma once

#include <list>
#include <map>

#include "host/nbd/export.h"
#include "host/role/opening.h"
#include "host/role/owned_disks.h"

namespace millpond::host {

class Clients {
  enum class Outcome : uint8_t { kStays, kIdle, kLetsGo };

  // What a client has done here.
  struct Activity {
    Outcome outcome = Outcome::kStays;  // once it has no connection
    std::set<uint64_t> sockets;         // its ends of the connections that we have not cut
    bool is_unsure = false;             // the commit that opens its attachment may be on its way
    bool is_lost = false;               // it is relayed, and has vanished
    bool wrote = false;
    bool refused = false;
  };
  struct Presence;

 public:
  // A Use on its way to another loop.
  struct PackedUse {
    pb::Attachment attachment;
    uint64_t socket;
    Activity activity;
  };

  // One connection's share in its attachment, from before that is opened.
  class Use {
   public:
    Use(Clients& clients, DiskId disk, const pb::Attachment& attachment, uint64_t socket);
    Use(Clients& clients, DiskId disk, const PackedUse& packed);
    Use(const Use&) = delete;
    ~Use();

    PackedUse pack() const { return {attachment_, socket_, *presence_}; }

    // As it was found.
    const pb::Attachment& attachment() const { return attachment_; }
    // Before the attachment is opened in `disk`, so that a client which is never served leaves it
    // as it was.
    void note_opening(const pb::Disk& disk);
    void note_parting(nbd::Parting parting);

    bool is_dropped() const { return dropped_.is_ready(); }
    Task<> until_dropped_or(Task<> event);
    // Set once its VM is known to have moved here.
    const Promise<> confirmed;

   private:
    friend class Clients;

    Clients& clients_;
    const DiskId disk_;
    const pb::Attachment attachment_;
    const uint64_t socket_;
    std::shared_ptr<Presence> presence_;
    Promise<> dropped_;
  };

  Clients(disk::Context& context, OwnedDisks& disks)
      : context_(context), disks_(disks), tasks_(context.env) {}

  // Brings the attachments of this host's clients up to date.
  void tidy(pb::Disk& disk) const;
  // `edit`, after tidying.
  OwnedDisks::Edit tidying(OwnedDisks::Edit edit) const;
  // Commits an edit that may open an attachment or add one, unless it changes nothing.
  Task<> update(std::shared_ptr<OwnedDisk> owned, OwnedDisks::Edit edit, meta::Era era = {});

  // Whether the end of its last client's use is still being committed. No new one begins until
  // then.
  bool is_parting(DiskId disk, const pb::Client& client) const;
  Task<> outlast_parting(DiskId disk, pb::Client client);
  // For a client that had vanished and is back, unless a commit may have said that it had.
  void take_parting_back(const pb::Disk& disk, const Caller& caller);
  // Throws kBusy if the attachment takes no further connection.
  void check_may_connect(const pb::Disk& disk, const pb::Attachment& attachment) const;

  // One of these before a connection's first write. The first is the usual way, and fails if a
  // commit or a wait may be needed. The second throws kDenied if the client is to be a reader.
  bool try_begin_writing(const Use& use, const OwnedDisk& owned);
  Task<> begin_writing(const Use& use, std::shared_ptr<OwnedDisk> owned);

  void note_confirmed(DiskId disk, const pb::Client& client);
  // Confirms all its connections, with no need of the metadata.
  void note_arrived(const pb::Process& vm);
  // Returns once the disk's present connections are closed.
  Task<> disconnect(DiskId disk);
  // Gives those of its clients that are connected a moment to leave.
  Task<> await_departures(DiskId disk, std::function<bool(const pb::Client&)> awaited = {});
  // Throws kBusy unless the disk's record, once tidied, has no attachment in use on this host.
  Task<> require_unused(pb::UnusedOrder order);
  pb::Whereabouts::Answer whereabouts(DiskId disk, const pb::Client& client) const;

  // How many clients the disk has, if they have just that many connections and none is to close.
  std::optional<size_t> count_if_all_connected(DiskId disk, size_t connections) const;
  // They are going to another loop, so the end of their uses here is no parting.
  void let_go(DiskId disk);

 private:
  // A client that is connected, or whose parting is not committed yet.
  struct Presence : Activity {
    pb::Client client;
    Places::Ref ref;
    std::list<Use*> uses{};
    bool may_be_committed = false;  // its parting
  };

  std::shared_ptr<Presence> find(DiskId disk, const pb::Client& client) const;
  bool has_exited(const pb::Client& client) const;
  Outcome outcome_of(DiskId disk, const pb::Attachment& attachment) const;
  void tidy_connected(pb::Disk& disk, meta::LastRecord last) const;
  void forget(DiskId disk, const std::shared_ptr<Presence>& presence);
  Task<> commit_parting(DiskId disk, std::shared_ptr<Presence> presence);
  Task<> commit_refusal(DiskId disk, pb::Client client);
  std::optional<Error> objection_to_write(const pb::Disk& disk, const Presence& presence,
                                          Seq last) const;
  Task<> choose_writer(std::shared_ptr<Presence> presence, std::shared_ptr<OwnedDisk> owned);

  disk::Context& context_;
  OwnedDisks& disks_;
  std::map<DiskId, std::list<std::shared_ptr<Presence>>> present_;
  Condition changed_;  // a connection has closed, or a parting is committed
  TaskGroup tasks_;
};

nbd::ExportInfo export_info(const pb::Disk& disk, const pb::Attachment& attachment);

}  // namespace millpond::host
