#include "manager/etcd/restored.h"

#include <fstream>

#include "manager/etcd/wal.h"
#include "runtime/base/error.h"
#include "runtime/base/units.h"
#include "runtime/os/files.h"

namespace millpond::etcd {

std::string restore_id(uint32_t fingerprint, std::string_view random) {
  return fmt::format("{:08x}-{}", fingerprint, random);
}

bool are_of_one_backup(std::string_view restore, std::string_view other) {
  return restore.substr(0, restore.find('-')) == other.substr(0, other.find('-'));
}

void Restored::keep(const std::filesystem::path& backup, const std::string& id) const {
  os::create_private_directories(folder_);
  std::filesystem::copy_file(backup, folder_ / "backup");
  os::write_private_file(folder_ / "id", id);
}

// The first leader is chosen in the second term.
std::string Restored::id() const {
  if (!std::filesystem::exists(folder_ / "id")) return "";
  return read_log(folder_.parent_path() / "wal").last.term > 1 ? "" : os::read_file(folder_ / "id");
}

std::string Restored::read(uint64_t offset) const {
  std::ifstream file(folder_ / "backup", std::ios::binary);
  std::string part(kMiB, '\0');
  file.seekg(static_cast<std::streamoff>(offset)).read(part.data(), std::ssize(part));
  if (!file && !file.eof()) throw Error(Code::kIo, "cannot read {}/backup", folder_.native());
  part.resize(file.gcount());
  return part;
}

void Restored::forget() const {
  std::error_code ignored;
  std::filesystem::remove_all(folder_, ignored);
}

}  // namespace millpond::etcd
