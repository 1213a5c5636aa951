// One secret in HashiCorp Vault's key-value engine, version 2. The calls block for a few seconds at
// most, and may be made on any thread. They throw kUnavailable, kDenied or kInvalid.
#pragma once

#include <map>
#include <string>

namespace millpond::config {

class Section;

class Vault {
 public:
  using Fields = std::map<std::string, std::string>;
  struct Version {
    int number = 0;  // zero if the secret has never been written
    Fields fields{};
  };

  // From [vault]. It contacts nothing.
  explicit Vault(const Section& section);

  // "secret/millpond in Vault at https://vault:8200".
  std::string name() const;

  Version read() const;
  // Fails unless `latest` is the number of the latest version.
  void write(const Fields& fields, int latest) const;
  void destroy_versions_before(int number) const;

 private:
  // With a body it is a POST.
  std::string request(const char* operation, const std::string& body = {}) const;

  std::string address_;
  std::string mount_;
  std::string path_;
  std::string token_file_;
  std::string ca_file_;
};

}  // namespace millpond::config
