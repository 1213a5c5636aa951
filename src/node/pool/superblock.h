// Telling a pool from a blank device and from somebody else's data.
#pragma once

#include <functional>

#include "node/pool/format.h"
#include "runtime/io/env.h"

namespace millpond::poolstore {

// Gives the id for a pool that is about to be formatted, or zero for a random one.
using IdSource = std::function<Task<NodeId>()>;

// Reads the superblock and mends a bad copy of it, or formats a blank device. Throws kInvalid if
// the device holds something else, is too small, or has a later format, and
// kIo or kDamaged if it may be a pool but cannot be read.
Task<Superblock> open_or_format(Env& env, File& file, std::string path, IdSource id_if_new);

// The node whose pool it holds, or zero if it has no sound superblock. Writes nothing.
Task<NodeId> owner_of(File& file);
// Whether open_or_format() would format it.
Task<bool> is_blank_pool(File& file);

// The cluster's keystore follows each superblock, in its block. See docs/dev/formats/keys.md.
inline constexpr size_t kKeystoreOffset = 128;
inline constexpr size_t kMostKeystoreBytes = kBlockBytes - kKeystoreOffset - 8;
// Empty unless one of the two copies is sound. Throws kIo if that may be one that cannot be read.
Task<std::string> read_keystore(Env& env, File& file);

Task<> write_superblock(File& file, Superblock superblock, std::string keystore);
// Writes the copies that differ from it, and returns how many did.
Task<uint64_t> audit_superblock(File& file, const Superblock& superblock,
                                std::string_view keystore);

}  // namespace millpond::poolstore
