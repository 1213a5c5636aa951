#include "runtime/os/files.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <cstdlib>

#include "runtime/base/units.h"
#include "runtime/base/wording.h"
#include "runtime/os/descriptor.h"

namespace millpond::os {

namespace {

void create(const std::filesystem::path& path, std::string_view contents, uint64_t size) {
  const std::string& name = path.native();
  std::string draft = name + ".XXXXXX";
  const Descriptor fd(must(mkostemp(draft.data(), O_CLOEXEC), "create", name));
  {
    const absl::Cleanup remove_draft = [&] { ::unlink(draft.c_str()); };
    while (!contents.empty()) {
      contents.remove_prefix(
          must(::write(fd.get(), contents.data(), contents.size()), "write", name));
    }
    const int resized = ftruncate(fd.get(), static_cast<off_t>(size));
    if (resized != 0 && errno == EFBIG) {
      throw Error(Code::kIo,
                  "cannot set the size of {}: {} is too large for one file there. Lower its "
                  "pool_size, log_size or cache_size",
                  name, human_size(size));
    }
    must(resized, "set the size of", name);
    must(fsync(fd.get()), "sync", name);
    must(::link(draft.c_str(), name.c_str()), "create", name);
  }
  sync_parent(path);
}

std::string read_rest(const Descriptor& fd, const std::string& name) {
  std::string contents;
  std::array<char, 4096> piece{};
  while (const ssize_t size = must(::read(fd.get(), piece.data(), piece.size()), "read", name)) {
    contents.append(piece.data(), size);
    // It may be a disk or /dev/zero, named by mistake.
    if (contents.size() > 4 * kMiB) throw Error(Code::kInvalid, "{} is too long: over 4 MiB", name);
  }
  return contents;
}

}  // namespace

void write_private_file(const std::filesystem::path& path, std::string_view contents) {
  create(path, contents, contents.size());
}

void create_sparse_file(const std::filesystem::path& path, uint64_t size) {
  create(path, {}, size);
}

bool create_directories(const std::filesystem::path& path) {
  const std::filesystem::path whole = std::filesystem::absolute(path);
  if (std::filesystem::is_directory(whole)) return false;
  os::create_directories(whole.parent_path());
  if (::mkdir(whole.c_str(), 0777) != 0) {
    const int number = errno;
    if (!std::filesystem::is_directory(whole)) throw failure(number, "create", path.native());
  }
  sync_parent(whole);
  return true;
}

void create_private_directories(const std::filesystem::path& path) {
  if (os::create_directories(path)) must(::chmod(path.c_str(), S_IRWXU), "protect", path.native());
}

std::string read_file(const std::filesystem::path& path) {
  const std::string& name = path.native();
  return read_rest(Descriptor(must(::open(name.c_str(), O_RDONLY | O_CLOEXEC), "read", name)),
                   name);
}

std::string read_standard_input() {
  const std::string name = "standard input";
  return read_rest(Descriptor(must(dup(STDIN_FILENO), "read", name)), name);
}

std::string read_private_file(const std::filesystem::path& path) {
  const std::string& name = path.native();
  const Descriptor fd(must(::open(name.c_str(), O_RDONLY | O_CLOEXEC), "open", name));
  struct stat status{};
  must(fstat(fd.get(), &status), "examine", name);
  if ((status.st_mode & (S_IRWXG | S_IRWXO)) != 0) {
    throw Error(Code::kDenied, "{0} is open to other users: run `chmod 600 {0}`", name);
  }
  return read_rest(fd, name);
}

void sync_file(const std::filesystem::path& path) {
  const Descriptor fd(must(::open(path.c_str(), O_RDONLY | O_CLOEXEC), "open", path.native()));
  must(fsync(fd.get()), "sync", path.native());
}

void sync_parent(const std::filesystem::path& path) {
  sync_file(std::filesystem::absolute(path).parent_path());
}

}  // namespace millpond::os
