// What libvirt's XML says of a VM, and what its files say of one that runs. Nothing here calls
// libvirt, so a hook may use it.
#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "protocol/meta/records.pb.h"

namespace millpond::libvirt {

// Has NAME.pid and NAME.xml for each VM that runs. libvirt replaces the second at each change.
inline constexpr const char* kRunDirectory = "/run/libvirt/qemu";
inline constexpr const char* kStampNamespace = "urn:millpond:stamp";
inline constexpr const char* kFreezeNamespace = "urn:millpond:freeze";

// An export of an NBD server, which need not be a host's.
struct NbdDisk {
  std::string target;  // "vda"; empty for the firmware's variables
  std::string name;
  std::string socket;  // empty if it is reached by TCP
  bool read_only = false;
  bool is_backing = false;  // it is read-only just because it lies under an overlay
  bool is_medium = false;   // its drive is removable
  // QEMU waits or pauses while the server is away, unless the XML asks for the guest's errors.
  bool outlasts_restart = false;

  // Whether it is the name of an attachment, as `disk attach` prints it.
  bool has_printed_name() const;
  bool is_served_at(const std::string& path) const;
};

// The id of each, by name.
using Snapshots = std::map<std::string, uint64_t>;

// Each target, with the name of a disk or a snapshot that it reads.
using Drives = std::set<std::pair<std::string, std::string>>;

// Names one run of a VM, in its live XML. A save and a migration carry it along with the memory.
struct Stamp {
  pb::Process process;     // whose serial rises after each copy of its memory
  Snapshots snapshots{};   // that it was given. A disk keeps its own list of processes
  Drives drives{};         // which may be a moment behind a plug
  uint32_t changes = 0;    // of those, in this run
  std::string host{};      // that serves them, if one of its machine does
  std::string pid_file{};  // on that machine

  // The element of kStampNamespace that parse_domain() reads.
  std::string xml() const;
};

struct Domain {
  std::string name;
  std::string uuid;
  std::vector<NbdDisk> disks;  // with those that back another
  std::optional<Stamp> stamp;
  // The targets of writable drives, of any kind, with no error policies.
  std::vector<std::string> impatient_drives{};
  bool may_be_frozen = false;  // it has the mark of freezer.h

  // From which parse_domain() gets the name, the stamp, and each disk's name and socket.
  std::string xml() const;
};

// Throws kInvalid unless `xml` describes a VM.
Domain parse_domain(const std::string& xml);

// What libvirt is doing with a VM. A start is a boot, a restore, or in libvirt 9.0 a revert.
enum class Job : uint8_t { kNone, kStart, kMigrationIn, kMigrationOut, kSave, kSnapshot, kOther };

// A VM at one instant.
struct Status {
  Domain domain;
  pb::Process process;  // which does not tell when it started once it has exited
  Job job = Job::kNone;
  uint64_t job_began = 0;
  bool has_run = false;  // its guest runs here, or is paused as only one that has arrived can be
  bool has_handed_over = false;  // it is paused, and a migration's destination may run in its place
  bool leaves_disks_alone = false;  // it is migrating in, and no storage is copied
  int written_by = 0;               // the pid that closed the file, if that was seen

  // Nothing until it has a stamp of its own.
  std::optional<uint32_t> serial() const;
  bool may_leave() const { return job == Job::kMigrationOut || has_handed_over; }
};

// Nothing unless the file holds one.
std::optional<Status> read_status(const std::filesystem::path& file);
// Nothing unless it has a process.
std::optional<Status> find_running(const std::string& name);
bool has_argument(const pb::Process& qemu, std::string_view argument);
std::filesystem::path status_file_of(const std::string& name);
std::filesystem::path pid_file_of(const std::string& name);

}  // namespace millpond::libvirt
