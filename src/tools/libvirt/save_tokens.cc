#include "tools/libvirt/save_tokens.h"

#include <unistd.h>

#include <array>
#include <thread>

#include "protocol/meta/stopped_vms.h"
#include "runtime/base/error.h"
#include "runtime/os/files.h"

namespace millpond::libvirt {
namespace {

// By SaveToken::Kind. One takes the place only of an earlier one.
constexpr std::array kExtensions{".requested", ".saved", ".restamped"};

std::string stem_of(const Stamp& stamp) {
  const pb::Process& vm = stamp.process;
  return fmt::format("{}/{:016x}-{}-{}", kSaveTokensDirectory, std::hash<std::string>{}(vm.boot()),
                     vm.pid(), vm.started());
}

std::filesystem::path kept_stamps_directory(const std::string& uuid) {
  return std::filesystem::path(kSaveTokensDirectory) / "saves" / uuid;
}

// Oldest first.
std::set<std::filesystem::path> kept_stamps(const std::string& uuid) {
  std::error_code absent;
  const std::filesystem::directory_iterator files(kept_stamps_directory(uuid), absent);
  return {begin(files), end(files)};
}

// Nothing if it has just been removed, or is damaged and so vouches for nothing.
std::optional<Domain> read_save_token(const std::filesystem::path& file) try {
  Domain domain = parse_domain(os::read_file(file));
  return domain.stamp ? std::optional(std::move(domain)) : std::nullopt;
} catch (const Error&) {
  return std::nullopt;
}

}  // namespace

std::vector<SaveToken> SaveToken::list(Kind kind) {
  std::vector<SaveToken> save_tokens;
  std::error_code absent;
  for (const auto& file : std::filesystem::directory_iterator(kSaveTokensDirectory, absent)) {
    if (file.path().extension() != kExtensions.at(std::to_underlying(kind))) continue;
    if (auto domain = read_save_token(file.path()))
      save_tokens.push_back({kind, *std::move(domain)});
  }
  return save_tokens;
}

std::filesystem::path SaveToken::path() const {
  return stem_of(domain.stamp.value_or(Stamp())) + kExtensions.at(std::to_underlying(kind));
}

void SaveToken::store() const {
  os::create_private_directories(kSaveTokensDirectory);
  if (access(path().c_str(), F_OK) != 0) os::write_private_file(path(), domain.xml());
}

void SaveToken::remove() const { unlink(path().c_str()); }

void keep_stamp_of_save(const Domain& domain) {
  constexpr size_t kMostKept = 64;
  const std::filesystem::path directory = kept_stamps_directory(domain.uuid);
  os::create_private_directories(kSaveTokensDirectory);
  os::create_private_directories(directory);
  const int64_t ended = domain.stamp.value_or(Stamp()).process.written_until();
  os::write_private_file(directory / std::to_string(ended), domain.xml());
  for (auto kept = kept_stamps(domain.uuid); kept.size() > kMostKept; kept.erase(kept.begin()))
    unlink(kept.begin()->c_str());
}

std::optional<Stamp> find_kept_stamp(const std::string& uuid, const pb::Process& file) {
  for (const std::filesystem::path& path : kept_stamps(uuid)) {
    std::optional<Stamp> stamp = read_save_token(path).value_or(Domain()).stamp;
    if (stamp && meta::is_same_save(file, stamp->process)) return stamp;
  }
  return std::nullopt;
}

void await_save_tokens(const Stamp& stamp, Duration patience) {
  const auto deadline = std::chrono::steady_clock::now() + patience;
  for (const char* extension : kExtensions) {
    const std::string file = stem_of(stamp) + extension;
    while (access(file.c_str(), F_OK) == 0 && std::chrono::steady_clock::now() < deadline) {
      std::this_thread::sleep_for(5ms);
    }
  }
}

}  // namespace millpond::libvirt
