#include "protocol/keys/keystore.h"

#include <openssl/evp.h>
#include <openssl/sha.h>

#include <memory>

#include "protocol/keys/keystore.pb.h"

namespace millpond::keys {
namespace {

// AES key wrap, of RFC 3394. False if it unwraps with another key.
bool run_key_wrap(const Secret& key, bool wraps, ByteSpan from, Wrapped& to) {
  const std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> context(
      EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free);
  CHECK(EVP_CipherInit_ex(context.get(), EVP_aes_256_wrap(), nullptr, key.data(), nullptr, wraps) ==
        1);
  int size = 0;
  return EVP_CipherUpdate(context.get(), to.data(), &size, from.data(),
                          static_cast<int>(from.size())) == 1;
}

// Each tenant has its own, so that an entry does not pass for another tenant's.
Secret wrapping_key(const Secret& master, uint32_t tenant) {
  return derive(master, "wrapping", bytes_of(tenant));
}

}  // namespace

uint64_t fingerprint_of(const Secret& master) {
  return load<uint64_t>(derive(master, "fingerprint")) | 1;
}

Wrapped wrap_key(const Secret& master, uint32_t tenant, const Secret& key) {
  Wrapped wrapped;
  CHECK(run_key_wrap(wrapping_key(master, tenant), true, key, wrapped));
  return wrapped;
}

std::optional<Secret> unwrap_key(const Secret& master, uint32_t tenant, ByteSpan wrapped) {
  Wrapped plain;
  if (wrapped.size() != plain.size() ||
      !run_key_wrap(wrapping_key(master, tenant), false, wrapped, plain)) {
    return std::nullopt;
  }
  return load<Secret>(plain);
}

std::string wrap_keys(const Secret& master, const TenantKeys& tenants) {
  pb::Keystore keystore;
  for (const auto& [tenant, secret] : tenants) {
    const Wrapped wrapped = wrap_key(master, tenant, secret);
    pb::WrappedKey& entry = *keystore.add_keys();
    entry.set_tenant(tenant);
    entry.set_master(fingerprint_of(master));
    entry.set_wrapped(wrapped.data(), wrapped.size());
  }
  return keystore.SerializeAsString();
}

TenantKeys unwrap_keys(const Secret& master, const std::string& keystore) {
  pb::Keystore parsed;
  TenantKeys tenants;
  if (!parsed.ParseFromString(keystore)) return tenants;
  for (const pb::WrappedKey& entry : parsed.keys()) {
    if (const auto key = unwrap_key(master, entry.tenant(), bytes_in(entry.wrapped()))) {
      tenants[entry.tenant()] = *key;
    }
  }
  return tenants;
}

std::string first_keystore(const Secret& master) {
  return wrap_keys(master, {{packing::kDefaultTenant, derive(master, "default tenant")}});
}

std::string second_keystore(const Secret& former, const Secret& master) {
  const std::string first = first_keystore(former);
  TenantKeys tenants = unwrap_keys(former, first);
  tenants[packing::kSecondTenant] = derive(master, "second tenant");
  return first + wrap_keys(master, tenants);
}

std::string first_part_of(const std::string& keystore) {
  pb::Keystore parsed;
  if (!parsed.ParseFromString(keystore) || parsed.keys().empty()) return keystore;
  while (parsed.keys().rbegin()->master() != parsed.keys(0).master()) {
    parsed.mutable_keys()->RemoveLast();
  }
  return parsed.SerializeAsString();
}

std::string digest_of(std::string_view bytes) {
  std::array<uint8_t, SHA256_DIGEST_LENGTH> digest;
  SHA256(bytes_in(bytes).data(), bytes.size(), digest.data());
  return {digest.begin(), digest.end()};
}

pb::KeystoreRecord record_of(const std::string& keystore) {
  pb::KeystoreRecord record;
  record.set_digest(digest_of(keystore));
  pb::Keystore parsed;
  if (parsed.ParseFromString(keystore) && !parsed.keys().empty()) {
    record.set_master(parsed.keys().rbegin()->master());
    if (record.master() != parsed.keys(0).master()) record.set_tenant(packing::kSecondTenant);
  }
  return record;
}

}  // namespace millpond::keys
