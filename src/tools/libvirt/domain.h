// What libvirt's XML says of a VM, and what its files say of one that runs. Nothing here calls
// libvirt, so a hook may use it.
#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "protocol/meta/records.pb.h"

namespace millpond::libvirt {

// Has NAME.pid and NAME.xml for each VM that runs. libvirt replaces the second at each change.
inline constexpr const char* kRunDirectory = "/run/libvirt/qemu";
inline constexpr const char* kStampNamespace = "urn:millpond:stamp";

// An export of an NBD server on a unix socket, which need not be a host's.
struct NbdDisk {
  std::string target;  // "vda"; empty for the firmware's variables
  std::string name;
  std::string socket;
  bool read_only = false;

  bool is_served_at(const std::string& path) const;
};

// The id of each, by name.
using Snapshots = std::map<std::string, uint64_t>;

// Names one run of a VM, in its live XML. A save and a migration carry it along with the memory.
struct Stamp {
  pb::Process process;    // whose serial rises after each memory image
  Snapshots snapshots{};  // that it was given. A disk keeps its own list of processes

  // The element of kStampNamespace that parse_domain() reads.
  std::string xml() const;
};

struct Domain {
  std::string name;
  std::string uuid;
  std::vector<NbdDisk> disks;  // with those that back another
  std::optional<Stamp> stamp;
};

// Throws kInvalid unless `xml` describes a VM.
Domain parse_domain(const std::string& xml);

// What libvirt is doing with a VM. A start is a boot or a restore.
enum class Job : uint8_t { kNone, kStart, kMigrationIn, kMigrationOut, kSave, kSnapshot, kOther };

struct RunningVm {
  Domain domain;
  pb::Process process;
  bool has_loaded_memory = false;  // its QEMU was started with -incoming, and did not boot
  Job job = Job::kNone;
  bool has_run = false;  // its guest runs here, or is paused as only one that has arrived can be

  // Nothing until it has a stamp of its own.
  std::optional<uint32_t> serial() const;
};

// Nothing unless it has a process.
std::optional<RunningVm> find_running(const std::string& name);
// For the hook `stopped`: the job in which the VM stopped. Nothing unless its stamp is its own.
std::optional<Job> find_last_job(const Domain& domain);
std::filesystem::path pid_file_of(const std::string& name);

}  // namespace millpond::libvirt
