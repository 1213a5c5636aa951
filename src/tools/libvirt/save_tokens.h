// The service's word that a stamp may fit a VM's disks: see protocol/meta/stopped_vms.h. Each is a
// file until the host has it, since a VM may be saved as its machine or the whole cluster shuts
// down. Private to src/tools/libvirt.
#pragma once

#include "runtime/base/units.h"
#include "tools/libvirt/domain.h"

namespace millpond::libvirt {

inline constexpr const char* kSaveTokensDirectory = "/var/lib/millpond-libvirt";

struct SaveToken {
  enum class Kind : uint8_t {
    kRequested,  // by the hook, for a VM that has stopped in a save
    kSaved,      // no other memory has that save's stamp
    kRestamped,  // no memory of the VM has the stamp that it started with
  };

  static std::vector<SaveToken> list(Kind kind);
  std::filesystem::path path() const;
  // Does nothing if it is there.
  void store() const;
  void remove() const;

  Kind kind;
  Domain domain;  // with a stamp of its own
};

// A VM that has only snapshots has no disk to list its saves. So its machine keeps their stamps,
// the latest few of each VM.
void keep_stamp_of_save(const Domain& domain);
// The one for that file, if there is one: see meta::is_same_save.
std::optional<Stamp> find_kept_stamp(const std::string& uuid, const pb::Process& file);

// Returns once the VM of `stamp` has no save token left on this machine, or after `patience`.
void await_save_tokens(const Stamp& stamp, Duration patience);

}  // namespace millpond::libvirt
