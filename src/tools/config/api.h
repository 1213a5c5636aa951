// A manager's settings for the HTTP API, and the certificate that it shows.
#pragma once

#include <string>

#include "manager/etcd/certificates.h"

namespace millpond::config {

class Section;

struct Api {
  std::string address;     // empty for none
  bool is_chosen = false;  // else another manager of this machine may have taken it
  std::string url;
  std::string certificate_file;  // both empty unless the operator has given a certificate
  std::string key_file;
  int calls_per_second = 2000;  // of each tenant
};

Api read_api(const Section& manager);

// The operator's, or else a new one from an authority whose key is derived from the key to etcd.
// Every manager has that, however old the cluster is, and no other machine does.
etcd::ServerCertificate api_certificate(const Api& api, const etcd::Options& etcd);

}  // namespace millpond::config
