#include "tools/config/secrets.h"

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
    const etcd::MemberAddress& self = member.self();
    std::vector hosts{host_of(self.client)};
    if (host_of(self.peer) != hosts.front()) hosts.push_back(host_of(self.peer));
    issue(member.credentials, hosts);
  }
}

std::string random_word() { return tls::Key::generate().hex().substr(0, 12); }

}  // namespace millpond::config
