// The certificates by which etcd's members and clients know each other, and those of the HTTP API.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "manager/etcd/options.h"
#include "runtime/base/bytes.h"

namespace millpond::etcd {

// Writes a new authority to `directory`, as ca.crt and ca.key. Throws kExists if one is there.
void create_authority(const std::filesystem::path& directory);

// Writes NAME.crt and NAME.key to `directory`, signed by the authority there. A member's
// certificate lists the names and addresses at which it is reached, and serves for its clients, for
// its peers and as a client. With no `hosts` it is a client's. Throws kExists.
Credentials issue_certificate(const std::filesystem::path& directory, const std::string& name,
                              const std::vector<std::string>& hosts = {});

// Whether whoever dials `host` would accept that certificate's names. Throws if it is unreadable.
bool is_valid_for(const std::filesystem::path& certificate, const std::string& host);

// With which etcd accepts the peer that has `wanted`, and none of the `others`. All are PEM.
// Nothing if they have the same names.
std::optional<std::string> flag_to_admit(const std::string& wanted,
                                         const std::vector<std::string>& others);

// All as PEM.
struct ServerCertificate {
  std::string authority;
  std::string certificate;
  std::string key;
};

// A new one, from the authority whose key is the 32 bytes `secret`. Whoever trusts the authority
// that one call gives, trusts the certificates of every call with that secret.
ServerCertificate issue_from_secret(ByteSpan secret, const std::string& name,
                                    const std::vector<std::string>& hosts);
// An operator's own, with no authority. Throws kInvalid unless the two belong together.
ServerCertificate load_server_certificate(const std::filesystem::path& certificate,
                                          const std::filesystem::path& key);

// The files that issue_certificate writes.
Credentials credentials_in(const std::filesystem::path& directory, const std::string& name);

}  // namespace millpond::etcd
