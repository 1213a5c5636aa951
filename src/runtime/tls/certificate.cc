#include "runtime/tls/certificate.h"

#include "runtime/base/error.h"

namespace millpond::tls {

KeyPair pair_of(const Key& secret) {
  KeyPair pair(EVP_PKEY_new_raw_private_key(EVP_PKEY_ED25519, nullptr, secret.bytes.data(),
                                            secret.bytes.size()));
  CHECK(pair != nullptr);
  return pair;
}

Key public_half(const Key& secret) {
  Key half;
  size_t size = half.bytes.size();
  CHECK(EVP_PKEY_get_raw_public_key(pair_of(secret).get(), half.bytes.data(), &size) == 1);
  return half;
}

std::string certify(const Key& authority, const std::string& name, const Key& secret) {
  const Certificate owned(X509_new());
  X509* certificate = owned.get();
  CHECK(certificate != nullptr);
  const auto set = [](X509_NAME* field, const char* text) {
    CHECK(X509_NAME_add_entry_by_NID(field, NID_name, MBSTRING_UTF8,
                                     reinterpret_cast<const uint8_t*>(text), -1, -1, 0) == 1);
  };
  set(X509_get_subject_name(certificate), name.c_str());
  set(X509_get_issuer_name(certificate), "millpond");
  CHECK(ASN1_TIME_set_string(X509_getm_notBefore(certificate), "700101000000Z") == 1);
  CHECK(ASN1_TIME_set_string(X509_getm_notAfter(certificate), "99991231235959Z") == 1);
  CHECK(X509_set_pubkey(certificate, pair_of(secret).get()) == 1);
  CHECK(X509_sign(certificate, pair_of(authority).get(), nullptr) > 0);
  std::string der(i2d_X509(certificate, nullptr), 0);
  auto* out = reinterpret_cast<uint8_t*>(der.data());
  i2d_X509(certificate, &out);
  return der;
}

Certificate parse_certificate(const std::string& der) {
  const auto* in = reinterpret_cast<const uint8_t*>(der.data());
  return Certificate(d2i_X509(nullptr, &in, std::ssize(der)));
}

bool is_issued_by(X509& certificate, const Key& public_authority) {
  const KeyPair authority(EVP_PKEY_new_raw_public_key(
      EVP_PKEY_ED25519, nullptr, public_authority.bytes.data(), public_authority.bytes.size()));
  return authority != nullptr && X509_verify(&certificate, authority.get()) == 1;
}

std::string name_in(const X509& certificate) {
  std::array<char, 256> name{};
  X509_NAME_get_text_by_NID(X509_get_subject_name(&certificate), NID_name, name.data(),
                            name.size());
  return name.data();
}

}  // namespace millpond::tls
