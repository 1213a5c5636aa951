#include "protocol/keys/secret.h"

#include <openssl/core_names.h>
#include <openssl/kdf.h>
#include <openssl/params.h>

#include <memory>
#include <string>

namespace millpond::keys {

Secret derive(ByteSpan from, std::string_view purpose, ByteSpan subject) {
  static EVP_KDF* const kdf = EVP_KDF_fetch(nullptr, OSSL_KDF_NAME_HKDF, nullptr);
  const std::unique_ptr<EVP_KDF_CTX, decltype(&EVP_KDF_CTX_free)> context(EVP_KDF_CTX_new(kdf),
                                                                          EVP_KDF_CTX_free);
  std::string digest = "SHA256";
  std::string info = fmt::format("millpond {}:", purpose);
  info.append(subject.begin(), subject.end());
  const std::array parameters{
      OSSL_PARAM_construct_utf8_string(OSSL_KDF_PARAM_DIGEST, digest.data(), 0),
      OSSL_PARAM_construct_octet_string(OSSL_KDF_PARAM_KEY, const_cast<uint8_t*>(from.data()),
                                        from.size()),
      OSSL_PARAM_construct_octet_string(OSSL_KDF_PARAM_INFO, info.data(), info.size()),
      OSSL_PARAM_construct_end()};
  Secret derived;
  CHECK(EVP_KDF_derive(context.get(), derived.data(), derived.size(), parameters.data()) == 1);
  return derived;
}

pb::DerivedKey derive_key(const Secret& tenant_key, const pb::KeyName& name) {
  const Secret secret = derive(tenant_key, "blocks", bytes_of(uint64_t{name.owner()}));
  pb::DerivedKey key;
  *key.mutable_name() = name;
  key.set_secret(secret.data(), secret.size());
  return key;
}

}  // namespace millpond::keys
