// Certificates by which a host, which lacks the cluster's key, and its callers prove themselves.
// Each holds a name and an Ed25519 key. A Key serves as either half of such a pair.
#pragma once

#include <openssl/x509.h>

#include <string>

#include "runtime/tls/key.h"
#include "runtime/tls/openssl.h"

namespace millpond::tls {

using Certificate = Owned<X509, X509_free>;
using KeyPair = Owned<EVP_PKEY, EVP_PKEY_free>;

KeyPair pair_of(const Key& secret);
Key public_half(const Key& secret);

// In DER, for the holder of `secret`. It never expires.
std::string certify(const Key& authority, const std::string& name, const Key& secret);
// Null if it is none.
Certificate parse_certificate(const std::string& der);
bool is_issued_by(X509& certificate, const Key& public_authority);
std::string name_in(const X509& certificate);

}  // namespace millpond::tls
