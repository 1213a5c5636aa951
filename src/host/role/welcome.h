// Whom a disk's record lets in, and what the record becomes when they come. See
// protocol/meta/holds.h. These only read and edit a record: Holds commits it.
#pragma once

#include <optional>
#include <set>

#include "protocol/meta/records.pb.h"
#include "runtime/base/ids.h"

namespace millpond::host {

// What a host knows of a client that opens a disk.
struct Arrival {
  pb::Hold who;
  pb::Hold as_process;  // who it is apart from its token
  bool is_remote = false;
  bool starts_afresh = false;  // see Peer
  // It began after this host did. A bar on the host is against those that an older release may have
  // served with no hold, and so not against it.
  bool is_young = false;
  // It knew another disk by this name, and means this one all the same.
  bool knows_of_rename = false;
  std::set<std::string> silent;  // hosts that cannot answer for their clients
  uint64_t migration = 0;        // the leave that it uses
};

// A local program that comes with the token of another QEMU which runs is a client of its own, from
// then on. So is a tool that comes with any VM's. `disk` is tidy.
void tell_from_witness(const pb::Disk& disk, Arrival& arrival);
// The same, for the token with which the process `tool` is writing. Throws kDenied if the client
// cannot be told from others.
void tell_from_tool(const pb::Disk& disk, const pb::Hold& tool, Arrival& arrival);
// A tool does not write while the hold of its token's VM stands, even if the VM has not written.
bool gives_way_to(const pb::Hold& who, const pb::Hold& hold);

// Throws kDenied if the client has lost the disk, or cannot be told from others.
void check_welcome(const pb::Disk& disk, const Arrival& arrival);

// Whether the client would be the destination of a migration, at the Unix time `now`.
bool would_visit(const pb::Disk& disk, const Arrival& arrival, int64_t now);

// The other hosts whose clients would keep this one out.
std::set<std::string> hosts_in_the_way(const pb::Disk& disk, const pb::Client& client);

// All three check the welcome first. The first two throw kStale if the record has moved on.
// `last` is the number of the disk's last record. A newcomer is given no hold until that is known.
void grant_hold(pb::Disk& disk, const Arrival& arrival, std::optional<Seq> last);
void grant_visit(pb::Disk& disk, const Arrival& arrival, int64_t now);
void end_visit(pb::Disk& disk, const Arrival& arrival);

// Records a client that is being served already.
pb::Hold& add_hold(pb::Disk& disk, const pb::Hold& who, std::optional<Seq> last);
// False of the recorded writer only if the disk has had no record since it came.
bool may_have_written(const pb::Hold& hold, Seq last);
// Whether the record would show the client as the writer if it wrote now, with no commit.
bool is_writer(const pb::Disk& disk, const pb::Client& client, Seq last);
// Spares a disk's only client a commit at its first write, if that client is on `host`.
void promote_lone_reader(pb::Disk& disk, const std::string& host, Seq last);
void make_writer(pb::Disk& disk, const pb::Client& client);

}  // namespace millpond::host
