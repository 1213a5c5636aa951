// Secrets, and how one is derived from another. See docs/dev/formats/keys.md.
#pragma once

#include <string_view>

#include "protocol/meta/store.pb.h"
#include "protocol/packing/key.h"
#include "runtime/base/bytes.h"

namespace millpond::keys {

using packing::Secret;

// HKDF with SHA-256. Each use has its own `purpose`.
Secret derive(ByteSpan from, std::string_view purpose, ByteSpan subject = {});

// The key of that name, from its tenant's.
pb::DerivedKey derive_key(const Secret& tenant_key, const pb::KeyName& name);

}  // namespace millpond::keys
