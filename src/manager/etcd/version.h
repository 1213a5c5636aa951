// Which releases of etcd may hold the metadata.
#pragma once

#include <compare>
#include <string>

namespace millpond::etcd {

struct Version {
  int major = 0;
  int minor = 0;
  int patch = 0;

  auto operator<=>(const Version&) const = default;
};

// Of what `etcd --version` prints. Throws kInvalid, with the reason and what to install, unless
// that release is supported.
Version supported_version(const std::string& output);

// Throws kInvalid, with what to do, unless a member that ran `from` may run `to` next.
void require_safe_step(Version from, Version to);

// Whether Millpond's tests run on that series of releases.
inline bool is_tested(Version version) { return version < Version{3, 6, 0}; }

}  // namespace millpond::etcd
