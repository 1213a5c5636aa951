// Loopback ports, and short socket paths, for clusters that share a machine.
//
// Ports come from below the range of outgoing connections, so none of those takes one while its
// process is stopped. A user's clusters also record their ports in one folder, where each claim
// lasts as long as its cluster's directory.
#pragma once

#include <filesystem>
#include <string>

#include "runtime/os/descriptor.h"

namespace millpond::dev {

inline constexpr std::string_view kLoopback = "127.0.0.1:";

// /tmp/millpond-UID, made if missing. Throws kDenied unless it is private to this user.
std::filesystem::path user_directory();

// Whether `address` is a loopback port that something listens on.
bool is_taken_port(const std::string& address);

// Only one exists at a time for a user: a second waits.
class Ports {
 public:
  explicit Ports(std::filesystem::path cluster_dir);

  // Claims a free port, and returns its address.
  std::string take();
  // Claims a port that the cluster already uses, as after a reboot, unless another has.
  void keep(const std::string& address) const;

 private:
  bool claim(const std::string& port) const;

  std::filesystem::path cluster_dir_;
  std::filesystem::path claims_;
  os::Descriptor lock_;
  int end_;
  int next_;
};

}  // namespace millpond::dev
