// What a machine proves itself with: the cluster's key, or a host's credential, which is derived
// from that. docs/dev/formats/rpc.md describes both.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "runtime/rpc/trust.h"
#include "runtime/tls/context.h"

namespace millpond::tls {

struct Credential {
  // What comes of one of the cluster's keys.
  struct Part {
    std::string fingerprint;  // of that key
    Key secret;
    Key authority;  // its public half
    std::string certificate;
  };

  static Credential issue(const std::vector<Key>& cluster, const rpc::Identity& holder);
  // Throws kInvalid.
  static Credential parse(const std::string& text);
  // Throws as Key::load.
  static Credential load(const std::filesystem::path& path);
  std::string text() const;

  rpc::Identity holder;
  std::vector<Part> parts;
};

// While the cluster's key is being changed there are several, or several parts. The first is used,
// and all are accepted.
struct Keyring {
  std::vector<Key> cluster{};  // empty if there is a credential
  Credential credential{};

  Proofs proofs() const;
  // Who has proved that name, of a pre-shared key or in a certificate. Another program that has
  // this host's own credential counts as a member: it could do whatever this host can.
  rpc::Identity identify(const Proof& proof) const;
};

}  // namespace millpond::tls
