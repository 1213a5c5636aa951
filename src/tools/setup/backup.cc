#include "tools/setup/backup.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/str_join.h>
#include <absl/time/clock.h>
#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <array>
#include <fstream>

#include "manager/etcd/comparison.h"
#include "manager/etcd/membership.h"
#include "manager/etcd/shelf.h"
#include "manager/etcd/wal.h"
#include "runtime/base/checksum.h"
#include "runtime/os/descriptor.h"
#include "runtime/os/files.h"
#include "runtime/os/os.h"
#include "runtime/process/spawn.h"
#include "tools/config/lasting.h"
#include "tools/config/secrets.h"
#include "tools/setup/ownership.h"

namespace millpond::setup {
namespace {

namespace fs = std::filesystem;

// etcdctl refuses a flag that one of its variables sets too, and ETCDCTL_API selects other
// commands.
void forget_etcdctl_variables() {
  std::vector<std::string> names;
  for (char** each = environ; *each != nullptr; ++each) {
    const std::string_view entry = *each;
    if (entry.starts_with("ETCDCTL_")) names.emplace_back(entry.substr(0, entry.find('=')));
  }
  for (const std::string& name : names) unsetenv(name.c_str());
}

// etcdctl logs its steps before it says what went wrong.
void etcdctl(process::Command arguments, const char* program = "etcdctl") {
  forget_etcdctl_variables();
  arguments.insert(arguments.begin(), program);
  try {
    process::output_of(arguments);
  } catch (const Error& error) {
    const std::string_view text = error.what();
    throw Error(error.code(), "{}", text.substr(text.rfind('\n') + 1));
  }
}

// A backup ends with a hash of all that comes before.
uint32_t fingerprint(const fs::path& file) {
  std::array<char, 32> hash{};
  std::ifstream stream(file, std::ios::binary);
  if (!stream.seekg(-std::ssize(hash), std::ios::end).read(hash.data(), hash.size())) {
    throw Error(Code::kInvalid, "cannot read a backup from {}", file.string());
  }
  return checksum(bytes_of(hash));
}

Task<> require_stopped(Env& env, etcd::MemberAddress self) {
  if (co_await attempt(env.connect(self.peer))) {
    throw Error(Code::kBusy, "{} is running: first stop every member of etcd", self.name);
  }
}

// What they go on to commit would be missing, were the restore to win later.
Task<> lapse_beside_a_quorum(Env& env, etcd::MemberOptions member, etcd::Restored restored) {
  for (const etcd::MemberAddress& other : member.members) {
    etcd::Membership membership(env, other.client, member.credentials);
    if (!co_await attempt(membership.list())) continue;
    spdlog::warn(
        "{} still has a quorum, so no member will take this backup. To restore it, stop every "
        "member and run this again",
        other.name);
    co_return restored.lapse();
  }
}

// A transfer is given long, so first see that the member answers `question`.
Result<> save_from(const std::string& endpoint, const etcd::Credentials& credentials,
                   const std::string& question, const fs::path& file) {
  const auto ask = [&](process::Command arguments) {
    arguments.insert(arguments.end(),
                     {"--endpoints=https://" + endpoint, "--cacert=" + credentials.authority,
                      "--cert=" + credentials.certificate, "--key=" + credentials.key});
    etcdctl(std::move(arguments));
  };
  try {
    ask({"endpoint", question, "--command-timeout=2s"});
    ask({"snapshot", "save", fs::absolute(file), "--command-timeout=10m"});
  } catch (const Error& error) {
    if (error.code() == Code::kNotFound) throw;
    return std::unexpected(error);
  }
  return {};
}

// Leaves out a member that most others contradict.
Task<> keep_sound_members(Env& env, etcd::Options& etcd) {
  etcd::Comparison comparison(env, etcd);
  const Result<etcd::Comparison::Finding> finding = co_await attempt(comparison.run());
  if (!finding || finding->dispute.empty()) co_return;
  if (finding->majority.empty()) throw Error(Code::kDamaged, "{}", finding->impasse());
  spdlog::warn("{}", finding->dispute);
  std::vector<std::string> sound;
  for (const auto& member : finding->majority) sound.push_back(etcd.endpoints[member.place]);
  etcd.endpoints = std::move(sound);
}

// Runs etcd as a cluster of one on the data in `folder`. It listens only on sockets in there, and
// has no certificate with which to reach the other members.
void save_alone(const fs::path& folder, const fs::path& file) {
  struct Saved : std::exception {};
  const std::string clients = "unix://localhost:1";
  const auto ask = [&](process::Command arguments) {
    arguments.insert(arguments.begin(), {"-C", folder, "etcdctl", "--endpoints=" + clients});
    etcdctl(std::move(arguments), "env");
  };
  const absl::Time deadline = absl::Now() + absl::Minutes(5);
  const auto save_once_elected = [&](std::string_view /*output*/) {
    try {
      ask({"endpoint", "health", "--command-timeout=1s"});
    } catch (const Error&) {
      if (absl::Now() < deadline) return;
      throw;
    }
    ask({"snapshot", "save", fs::absolute(file), "--command-timeout=10m"});
    throw Saved();
  };
  try {
    process::run(
        {"env", "-C", folder, "etcd", "--data-dir=.", "--force-new-cluster",
         "--listen-client-urls=" + clients, "--advertise-client-urls=" + clients,
         "--listen-peer-urls=unix://localhost:2", "--enable-grpc-gateway=false",
         fmt::format("--quota-backend-bytes={}", 8 * kGiB), "--logger=zap", "--log-level=error"},
        save_once_elected);
  } catch (const Saved&) {
    return;
  }
  throw Error(Code::kIo, "etcd stopped before it gave a backup");
}

// The note lies with the member's certificate, since its data is replaced whenever it rejoins.
void note_release(const etcd::MemberOptions& member, etcd::Version version) {
  const fs::path note = fs::path(member.credentials.certificate).replace_extension(".release");
  if (fs::exists(note)) {
    const etcd::Version last = etcd::supported_version(os::read_file(note));
    if (last == version) return;
    etcd::require_safe_step(last, version);
  }
  try {
    fs::remove(note);
    os::write_private_file(
        note, fmt::format("etcd Version: {}.{}.{}\n", version.major, version.minor, version.patch));
  } catch (const std::exception& error) {
    spdlog::warn("the release of etcd cannot be noted: {}", error.what());
  }
}

}  // namespace

fs::path note_of_mounts(const etcd::MemberOptions& member) {
  return fs::path(member.credentials.certificate).replace_extension(".mounts");
}

etcd::Version installed_etcd() {
  return etcd::supported_version(process::output_of({"etcd", "--version"}));
}

void check_etcd(const etcd::MemberOptions& member) {
  const etcd::Version version = installed_etcd();
  note_release(member, version);
  if (!etcd::is_tested(version)) {
    spdlog::warn("etcd {}.{} should work, but Millpond is tested only with 3.4 and 3.5",
                 version.major, version.minor);
  }
  try {
    etcdctl({"version"}, etcd::restorer_for(version));
  } catch (const Error& error) {
    spdlog::warn("a backup could not be restored here: install {} ({})",
                 etcd::restorer_for(version), error.what());
  }
}

void back_up(etcd::Options etcd, const fs::path& file) {
  if (fs::exists(etcd.credentials.key)) {
    os::read_private_file(etcd.credentials.key);
    os::run([&](Env& env) { return keep_sound_members(env, etcd); });
  }
  // A member gives its status and a backup from its own state, however far behind that is. Its
  // health is a linearizable read.
  for (const std::string& endpoint : etcd.endpoints) {
    if (save_from(endpoint, etcd.credentials, "health", file)) return;
  }
  std::vector<std::string> failures;
  for (const std::string& endpoint : etcd.endpoints) {
    const Result<> saved = save_from(endpoint, etcd.credentials, "status", file);
    if (saved) return spdlog::warn("{} has no quorum, so its backup may be out of date", endpoint);
    failures.push_back(fmt::format("\n  {}: {}", endpoint, saved.error().what()));
  }
  throw Error(Code::kUnavailable,
              "no member of etcd gave a backup. Run this on a manager's machine. If they wait for "
              "a quorum that is lost, see `millpond metadata recover`.{}",
              absl::StrJoin(failures, ""));
}

void back_up_stopped(const etcd::MemberOptions& member, const fs::path& file) {
  installed_etcd();
  etcdctl({"version"});
  os::run([&](Env& env) { return require_stopped(env, member.self()); });
  const fs::path directory = member.directory;
  config::require_mounted(directory / "member", note_of_mounts(member));
  if (!etcd::Shelf(directory).has_own_log()) {
    throw Error(Code::kNotFound, "{} has no data, or was still catching up: name another member",
                member.name);
  }
  const fs::path copy = directory / ("saving-" + config::random_word());
  const absl::Cleanup tidy = [&] {
    std::error_code ignored;
    fs::remove_all(copy, ignored);
  };
  os::create_private_directories(copy);
  fs::copy(directory / "member", copy / "member", fs::copy_options::recursive);
  const etcd::Position last = etcd::read_log(copy / "member/wal").last;
  etcd::commit_whole_log(copy / "member/wal");
  save_alone(copy, file);
  spdlog::warn(
      "the log of {} ends in term {}, at entry {}. If another member has data, the backup to "
      "restore is the one with the higher term, or else the higher entry",
      member.name, last.term, last.index);
}

fs::path restore(const etcd::MemberOptions& member, const fs::path& file, std::string id) {
  const char* const restorer = etcd::restorer_for(installed_etcd());
  const etcd::MemberAddress& self = member.self();
  os::run([&](Env& env) { return require_stopped(env, self); });
  const bool is_by_operator = id.empty();
  if (is_by_operator) id = etcd::restore_id(fingerprint(file), config::random_word());
  const fs::path directory = member.directory;
  config::require_mounted(directory / "member", note_of_mounts(member));
  os::create_private_directories(directory);
  const fs::path unfinished = directory / ("restoring-" + config::random_word());
  const absl::Cleanup tidy = [&] {
    std::error_code ignored;
    fs::remove_all(unfinished, ignored);
  };
  etcdctl(
      {"snapshot", "restore", fs::absolute(file), "--name=" + self.name,
       "--data-dir=" + unfinished.string(), "--initial-advertise-peer-urls=https://" + self.peer,
       "--initial-cluster=" + etcd::initial_cluster(member.members),
       fmt::format("--initial-cluster-token={}-{}", member.token, id)},
      restorer);
  if (member.members.size() > 1) {
    const etcd::Restored restored(unfinished / "member");
    restored.keep(file, id);
    if (is_by_operator) {
      os::run([&](Env& env) { return lapse_beside_a_quorum(env, member, restored); });
    }
  }
  // The member runs as whoever can read its key.
  give_tree_to_owner_of(member.credentials.key, directory);
  const os::Descriptor folder(open(directory.c_str(), O_RDONLY | O_CLOEXEC));
  os::must(syncfs(folder.get()), "sync", directory.string());

  fs::path former;
  if (etcd::are_of_one_backup(etcd::Shelf(directory).restored().id(), id)) {
    fs::rename(directory / "member", unfinished / "replaced");
  } else if (fs::exists(directory / "member")) {
    former = directory / ("before-restore-" + config::random_word());
    fs::rename(directory / "member", former);
  }
  fs::rename(unfinished / "member", directory / "member");
  os::sync_parent(directory / "member");
  return former;
}

}  // namespace millpond::setup
