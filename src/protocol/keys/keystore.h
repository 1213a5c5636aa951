// The keystore: the tenants' keys, each wrapped by the master key. It is kept and compared as
// encoded bytes. See docs/dev/formats/keys.md.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "protocol/keys/secret.h"

namespace millpond::keys {

using TenantKeys = std::map<uint32_t, Secret>;

// Names a master key, and tells nothing of it. Never zero.
uint64_t fingerprint_of(const Secret& master);

using Wrapped = std::array<uint8_t, sizeof(Secret) + 8>;

Wrapped wrap_key(const Secret& master, uint32_t tenant, const Secret& key);
// Nothing if it is another master key's, or another tenant's.
std::optional<Secret> unwrap_key(const Secret& master, uint32_t tenant, ByteSpan wrapped);

// The same arguments give the same bytes.
std::string wrap_keys(const Secret& master, const TenantKeys& tenants);
// Those that `master` opens. Nothing if the bytes are no keystore.
TenantKeys unwrap_keys(const Secret& master, const std::string& keystore);

// The one that a cluster begins with. The key of `default` in it is derived from the master key, so
// the recovery key gives it even if every copy is lost.
std::string first_keystore(const Secret& master);

// The one that follows if `master` replaces `former`: the first, and after it both tenants' keys
// under `master`. So neither master key loses anything that it opened.
std::string second_keystore(const Secret& former, const Secret& master);
// The keystore that it was made from, or else itself.
std::string first_part_of(const std::string& keystore);
inline bool extends(std::string_view later, std::string_view earlier) {
  return later.size() > earlier.size() && later.starts_with(earlier);
}

// SHA-256.
std::string digest_of(std::string_view bytes);

// What the metadata keeps of it. `master` is the latest, or zero if the bytes are no keystore.
pb::KeystoreRecord record_of(const std::string& keystore);

}  // namespace millpond::keys
