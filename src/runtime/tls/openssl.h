// Ownership and errors of OpenSSL's objects.
#pragma once

#include <openssl/err.h>

#include <memory>
#include <string>

namespace millpond::tls {

template <auto kFree>
struct Free {
  void operator()(auto* object) const { kFree(object); }
};

template <class T, auto kFree>
using Owned = std::unique_ptr<T, Free<kFree>>;

// Why this thread's last call failed. Clears its queue of errors.
inline std::string last_error() {
  const char* reason = ERR_reason_error_string(ERR_get_error());
  ERR_clear_error();
  return reason == nullptr ? "closed by the peer" : reason;
}

}  // namespace millpond::tls
