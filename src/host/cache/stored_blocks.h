// An image's blocks as a file may hold them and a host may give them: packed. Private to
// src/host/cache.
//
// Memory holds blocks unpacked. Fetching them a second time would double what a cold host asks of
// the nodes, so those are packed again, and so are any that the nodes still keep plain.
#pragma once

#include "host/cache/library.h"

namespace millpond::cache {

// Nothing unless the host has lately fetched all these blocks, or its memory holds them intact.
std::optional<pool::SealedRun> find_nearby(Library& library, pool::Step step);

// Packs their plain blocks, on other threads, once the cluster encrypts.
Task<std::vector<Fetched>> pack_plain(Library& library, Image& image, std::vector<Fetched> pieces);

// Unpacks them into memory.
Task<> remember(Library& library, Fetched piece, pool::Favour favour);

}  // namespace millpond::cache
