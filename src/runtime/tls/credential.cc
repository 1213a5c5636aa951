#include "runtime/tls/credential.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>

#include "runtime/os/files.h"
#include "runtime/tls/certificate.h"

namespace millpond::tls {
namespace {

constexpr const char* kMember = "millpond-cluster";
constexpr const char* kHost = "millpond-host";

std::vector<std::string> words_in(const std::string& text) {
  return absl::StrSplit(text, absl::ByAnyChar(" \r\n"), absl::SkipEmpty());
}

std::string name_of(const rpc::Identity& host) {
  return fmt::format("{} {} {}", kHost, host.host, host.serial);
}

// That the first three words name.
std::optional<rpc::Identity> host_in(const std::vector<std::string>& words) {
  uint64_t serial = 0;
  if (words.size() < 3 || words[0] != kHost || !absl::SimpleAtoi(words[2], &serial))
    return std::nullopt;
  return rpc::Identity{words[1], serial};
}

Key authority_of(const Key& cluster) { return cluster.derive("authority"); }
Key secret_of(const Key& cluster, const rpc::Identity& host) {
  return cluster.derive("host", name_of(host));
}
Key signing_key(const Key& secret) { return secret.derive("certificate"); }

std::optional<Key> find_as_member(const std::vector<Key>& cluster, const std::string& name) {
  if (name == kMember) return cluster.front();
  const std::vector<std::string> words = words_in(name);
  if (words.empty()) return std::nullopt;
  const auto key = std::ranges::find(cluster, words.back(), &Key::fingerprint);
  if (key == cluster.end()) return std::nullopt;
  if (words.front() == kMember) return *key;
  const std::optional<rpc::Identity> host = host_in(words);
  return host ? std::optional(secret_of(*key, *host)) : std::nullopt;
}

std::string name_of(const Credential& credential, const Credential::Part& part) {
  return name_of(credential.holder) + " " + part.fingerprint;
}

std::optional<Key> find_as_host(const Credential& credential, const std::string& name) {
  for (const Credential::Part& part : credential.parts) {
    if (name == name_of(credential, part)) return part.secret;
  }
  return std::nullopt;
}

Certificates certificates_of_member(const std::vector<Key>& cluster) {
  const Key secret = signing_key(cluster.front());
  Certificates certificates{certify(authority_of(cluster.front()), kMember, secret), secret};
  for (const Key& key : cluster) certificates.authorities.push_back(public_half(authority_of(key)));
  return certificates;
}

Certificates certificates_of_host(const Credential& credential) {
  const Credential::Part& first = credential.parts.front();
  Certificates certificates{first.certificate, signing_key(first.secret)};
  for (const Credential::Part& part : credential.parts)
    certificates.authorities.push_back(part.authority);
  return certificates;
}

}  // namespace

Credential Credential::issue(const std::vector<Key>& cluster, const rpc::Identity& holder) {
  Credential credential{.holder = holder};
  for (const Key& key : cluster) {
    const Key secret = secret_of(key, holder);
    credential.parts.push_back({key.fingerprint(), secret, public_half(authority_of(key)),
                                certify(authority_of(key), name_of(holder), signing_key(secret))});
  }
  return credential;
}

Credential Credential::parse(const std::string& text) {
  const std::vector<std::string> words = words_in(text);
  const std::optional<rpc::Identity> holder = host_in(words);
  if (!holder || words.size() < 7 || words.size() % 4 != 3) {
    throw Error(Code::kInvalid, "it is something else, or cut short");
  }
  Credential credential{.holder = *holder};
  for (size_t i = 3; i < words.size(); i += 4) {
    credential.parts.push_back({words[i], Key::from_hex(words[i + 1]), Key::from_hex(words[i + 2]),
                                absl::HexStringToBytes(words[i + 3])});
    const Credential::Part& part = credential.parts.back();
    const Certificate certificate = parse_certificate(part.certificate);
    if (!certificate || !is_issued_by(*certificate, part.authority) ||
        name_in(*certificate) != name_of(*holder) ||
        X509_check_private_key(certificate.get(), pair_of(signing_key(part.secret)).get()) != 1) {
      throw Error(Code::kInvalid, "it has been changed, or cut short");
    }
  }
  return credential;
}

Credential Credential::load(const std::filesystem::path& path) {
  const std::string text = os::read_private_file(path);
  try {
    return parse(text);
  } catch (const Error& error) {
    throw Error(error.code(), "{} holds no host's credential: {}", path.native(), error.what());
  }
}

std::string Credential::text() const {
  std::string text = name_of(holder) + "\n";
  for (const Part& part : parts) {
    text += fmt::format("{} {} {} {}\n", part.fingerprint, part.secret.hex(), part.authority.hex(),
                        absl::BytesToHexString(part.certificate));
  }
  return text;
}

Proofs Keyring::proofs() const {
  if (cluster.empty()) {
    const Credential::Part& first = credential.parts.front();
    return {.key = first.secret,
            .name = name_of(credential, first),
            .find_key = std::bind_front(find_as_host, credential),
            .certificates = std::bind_front(certificates_of_host, credential),
            .serves_certificate = true};
  }
  // Earlier releases know only the bare name.
  const std::string which = cluster.size() == 1 ? "" : " " + cluster.front().fingerprint();
  return {.key = cluster.front(),
          .name = kMember + which,
          .find_key = std::bind_front(find_as_member, cluster),
          .certificates = std::bind_front(certificates_of_member, cluster)};
}

rpc::Identity Keyring::identify(const Proof& proof) const {
  if (cluster.empty() && !proof.is_certified) return {};
  const std::vector<std::string> words = words_in(proof.name);
  if (!words.empty() && words.front() == kMember) return {};
  std::optional<rpc::Identity> host = host_in(words);
  if (!host) throw Error(Code::kDenied, "the peer is neither a member of the cluster nor a host");
  host->key = proof.is_certified
                  ? proof.authority
                  : std::ranges::find(cluster, words.back(), &Key::fingerprint) - cluster.begin();
  return *host;
}

}  // namespace millpond::tls
