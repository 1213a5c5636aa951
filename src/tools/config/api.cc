#include "tools/config/api.h"

#include <set>

#include "protocol/keys/secret.h"
#include "runtime/base/address.h"
#include "runtime/os/files.h"
#include "tools/config/config.h"
#include "tools/config/section.h"

namespace millpond::config {

Api read_api(const Section& manager) {
  constexpr int kApiPort = 7414;
  Api api;
  if (manager.is_off("api_address")) return api;
  const std::string own = bracketed(host_of(manager.address("address")));
  api.is_chosen = manager.has("api_address");
  api.address = api.is_chosen ? manager.address("api_address", Wildcard::kAllowed)
                              : fmt::format("{}:{}", own, kApiPort);
  const bool is_wildcard = host_of(api.address) == "0.0.0.0" || host_of(api.address) == "::";
  api.url =
      "https://" + (is_wildcard ? own + api.address.substr(api.address.rfind(':')) : api.address);
  if (manager.has("api_cert_file") || manager.has("api_key_file")) {
    api.certificate_file = manager.path("api_cert_file");
    api.key_file = manager.path("api_key_file");
  }
  api.calls_per_second =
      static_cast<int>(manager.integer("api_rate", api.calls_per_second, 1, 1'000'000));
  return api;
}

etcd::ServerCertificate api_certificate(const Api& api, const etcd::Options& etcd) {
  if (!api.key_file.empty()) {
    return etcd::load_server_certificate(api.certificate_file, api.key_file);
  }
  std::set<std::string> hosts{"localhost", "127.0.0.1", machine_name()};
  if (!api.url.empty()) hosts.insert(host_of(api.url.substr(api.url.rfind('/') + 1)));
  const std::string key = os::read_file(etcd.credentials.key);
  return etcd::issue_from_secret(keys::derive(bytes_in(key), "api authority"), "Millpond's API",
                                 {hosts.begin(), hosts.end()});
}

}  // namespace millpond::config
