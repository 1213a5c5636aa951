// A stored value: a format version, the id of the commit that wrote it, and a protobuf message.
// In the store it also has a checksum, which managers add and take off: see
// manager/store/checksums.h.
#pragma once

#include <google/protobuf/message_lite.h>

#include <cstdint>
#include <string>

#include "protocol/meta/store.pb.h"

namespace millpond::meta {

std::string encode_value(uint64_t commit, const google::protobuf::MessageLite& record);

// These throw kDamaged, also for a later format.
void decode_value(const pb::Entry& entry, google::protobuf::MessageLite& record);
uint64_t commit_of(const pb::Entry& entry);
// The entry's value, as the work of `commit`, or of none for zero.
std::string restamped(const pb::Entry& entry, uint64_t commit);

// The checksum covers the key too. A value of an unknown format is left as it is.
void add_checksum(pb::Entry& entry);
bool has_checksum(const pb::Entry& entry);
bool fails_checksum(std::string_view key, std::string_view value);
// Throws kDamaged if it fails.
void remove_checksum(pb::Entry& entry);

}  // namespace millpond::meta
