#include "tools/config/secrets.h"

#include <chrono>

#include "manager/etcd/certificates.h"
#include "runtime/base/address.h"
#include "runtime/os/files.h"

namespace millpond::config {
namespace {

namespace fs = std::filesystem;

void issue(const etcd::Credentials& wanted, const std::vector<std::string>& hosts) {
  if (fs::exists(wanted.certificate)) return;
  etcd::issue_certificate(fs::path(wanted.authority).parent_path(),
                          fs::path(wanted.certificate).stem(), hosts);
}

std::vector<std::string> hosts_of(const etcd::MemberOptions& member) {
  const etcd::MemberAddress& self = member.self();
  std::vector hosts{host_of(self.client)};
  if (host_of(self.peer) != hosts.front()) hosts.push_back(host_of(self.peer));
  return hosts;
}

// One of the member's addresses that its certificate is not for.
std::optional<std::string> unlisted_host(const etcd::MemberOptions& member) {
  for (const std::string& host : hosts_of(member)) {
    if (!etcd::is_valid_for(member.credentials.certificate, host)) return host;
  }
  return std::nullopt;
}

}  // namespace

void create_root_secrets(const Config& config) {
  if (!fs::exists(config.key_file)) tls::Key::generate().save(config.key_file);
  const fs::path authority = config.etcd.credentials.authority;
  if (fs::exists(authority)) return;
  os::create_directories(authority.parent_path());
  fs::permissions(authority.parent_path(), fs::perms::owner_all);
  etcd::create_authority(authority.parent_path());
}

void issue_missing_certificates(const Config& config) {
  issue(config.etcd.credentials, {});
  for (const etcd::MemberOptions& member : config.etcd_members) {
    renew_certificate(member);
  }
}

bool renew_certificate(const etcd::MemberOptions& member) {
  const etcd::Credentials& files = member.credentials;
  if (fs::exists(files.certificate) && !unlisted_host(member)) return false;
  if (!fs::exists(fs::path(files.authority).replace_extension(".key"))) require_usable(member);
  fs::remove(files.certificate);
  fs::remove(files.key);
  issue(files, hosts_of(member));
  return true;
}

void require_usable(const etcd::MemberOptions& member) {
  os::read_private_file(member.credentials.key);
  if (const auto host = unlisted_host(member)) {
    throw Error(Code::kInvalid,
                "{0} is not for {1}, the address of {2}. On the machine where `millpond init` ran, "
                "`millpond invite {2}` issues one that is",
                member.credentials.certificate, *host, member.name);
  }
}

fs::path founded_mark(const etcd::Credentials& holder) {
  return fs::path(holder.certificate).replace_extension(".founded");
}

std::string issue_credential(const Config& config, const std::string& host, uint64_t serial) {
  return tls::Credential::issue(tls::Key::load_all(config.key_file), {host, serial}).text();
}

std::string random_word() { return tls::Key::generate().hex().substr(0, 12); }

}  // namespace millpond::config
