// Whom a disk's record lets in, and what the record becomes when they come or write. See
// protocol/meta/attachments.h. These only read and edit a record, which Clients has tidied.
#pragma once

#include <set>

#include "protocol/meta/attachments.h"
#include "protocol/meta/catalog.h"

namespace millpond::host {

// What a host knows of a client that asks for an export.
struct Caller {
  const Env* env = nullptr;
  std::string host;
  Peer peer;
  meta::ExportName name;

  // Whether it is a local program that is known to be no proxy, and never to reconnect.
  bool is_simple_tool() const;
  bool is_process_of(const pb::Attachment& attachment) const;
  // The same for every name, so that it tells a stranger nothing.
  Error refusal() const;
};

// A process chooses its own name, and a record holds only valid text.
std::string printable(std::string text);
bool is_known_proxy(std::string_view program);
bool has_exited(const Env& env, const pb::Client& client);

// Hosts that cannot answer for their clients.
using Silent = std::set<std::string>;

// The caller's attachment, in its present state, but with the client that opening it would record.
// Throws kDenied if there is none, and kBusy if it is for now another process's.
pb::Attachment find_for(const pb::Disk& disk, const Caller& caller);
bool takes_one_connection(const pb::Attachment& attachment);
// Throws kBusy if another client on its host keeps `attachment` from being opened.
void check_room_for(const pb::Disk& disk, const pb::Attachment& attachment, meta::LastRecord last);
// Throws kExists unless the memory that has `stamp` fits the disk.
void check_fits(const pb::Disk& disk, const pb::Process& stamp, meta::LastRecord last);

// The other hosts whose clients keep a client on `host` out. Only one that is active already, or
// was until it vanished, may pass a migration's destination.
std::set<std::string> hosts_in_the_way(const pb::Disk& disk, const std::string& host, bool active);
// Ends those clients' attachments. Throws kStale unless their hosts are all silent.
void clear_the_way(pb::Disk& disk, const std::string& host, bool active, const Silent& silent,
                   meta::LastRecord last);

// Makes active, or next, the attachment that find_for gave as `expected`. Throws as those above,
// and kStale if the record has moved on.
void open_attachment(pb::Disk& disk, const Caller& caller, const pb::Attachment& expected,
                     const Silent& silent, meta::LastRecord last);

// The writer, unless that is a tool which has not written, and so would yield.
const pb::Attachment* find_firm_writer(const pb::Disk& disk, meta::LastRecord last);
// Whether the record would show it as the writer if it wrote now, with no commit.
bool is_writer(const pb::Disk& disk, const pb::Attachment& attachment, Seq last);
// Another VM, for which the disk lies under an overlay. That shares it with no writer but itself.
const pb::Attachment* find_overlay(const pb::Disk& disk, const pb::Attachment& attachment);
// Whether a reader may write after all, since the disk backs its VM's overlay and no other VM has
// it.
bool may_commit_into(const pb::Disk& disk, const pb::Attachment& attachment);
// False if it is a reader, or the disk has been written since it came.
bool may_become_writer(const pb::Attachment& attachment, Seq last);
// For a client that is about to write.
void make_writer(pb::Disk& disk, const pb::Client& client, Seq last);
// Spares a disk's only client a commit at its first write.
void prefer_lone_client(pb::Disk& disk, Seq last);

// `attachment` may be null. `overtaken`: the command was forced, but meant another client.
Error in_use(const pb::Disk& disk, const std::string& host, const pb::Attachment* attachment,
             bool connected, bool overtaken = false);

}  // namespace millpond::host
