#include "protocol/meta/readers.h"

#include <gcrypt.h>

#include <array>

#include "protocol/meta/catalog.h"

namespace millpond::meta {

uint64_t token_on(const std::string& host, const pb::Snapshot& snapshot) {
  const std::string text = fmt::format("{:016x}{}", id_of(snapshot), host);
  std::array<uint64_t, 4> digest{};
  gcry_md_hash_buffer(GCRY_MD_SHA256, digest.data(), text.data(), text.size());
  return digest.front() | 1;
}

bool opens_on(const std::string& host, uint64_t token, const pb::Snapshot& snapshot) {
  return token == id_of(snapshot) || token == token_on(host, snapshot);
}

}  // namespace millpond::meta
