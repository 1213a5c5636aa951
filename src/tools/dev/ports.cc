#include "tools/dev/ports.h"

#include <sys/stat.h>
#include <unistd.h>

#include <fstream>
#include <random>

#include "runtime/os/endpoint.h"
#include "runtime/process/lock.h"

namespace millpond::dev {
namespace {

namespace fs = std::filesystem;

constexpr int kFirstPort = 12'000;
constexpr int kUsualFirstEphemeral = 32'768;

int first_ephemeral_port() {
  int first = 0;
  std::ifstream("/proc/sys/net/ipv4/ip_local_port_range") >> first;
  // Where outgoing connections may use nearly any port, there is no safe range to prefer.
  return first > kFirstPort + 2'000 ? first : kUsualFirstEphemeral;
}

}  // namespace

fs::path user_directory() {
  const fs::path dir = fmt::format("/tmp/millpond-{}", geteuid());
  mkdir(dir.c_str(), S_IRWXU);
  struct stat status{};
  if (lstat(dir.c_str(), &status) != 0 || !S_ISDIR(status.st_mode) || status.st_uid != geteuid() ||
      (status.st_mode & (S_IWGRP | S_IWOTH)) != 0) {
    throw Error(Code::kDenied, "{} must be a directory of your own, that only you can write to",
                dir.string());
  }
  return dir;
}

bool is_taken_port(const std::string& address) {
  if (!address.starts_with(kLoopback)) return false;
  try {
    os::Endpoint::resolve(address, os::Endpoint::Lookup::kNumbersOnly).front().bind(address);
    return false;
  } catch (const Error&) {
    return true;
  }
}

Ports::Ports(fs::path cluster_dir)
    : cluster_dir_(std::move(cluster_dir)),
      claims_(user_directory() / "ports"),
      end_(first_ephemeral_port()) {
  fs::create_directory(claims_);
  lock_ = process::lock_directory(claims_);
  for (const fs::directory_entry& entry : fs::directory_iterator(claims_)) {
    std::error_code unreachable;
    if (!fs::exists(entry.path(), unreachable)) fs::remove(entry.path());
  }
  // Other users' claims cannot be seen, so start far from theirs.
  std::random_device random;
  next_ = std::uniform_int_distribution(kFirstPort, end_ - 1)(random);
}

bool Ports::claim(const std::string& port) const {
  std::error_code taken;
  fs::create_directory_symlink(cluster_dir_, claims_ / port, taken);
  return !taken;
}

std::string Ports::take() {
  for (int tried = kFirstPort; tried < end_; ++tried) {
    next_ = next_ + 1 < end_ ? next_ + 1 : kFirstPort;
    std::string address = fmt::format("{}{}", kLoopback, next_);
    if (!is_taken_port(address) && claim(std::to_string(next_))) return address;
  }
  throw Error(Code::kBusy, "no port from {} to {} is free: delete the directories of old clusters",
              kFirstPort, end_ - 1);
}

void Ports::keep(const std::string& address) const {
  if (address.starts_with(kLoopback)) claim(address.substr(kLoopback.size()));
}

}  // namespace millpond::dev
