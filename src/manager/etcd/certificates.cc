#include "manager/etcd/certificates.h"

#include <absl/strings/str_join.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <algorithm>

#include "runtime/base/address.h"
#include "runtime/base/error.h"
#include "runtime/os/files.h"
#include "runtime/tls/openssl.h"

namespace millpond::etcd {

namespace {

using Bio = tls::Owned<BIO, BIO_free>;
using Certificate = tls::Owned<X509, X509_free>;
using PrivateKey = tls::Owned<EVP_PKEY, EVP_PKEY_free>;

constexpr const char* kAuthority = "ca";
// Nothing renews these, and a cluster must stop neither on an anniversary nor for a wrong clock.
constexpr const char* kValidFrom = "19500101000000Z";
constexpr const char* kValidUntil = "99991231235959Z";

struct Identity {
  PrivateKey key;
  Certificate certificate;
};

void require(bool succeeded) {
  if (!succeeded) throw Error(Code::kInvalid, "cannot make a certificate: {}", tls::last_error());
}

Identity draft(const std::string& name, PrivateKey key = PrivateKey(EVP_EC_gen("P-256"))) {
  Identity identity{std::move(key), Certificate(X509_new())};
  X509* certificate = identity.certificate.get();
  const tls::Owned<BIGNUM, BN_free> serial(BN_new());
  require(identity.key && certificate != nullptr && serial &&
          BN_rand(serial.get(), 127, BN_RAND_TOP_ONE, BN_RAND_BOTTOM_ANY) == 1 &&
          BN_to_ASN1_INTEGER(serial.get(), X509_get_serialNumber(certificate)) != nullptr &&
          X509_set_version(certificate, X509_VERSION_3) == 1 &&
          X509_set_pubkey(certificate, identity.key.get()) == 1 &&
          ASN1_TIME_set_string_X509(X509_getm_notBefore(certificate), kValidFrom) == 1 &&
          ASN1_TIME_set_string_X509(X509_getm_notAfter(certificate), kValidUntil) == 1 &&
          X509_NAME_add_entry_by_txt(X509_get_subject_name(certificate), "CN", MBSTRING_UTF8,
                                     reinterpret_cast<const uint8_t*>(name.c_str()), -1, -1,
                                     0) == 1);
  return identity;
}

void sign(Identity& subject, const Identity& issuer,
          std::vector<std::pair<int, std::string>> extensions) {
  X509* certificate = subject.certificate.get();
  require(X509_set_issuer_name(certificate, X509_get_subject_name(issuer.certificate.get())) == 1);
  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer.certificate.get(), certificate, nullptr, nullptr, 0);
  extensions.emplace_back(NID_subject_key_identifier, "hash");
  if (&subject != &issuer) extensions.emplace_back(NID_authority_key_identifier, "keyid");
  for (const auto& [kind, value] : extensions) {
    const tls::Owned<X509_EXTENSION, X509_EXTENSION_free> extension(
        X509V3_EXT_conf_nid(nullptr, &context, kind, value.c_str()));
    require(extension && X509_add_ext(certificate, extension.get(), -1) == 1);
  }
  require(X509_sign(certificate, issuer.key.get(), EVP_sha256()) > 0);
}

std::string_view text_in(const Bio& memory) {
  char* data = nullptr;
  const long size = BIO_get_mem_data(memory.get(), &data);
  return {data, static_cast<size_t>(size)};
}

ServerCertificate as_pem(const Identity& identity) {
  const Bio key(BIO_new(BIO_s_mem()));
  const Bio certificate(BIO_new(BIO_s_mem()));
  require(PEM_write_bio_PrivateKey(key.get(), identity.key.get(), nullptr, nullptr, 0, nullptr,
                                   nullptr) == 1 &&
          PEM_write_bio_X509(certificate.get(), identity.certificate.get()) == 1);
  return {.certificate = std::string(text_in(certificate)), .key = std::string(text_in(key))};
}

void save(const Identity& identity, const Credentials& files) {
  const ServerCertificate pem = as_pem(identity);
  os::write_private_file(files.key, pem.key);
  os::write_private_file(files.certificate, pem.certificate);
}

// What cannot be parsed is null.
Identity parse_identity(const ServerCertificate& pem) {
  const Bio key(BIO_new_mem_buf(pem.key.c_str(), -1));
  const Bio certificate(BIO_new_mem_buf(pem.certificate.c_str(), -1));
  require(key && certificate);
  std::string no_password;
  return {PrivateKey(PEM_read_bio_PrivateKey(key.get(), nullptr, nullptr, no_password.data())),
          Certificate(PEM_read_bio_X509(certificate.get(), nullptr, nullptr, nullptr))};
}

Identity read_identity(const Credentials& files) {
  Identity identity = parse_identity(
      {.certificate = os::read_file(files.certificate), .key = os::read_private_file(files.key)});
  require(identity.key && identity.certificate);
  return identity;
}

std::string alternative_name(const std::string& host) {
  if (host.contains(',')) throw Error(Code::kInvalid, "'{}' is not a host's name", host);
  const tls::Owned<ASN1_OCTET_STRING, ASN1_OCTET_STRING_free> address(a2i_IPADDRESS(host.c_str()));
  return (address ? "IP:" : "DNS:") + host;
}

Certificate from_pem(const std::string& text) {
  const Bio memory(BIO_new_mem_buf(text.c_str(), -1));
  return Certificate(PEM_read_bio_X509(memory.get(), nullptr, nullptr, nullptr));
}

bool covers(const Certificate& certificate, const std::string& host) {
  return X509_check_ip_asc(certificate.get(), host.c_str(), 0) == 1 ||
         X509_check_host(certificate.get(), host.c_str(), host.size(), 0, nullptr) == 1;
}

// etcd goes by the last, if there are several.
std::string common_name_in(const Certificate& certificate) {
  const X509_NAME* subject = X509_get_subject_name(certificate.get());
  const Bio text(BIO_new(BIO_s_mem()));
  for (int at = -1; (at = X509_NAME_get_index_by_NID(subject, NID_commonName, at)) >= 0;) {
    BIO_reset(text.get());
    ASN1_STRING_print_ex(text.get(), X509_NAME_ENTRY_get_data(X509_NAME_get_entry(subject, at)),
                         ASN1_STRFLGS_UTF8_CONVERT);
  }
  return std::string(text_in(text));
}

std::vector<std::string> hosts_in(const Certificate& certificate) {
  const tls::Owned<GENERAL_NAMES, GENERAL_NAMES_free> names(static_cast<GENERAL_NAMES*>(
      X509_get_ext_d2i(certificate.get(), NID_subject_alt_name, nullptr, nullptr)));
  std::vector<std::string> hosts;
  for (int i = 0; i < sk_GENERAL_NAME_num(names.get()); ++i) {
    const Bio text(BIO_new(BIO_s_mem()));
    GENERAL_NAME_print(text.get(), sk_GENERAL_NAME_value(names.get(), i));
    const std::string_view name = text_in(text);
    if ((name.starts_with("DNS:") || name.starts_with("IP Address:")) && !name.contains('*')) {
      hosts.emplace_back(name.substr(name.find(':') + 1));
    }
  }
  return hosts;
}

Identity as_authority(Identity authority) {
  sign(authority, authority,
       {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
        {NID_key_usage, "critical,keyCertSign"}});
  return authority;
}

Identity issue(const Identity& authority, const std::string& name,
               const std::vector<std::string>& hosts) {
  // A member is also a client: of its peers, and of itself, since its gateway dials its own port.
  std::vector<std::pair<int, std::string>> extensions{
      {NID_basic_constraints, "critical,CA:FALSE"},
      {NID_key_usage, "critical,digitalSignature"},
      {NID_ext_key_usage, hosts.empty() ? "clientAuth" : "clientAuth,serverAuth"}};
  if (!hosts.empty()) {
    const auto append = [](std::string* to, const std::string& host) {
      *to += alternative_name(unbracketed(host));
    };
    extensions.emplace_back(NID_subject_alt_name, absl::StrJoin(hosts, ",", append));
  }
  Identity identity = draft(name);
  sign(identity, authority, std::move(extensions));
  return identity;
}

// As an ECPrivateKey of RFC 5915 on the curve P-256. OpenSSL works out the public half.
PrivateKey key_from(ByteSpan secret) {
  CHECK(secret.size() == 32);
  std::vector<uint8_t> der{0x30, 0x31, 0x02, 0x01, 0x01, 0x04, 0x20};
  der.insert(der.end(), secret.begin(), secret.end());
  der.insert(der.end(), {0xa0, 0x0a, 0x06, 0x08, 0x2a, 0x86, 0x48, 0xce, 0x3d, 0x03, 0x01, 0x07});
  const uint8_t* next = der.data();
  return PrivateKey(d2i_PrivateKey(EVP_PKEY_EC, nullptr, &next, std::ssize(der)));
}

}  // namespace

void create_authority(const std::filesystem::path& directory) {
  save(as_authority(draft("Millpond's etcd authority")), credentials_in(directory, kAuthority));
}

Credentials issue_certificate(const std::filesystem::path& directory, const std::string& name,
                              const std::vector<std::string>& hosts) {
  Credentials files = credentials_in(directory, name);
  save(issue(read_identity(credentials_in(directory, kAuthority)), name, hosts), files);
  return files;
}

ServerCertificate issue_from_secret(ByteSpan secret, const std::string& name,
                                    const std::vector<std::string>& hosts) {
  const Identity authority = as_authority(draft(name + " authority", key_from(secret)));
  ServerCertificate issued = as_pem(issue(authority, name, hosts));
  issued.authority = as_pem(authority).certificate;
  return issued;
}

ServerCertificate load_server_certificate(const std::filesystem::path& certificate,
                                          const std::filesystem::path& key) {
  ServerCertificate pem{.certificate = os::read_file(certificate),
                        .key = os::read_private_file(key)};
  const Identity identity = parse_identity(pem);
  if (!identity.certificate || !identity.key ||
      X509_check_private_key(identity.certificate.get(), identity.key.get()) != 1) {
    throw Error(Code::kInvalid, "{} and {} must be a certificate and its key, as PEM: {}",
                certificate.string(), key.string(), tls::last_error());
  }
  return pem;
}

bool is_valid_for(const std::filesystem::path& certificate, const std::string& host) {
  const Certificate parsed = from_pem(os::read_file(certificate));
  if (!parsed) throw Error(Code::kInvalid, "{} is not a certificate", certificate.string());
  return covers(parsed, host);
}

std::optional<std::string> flag_to_admit(const std::string& wanted,
                                         const std::vector<std::string>& others) {
  const Certificate own = from_pem(wanted);
  std::vector<Certificate> rivals;
  std::ranges::transform(others, std::back_inserter(rivals), from_pem);
  if (!own || std::ranges::any_of(rivals, std::logical_not())) return std::nullopt;
  const std::string name = common_name_in(own);
  if (!name.empty() && std::ranges::count(rivals, name, common_name_in) == 0) {
    return "--peer-cert-allowed-cn=" + name;
  }
  for (const std::string& host : hosts_in(own)) {
    if (std::ranges::none_of(rivals, [&](const auto& rival) { return covers(rival, host); })) {
      return "--peer-cert-allowed-hostname=" + host;
    }
  }
  return std::nullopt;
}

Credentials credentials_in(const std::filesystem::path& directory, const std::string& name) {
  return {.authority = directory / fmt::format("{}.crt", kAuthority),
          .certificate = directory / (name + ".crt"),
          .key = directory / (name + ".key")};
}

}  // namespace millpond::etcd
