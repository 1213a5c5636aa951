// Which fields of a disk's records a host may set. Every field is listed, so that whoever adds one
// must decide: a host that sets one which is not its own is refused, and its disk stalls.
#pragma once

#include <google/protobuf/descriptor.h>

#include <optional>
#include <vector>

namespace millpond::access {

// Each may also set the fields of those before it. disk_rules.cc restricts the values of some.
enum class Setter {
  kGivenHost,  // any host that has been given the disk
  kOwner,      // the host that owns it, or claims it
  kManager,    // a host leaves it alone, or gives a new record the value that a manager would
};

// For Disk, DiskRef, Layer and Snapshot. Nothing for a field that has been overlooked.
std::optional<Setter> setter_of(const google::protobuf::FieldDescriptor& field);

// The numbers of the record's fields that `setter` may set.
std::vector<int> fields_of(const google::protobuf::Descriptor& record, Setter setter);

}  // namespace millpond::access
