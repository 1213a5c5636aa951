#include "tools/setup/setup.h"

#include <map>
#include <nlohmann/json.hpp>

#include "protocol/meta/catalog.h"
#include "runtime/base/address.h"
#include "runtime/os/files.h"
#include "tools/config/secrets.h"
#include "tools/config/serials.h"
#include "tools/setup/cluster_key.h"
#include "tools/setup/ownership.h"

namespace millpond::setup {
namespace {

namespace fs = std::filesystem;

// Only one without the cluster's key needs the later of these.
constexpr int kFirstInvitationVersion = 1;
constexpr int kInvitationVersion = 2;
constexpr const char* kClusterKey = "cluster_key";
constexpr const char* kCredential = "credential";
constexpr const char* kCredentialFile = "host.credential";
constexpr const char* kAuthorityKey = "authority_key";
constexpr const char* kFounded = "founded";
constexpr size_t kEnoughMembers = 3;

struct Founder {
  std::string name;
  Place place;
};

Founder parse_founder(const std::string& text) {
  const size_t equals = text.find('=');
  if (equals == std::string::npos) {
    throw Error(Code::kInvalid, "'{}' is not NAME=ADDRESS, such as a=10.0.0.1", text);
  }
  const std::string name = text.substr(0, equals);
  meta::check_name(name);
  return {name, Place::parse(text.substr(equals + 1))};
}

std::vector<Founder> parse_founders(const std::vector<std::string>& texts) {
  if (texts.size() % 2 == 0) {
    throw Error(Code::kInvalid,
                "list 1, 3 or 5 machines here, since etcd needs a majority of them. "
                "Any others then join with `millpond join`");
  }
  std::vector<Founder> founders;
  for (const std::string& text : texts) {
    Founder founder = parse_founder(text);
    if (std::ranges::count(founders, founder.name, &Founder::name) != 0) {
      throw Error(Code::kInvalid, "two machines are named {}", founder.name);
    }
    founders.push_back(std::move(founder));
  }
  return founders;
}

bool has_member(const config::Config& config, const std::string& name) {
  return std::ranges::count(config.etcd_members, name, &etcd::MemberOptions::name) != 0;
}

// Where the secrets of the machine `name` are kept, by their names in an invitation.
std::map<std::string, fs::path> secrets_of(const config::Config& config, const std::string& name,
                                           bool has_master_key) {
  std::map<std::string, fs::path> files{{kClusterKey, config.key_file}};
  const auto add = [&](const std::string& role, const etcd::Credentials& credentials) {
    files["authority"] = credentials.authority;
    files[role + "_certificate"] = credentials.certificate;
    files[role + "_key"] = credentials.key;
  };
  if (std::ranges::count(config.managers, name, &config::Manager::name) != 0) {
    add("client", config.etcd.credentials);
    if (has_master_key || config.master_key.fallback.empty()) {
      files["master_key"] = config.master_key.file;
    }
  }
  for (const etcd::MemberOptions& member : config.etcd_members) {
    if (member.name == name) add("member", member.credentials);
  }
  return files;
}

// As above, of those that it gets only if the machine that invites it has them. With the first it
// can invite members in turn, once that machine is lost.
std::map<std::string, fs::path> extras_of(const config::Config& config, const std::string& name) {
  std::map<std::string, fs::path> files;
  if (has_member(config, name)) {
    files[kAuthorityKey] = fs::path(config.etcd.credentials.authority).replace_extension(".key");
  }
  if (std::ranges::count(config.managers, name, &config::Manager::name) != 0) {
    files[kFounded] = config::founded_mark(config.etcd.credentials);
  }
  return files;
}

void give_to_folder_owner(const config::Config& config) {
  const fs::path certificates = fs::path(config.etcd.credentials.authority).parent_path();
  for (const fs::path& tree :
       {config.file, fs::path(config.key_file), certificates, config.master_key.file}) {
    give_tree_to_owner_of(config.file.parent_path(), tree);
  }
}

struct Invitation {
  int millpond_invitation = kFirstInvitationVersion;
  std::string name;
  std::string configuration;
  std::map<std::string, std::string> secrets;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Invitation, millpond_invitation, name, configuration, secrets)

Error not_an_invitation() {
  return {Code::kInvalid,
          "that is not an invitation, or not all of one: `millpond invite NAME` prints one, on the "
          "machine where `millpond init` ran"};
}

Invitation parse_invitation(const std::string& text) {
  try {
    const nlohmann::json json = nlohmann::json::parse(text);
    if (json.at("millpond_invitation").get<int>() > kInvitationVersion) {
      throw Error(Code::kInvalid,
                  "the invitation is from a later version of millpond: upgrade this machine");
    }
    return json.get<Invitation>();
  } catch (const nlohmann::json::exception&) {
    throw not_an_invitation();
  }
}

Place own_place(const config::Config& shared, const std::string& name, const std::string& address) {
  if (!address.empty()) return Place::parse(address);
  const auto manager = std::ranges::find(shared.managers, name, &config::Manager::name);
  return manager != shared.managers.end() ? Place::parse(manager->options.address)
                                          : Place::facing(shared.manager_addresses.front());
}

std::vector<Place> managers_of(const config::Config& config) {
  std::vector<Place> places;
  places.reserve(config.manager_addresses.size());
  for (const std::string& address : config.manager_addresses) {
    places.push_back({.host = bracketed(host_of(address))});
  }
  return places;
}

void write_secret(const fs::path& path, const std::string& contents) {
  if (fs::exists(path)) {
    if (os::read_file(path) == contents) return;
    throw Error(Code::kExists, "{} belongs to another cluster: move it away first", path.string());
  }
  os::create_private_directories(path.parent_path());
  os::write_private_file(path, contents);
}

Error already_set_up(const fs::path& file) {
  return {Code::kExists,
          "this machine is already set up, in {}: edit that, or name another file with --config",
          file.string()};
}

bool runs_more_than_a_host(const config::Config& config, const std::string& name) {
  return std::ranges::count(config.managers, name, &config::Manager::name) != 0 ||
         has_member(config, name) || (name == config.machine && !config.nodes.empty());
}

void require_only_host(const config::Config& config, const std::string& name) {
  if (runs_more_than_a_host(config, name)) {
    throw Error(
        Code::kInvalid,
        "{} runs more than a host, so it needs the cluster's key: invite it without --host-only",
        name);
  }
}

const std::string& credential_in(const Invitation& invitation) {
  const auto found = invitation.secrets.find(kCredential);
  if (found == invitation.secrets.end() ||
      tls::Credential::parse(found->second).holder.host != invitation.name) {
    throw not_an_invitation();
  }
  return found->second;
}

// Adds to `shared` the tables that the invitation gives, and returns the machine's name.
std::string give_member(config::Draft& shared, const config::Config& config,
                        const std::string& machine, bool host_only) {
  if (!machine.contains('=')) {
    meta::check_name(machine);
    if (host_only || config.etcd_members.size() >= kEnoughMembers || has_member(config, machine)) {
      return machine;
    }
    throw Error(Code::kInvalid,
                "fewer than three machines have a member of etcd, a manager and the master key, so "
                "{0} gets them, and they need its address: `millpond invite {0}=ADDRESS`. If you "
                "have invited enough machines in that way, start them first, and invite {0} on "
                "one of them",
                machine);
  }
  const auto [name, place] = parse_founder(machine);
  if (!has_member(config, name)) config::add_member(shared, place.member(name));
  const config::Config grown = shared.parse();
  const std::string listed =
      config::find_own(grown, grown.etcd_members, "etcd", name).self().client;
  if (host_of(listed) != host_of(place.address(Port::kEtcd))) {
    throw Error(Code::kInvalid, "{} has its member of etcd at {}: correct {} first", name, listed,
                config.file.string());
  }
  return name;
}

// The file of a machine that has joined already, with the members that it lacks. Nothing unless its
// own is among them.
std::optional<config::Draft> with_own_member(const config::Config& invited) {
  config::Draft draft(invited.file, os::read_file(invited.file));
  const std::string& name = invited.machine;
  if (draft.parse().machine != name || draft.has("etcd", name) || !has_member(invited, name)) {
    return std::nullopt;
  }
  for (const etcd::MemberOptions& member : invited.etcd_members) {
    const auto manager = std::ranges::find(invited.managers, member.name, &config::Manager::name);
    config::add_member(
        draft, {member.self(), manager == invited.managers.end() ? "" : manager->options.address});
    if (member.name == name) draft.set("etcd", name, {"dir", member.directory});
  }
  return draft;
}

uint64_t serial_for(const config::Config& own, const std::string& host) {
  if (const std::optional<uint64_t> serial = config::ask_for_serial(own)) return *serial;
  if (fs::exists(config::founded_mark(own.etcd.credentials))) {
    fmt::print(
        stderr,
        "No manager serves. If host {} is refused as revoked, invite it again once one does.\n",
        host);
  }
  return config::guess_serial(own);
}

}  // namespace

config::Config init(const fs::path& file, const std::vector<std::string>& machines, int copies,
                    const Machine& machine) {
  if (fs::exists(file)) throw already_set_up(file);
  const std::vector<Founder> founders = parse_founders(machines);
  const auto self =
      std::ranges::find_if(founders, [](const Founder& f) { return f.place.is_this_machine(); });
  if (self == founders.end())
    throw Error(Code::kInvalid, "none of these addresses is this machine's");

  config::Draft draft(
      file, "# A machine of a Millpond cluster. Paths are relative to this file's folder.");
  draft.add("cluster", "",
            {{"copies", copies, "fixed when the cluster first starts"},
             {"encrypt", true, "connections between machines"},
             {"key_file", "cluster.key"},
             {"master_key_file", config::kMasterKeyFile, "only on managers' machines"},
             {"etcd_token", config::random_word()}});
  for (const auto& [name, place] : founders) config::add_member(draft, place.member(name));
  describe_machine(draft, self->name, self->place, machine);
  if (machine.runs_host) draft.set("host", self->name, {"credential_file", kCredentialFile});

  // The file comes last, so that an attempt which fails can be made again.
  config::Config config = draft.parse();
  require_outward(self->place, managers_of(config));
  os::create_directories(config.file.parent_path());
  config::create_root_secrets(config);
  config::create_master_key(config.master_key);
  config::issue_missing_certificates(config);
  for (const auto& [host, path] : config.credential_files)
    replace_secret(path, config::issue_credential(config, host, config::clock_serial()));
  draft.save();
  give_to_folder_owner(config);
  return config;
}

std::string invite(const config::Config& own, const std::string& machine, bool host_only) {
  config::Draft shared(own.file, own.text);
  shared.remove_all("node");
  shared.remove_all("host");
  const std::string name = give_member(shared, own, machine, host_only);
  const config::Config config = shared.parse();
  Invitation invitation{.name = name, .configuration = shared.text()};
  invitation.secrets[kCredential] = config::issue_credential(config, name, serial_for(own, name));
  if (host_only) {
    require_only_host(config, name);
    invitation.millpond_invitation = kInvitationVersion;
    return nlohmann::json(invitation).dump(2);
  }
  for (const etcd::MemberOptions& member : config.etcd_members) {
    if (member.name == name && config::renew_certificate(member)) give_to_folder_owner(config);
  }
  for (const auto& [key, path] : secrets_of(config, name, fs::exists(config.master_key.file))) {
    invitation.secrets[key] =
        key.ends_with("_key") ? os::read_private_file(path) : os::read_file(path);
  }
  for (const auto& [key, path] : extras_of(config, name)) {
    if (fs::exists(path)) invitation.secrets[key] = os::read_file(path);
  }
  return nlohmann::json(invitation).dump(2);
}

config::Config join(const fs::path& file, const std::string& invitation_text,
                    const std::string& address, Machine machine) {
  const Invitation invitation = parse_invitation(invitation_text);
  const bool has_credential = invitation.secrets.contains(kCredential);
  const bool host_only = has_credential && !invitation.secrets.contains(kClusterKey);
  if (host_only && (!machine.runs_host || !machine.drives.empty() || !machine.pool.empty() ||
                    !machine.log.empty())) {
    throw Error(Code::kInvalid,
                "this invitation is for a machine that runs a host, and stores no data");
  }
  if (host_only) machine.runs_node = false;
  const std::string& name = invitation.name;
  config::Draft draft(file, invitation.configuration);
  const Place place = own_place(draft.parse(), name, address);
  if (!place.is_this_machine()) {
    throw Error(Code::kInvalid, "{} is at {}, which is not an address of this machine", name,
                place.host);
  }
  describe_machine(draft, name, place, machine);
  bool takes_credential = has_credential && machine.runs_host;
  if (takes_credential) draft.set("host", name, {"credential_file", kCredentialFile});
  if (fs::exists(file) && os::read_file(file) != draft.text()) {
    std::optional<config::Draft> enlarged = with_own_member(draft.parse());
    if (!enlarged) throw already_set_up(file);
    draft = std::move(*enlarged);
    takes_credential = false;
  }

  config::Config config = draft.parse();
  require_outward(place, managers_of(config));
  std::map<std::string, fs::path> secrets =
      secrets_of(config, name, invitation.secrets.contains("master_key"));
  if (takes_credential && !runs_more_than_a_host(config, name)) secrets.erase(kClusterKey);
  for (const auto& [key, path] : secrets) {
    if (!invitation.secrets.contains(key)) throw not_an_invitation();
  }
  for (const auto& extra : extras_of(config, name)) {
    if (invitation.secrets.contains(extra.first)) secrets.insert(extra);
  }
  const std::string credential = takes_credential ? credential_in(invitation) : "";
  os::create_directories(config.file.parent_path());
  for (const auto& [key, path] : secrets) write_secret(path, invitation.secrets.at(key));
  if (takes_credential) replace_secret(config.credential_files.at(name), credential);
  draft.save();
  give_to_folder_owner(config);
  return config;
}

void take_keys(const config::Config& config, const std::string& invitation_text) {
  const Invitation invitation = parse_invitation(invitation_text);
  const std::string& name = invitation.name;
  if (name != config.machine)
    throw Error(Code::kInvalid, "the invitation is for {}, and this is {}", name, config.machine);
  const std::vector<std::string> managers =
      config::Draft(config.file, invitation.configuration).parse().manager_addresses;
  if (std::ranges::find_first_of(managers, config.manager_addresses) == managers.end()) {
    throw Error(Code::kInvalid, "the invitation is to another cluster: it names other managers");
  }
  config::Draft draft(config.file, config.text);
  const bool has_credential = config.credential_files.contains(name);
  const bool keeps_key =
      invitation.secrets.contains(kClusterKey) && (!has_credential || fs::exists(config.key_file));
  if (keeps_key) {
    replace_cluster_keys(config, invitation.secrets.at(kClusterKey));
    if (!has_credential) return;
  } else {
    require_only_host(config, name);
    config::find_own(config, config.hosts, "host", name);
    if (!has_credential) draft.set("host", name, {"credential_file", kCredentialFile});
  }
  replace_secret(draft.parse().credential_files.at(name), credential_in(invitation));
  if (!has_credential) {
    draft.save();
    give_tree_to_owner_of(config.file.parent_path(), config.file);
  }
  if (!keeps_key) fs::remove(config.key_file);
}

}  // namespace millpond::setup
