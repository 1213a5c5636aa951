// Identifiers. The 64-bit ones are drawn at random, so none is ever reused; zero means "none".
#pragma once

#include <cstdint>
#include <string>

namespace millpond {

using DiskId = uint64_t;
using LayerId = uint64_t;
using NodeId = uint64_t;     // drawn when a node formats its pool: a wiped node has a new one
using SessionId = uint64_t;  // drawn at each start of a host
using BootId = std::string;  // 16 random bytes, drawn at each start of a node
using GroupId = uint32_t;    // counted up from 1
using Revision = int64_t;    // of the metadata store
using Seq = uint64_t;        // a place in one disk's sequence of writes, from 1

}  // namespace millpond
