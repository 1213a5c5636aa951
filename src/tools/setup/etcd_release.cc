#include "tools/setup/etcd_release.h"

#include <spdlog/spdlog.h>

#include "manager/etcd/version.h"
#include "runtime/os/files.h"
#include "runtime/process/spawn.h"

namespace millpond::setup {
namespace {

namespace fs = std::filesystem;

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

void check_etcd(const etcd::MemberOptions& member) {
  const etcd::Version version = etcd::supported_version(process::output_of({"etcd", "--version"}));
  note_release(member, version);
  if (!etcd::is_tested(version)) {
    spdlog::warn("etcd {}.{} should work, but Millpond is tested only with 3.4 and 3.5",
                 version.major, version.minor);
  }
}

}  // namespace millpond::setup
