#include "runtime/os/socket_file.h"

#include <fcntl.h>
#include <grp.h>
#include <sys/stat.h>
#include <unistd.h>

#include "runtime/base/units.h"

namespace millpond::os {

namespace {

gid_t find_group(const std::string& name) {
  group entry{};
  group* found = nullptr;
  std::vector<char> scratch(kMiB);
  const int error = getgrnam_r(name.c_str(), &entry, scratch.data(), scratch.size(), &found);
  if (found != nullptr) return entry.gr_gid;
  if (error != 0 && error != ENOENT) throw failure(error, "look up the group", name);
  throw Error(Code::kNotFound, "there is no group named {}", name);
}

bool has_listener(const Endpoint& endpoint, const std::string& path) {
  const Descriptor trial = endpoint.make_socket();
  if (trial && ::connect(trial.get(), endpoint.get(), endpoint.size) == 0) return true;
  if (errno == EAGAIN || errno == ECONNREFUSED) return errno == EAGAIN;  // its queue is full
  throw failure(errno, "tell whether anyone listens on", path);
}

}  // namespace

SocketFile::SocketFile(std::string path, const Endpoint& endpoint) : path_(std::move(path)) {
  const Error in_use(Code::kBusy, "another process is listening on {}", path_);
  const std::string lock = path_ + ".lock";
  lock_ = Descriptor(
      must(::open(lock.c_str(), O_CREAT | O_RDWR | O_NOFOLLOW | O_CLOEXEC, 0600), "create", lock));
  if (!lock_if_free(lock_, lock)) throw Error(in_use);
  struct stat status{};
  if (lstat(path_.c_str(), &status) != 0) return;
  if (!S_ISSOCK(status.st_mode)) {
    throw Error(Code::kExists, "{} exists and is not a socket: choose another path", path_);
  }
  if (has_listener(endpoint, path_)) throw Error(in_use);
  must(::unlink(path_.c_str()), "remove the stale socket", path_);
}

SocketFile::~SocketFile() { ::unlink(path_.c_str()); }

void SocketFile::restrict_to(const std::string& group) const {
  if (!group.empty()) {
    must(lchown(path_.c_str(), -1, find_group(group)), "change the group of", path_);
  }
  must(chmod(path_.c_str(), group.empty() ? 0600 : 0660), "change the mode of", path_);
}

}  // namespace millpond::os
