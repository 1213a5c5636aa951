// Between blocks as guests see them and as the pool stores them. On any thread.
#pragma once

#include "protocol/packing/piece.h"
#include "protocol/pool/seal.h"

namespace millpond::pool {

// Of a plain block of guest data that has its checksum. Throws kDamaged if it has changed since.
Block pack(const Block& plain, const packing::Key& key,
           packing::Effort effort = packing::Effort::kQuick);

std::vector<packing::KeyName> keys_for(const SealedRun& run);

// The same blocks, all plain, with seals to match. They have been checked against their own.
SealedRun unpack(const packing::Keys& keys, Address address, const SealedRun& run);

}  // namespace millpond::pool
