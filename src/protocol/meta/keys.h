// Where each record lives. A key's type says what is stored under it.
#pragma once

#include <fmt/core.h>

#include <string>
#include <string_view>

#include "protocol/meta/records.pb.h"
#include "runtime/base/ids.h"

namespace millpond::meta {

template <class Record>
struct Key {
  std::string text;
};

template <class Record>
struct Prefix {
  std::string text;

  Key<Record> operator/(std::string_view name) const { return {text + std::string(name)}; }
  Key<Record> operator/(uint64_t id) const { return {fmt::format("{}{:016x}", text, id)}; }
};

inline Key<pb::Cluster> cluster_key() { return {"cluster"}; }
inline Key<pb::Assignment> assignment_key() { return {"deal"}; }
inline Key<pb::Era> era_key(uint32_t calendar) {
  return {calendar == 0 ? "era" : fmt::format("era/{:02x}", calendar)};
}
inline Prefix<pb::Node> nodes() { return {"node/"}; }          // by name
inline Prefix<pb::Host> hosts() { return {"host/"}; }          // by name
inline Prefix<pb::Group> groups() { return {"group/"}; }       // by id
inline Prefix<pb::Disk> disks() { return {"disk/"}; }          // by id
inline Prefix<pb::DiskRef> disk_names() { return {"name/"}; }  // by name
inline Prefix<pb::Layer> layers() { return {"layer/"}; }       // by id

inline Prefix<pb::Pins> pins() { return {"former/"}; }  // by name

inline Prefix<pb::Allowance> allowances() { return {"allowance/"}; }  // by host

inline Prefix<pb::Ticket> tickets() { return {"ticket/"}; }  // by commit

inline Prefix<pb::Temporary> temporaries() { return {"temporary/"}; }  // by intent

// A disk's snapshots, by name.
inline Prefix<pb::Snapshot> all_snapshots() { return {"snapshot/"}; }
inline Prefix<pb::Snapshot> snapshots(DiskId disk) { return {(all_snapshots() / disk).text + "/"}; }

// A host's disks, by id. Changed in the same commit as a disk's owner.
inline Prefix<pb::DiskRef> all_owned() { return {"owned/"}; }
inline Prefix<pb::DiskRef> owned_by(std::string_view host) {
  return {(all_owned() / host).text + "/"};
}

}  // namespace millpond::meta
