// How to reach etcd.
#pragma once

#include <string>
#include <vector>

namespace millpond::etcd {

// Paths of PEM files.
struct Credentials {
  std::string authority;  // the certificate that signed those of all members and clients
  std::string certificate;
  std::string key;
};

struct Options {
  std::vector<std::string> endpoints;  // "HOST:PORT" of each member's client address
  Credentials credentials;
  std::string prefix = "millpond/";  // of every key
};

}  // namespace millpond::etcd
