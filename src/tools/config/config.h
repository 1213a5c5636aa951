// millpond.toml, read and checked. docs/configuration.md describes the file.
#pragma once

#include <filesystem>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "host/role/host.h"
#include "manager/etcd/member.h"
#include "manager/role/manager.h"
#include "node/role/node.h"
#include "runtime/tls/handshake.h"
#include "tools/bucket/options.h"
#include "tools/config/api.h"
#include "tools/config/master_key.h"

namespace millpond::config {

inline constexpr int kMinCopies = 2;
inline constexpr int kMaxCopies = 3;
inline constexpr size_t kMaxSocketPath = 107;
inline constexpr const char* kUsualData = "/var/lib/millpond";
inline constexpr const char* kUsualSocket = "/run/millpond/nbd.sock";

inline constexpr const char* kNoPlainNames =
    "opening by name has been removed. Turn it off, and give each client the name that `millpond "
    "disk attach` prints: see the changelog's upgrade steps for 0.9.0";

struct Manager {
  std::string name;
  manager::Options options;
  std::string page_address;  // empty for none
  Api api;
};

// Every path is absolute, and every list is in the order of the file.
struct Config {
  std::filesystem::path file;
  std::string text;     // of the file, and the tables of learnt_members.h
  std::string machine;  // the one that the file is for
  std::string key_file;
  MasterKeyFiles master_key;
  tls::Encryption encryption = tls::Encryption::kBetweenMachines;
  bool commit_memory = false;
  std::vector<std::string> manager_addresses;
  etcd::Options etcd;
  std::optional<bucket::Options> backup;

  std::vector<etcd::MemberOptions> etcd_members;
  std::vector<Manager> managers;
  std::vector<node::Options> nodes;
  std::vector<host::Options> hosts;
  std::map<std::string, std::string> credential_files;  // of the hosts that have one
  // By role and name. Empty for none.
  std::map<std::pair<std::string, std::string>, std::string> metrics_addresses;
};

// `flag` if it is not empty, else $MILLPOND_CONFIG, else /etc/millpond/millpond.toml.
std::filesystem::path locate(const std::string& flag);

// Which of the paths in the file are looked at, to see what they are. The others are taken for
// directories. A file system that hangs should hold up only those who use it.
struct Examined {
  bool drives = true;
  bool caches = true;
  std::set<std::string> named_drives{};  // even without `drives`
  bool cluster = true;                   // otherwise the file may have nothing but [backup]
};

// Throws kNotFound, kDenied, or kInvalid with the line of the mistake.
Config load(const std::filesystem::path& file, Examined examined = {});
// As if `file` held `text`.
Config parse(std::string_view text, const std::filesystem::path& file, Examined examined = {});

// The one of `listed` that has `name`. An empty name stands for the only one, or else the one that
// is named as the machine is. Throws kNotFound.
template <class Options>
const Options& find_own(const Config& config, const std::vector<Options>& listed,
                        std::string_view role, const std::string& name) {
  if (name.empty() && listed.size() == 1) return listed.front();
  const std::string& wanted = name.empty() ? config.machine : name;
  std::string names;
  for (const Options& each : listed) {
    if (each.name == wanted) return each;
    names += (names.empty() ? ": give --name, one of " : ", ") + each.name;
  }
  throw Error(Code::kNotFound, "{} has no [{}.{}]{}", config.file.string(), role, wanted, names);
}

// The credential of `host`, if it has one. Otherwise the cluster's key, or on a machine that lacks
// that, the credential of its host.
tls::Keyring load_keyring(const Config& config, const std::string& host = {});
// With that, to make an rpc::Network with.
tls::Handshake handshake(const Config& config, const std::string& host = {});

// This machine's host name, without its DNS domain.
std::string machine_name();

// Throws kNotFound for a path under /dev where there is nothing, and a file would be made in
// memory.
void require_no_missing_device(const std::filesystem::path& path);

}  // namespace millpond::config
