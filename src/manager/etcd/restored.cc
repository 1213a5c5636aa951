#include "manager/etcd/restored.h"

#include "manager/etcd/wal.h"
#include "runtime/base/error.h"
#include "runtime/os/files.h"

namespace millpond::etcd {

std::string restore_id(uint32_t fingerprint, std::string_view random) {
  return fmt::format("{:08x}-{}", fingerprint, random);
}

bool are_of_one_backup(std::string_view restore, std::string_view other) {
  return restore.substr(0, restore.find('-')) == other.substr(0, other.find('-'));
}

Duration Restored::age() const {
  return std::chrono::file_clock::now() - std::filesystem::last_write_time(folder_ / "id");
}

void Restored::keep(const std::filesystem::path& file, const std::string& id) const {
  os::create_private_directories(folder_);
  std::filesystem::copy_file(file, backup());
  os::write_private_file(folder_ / "id", id);
}

// The first leader is chosen in the second term.
std::string Restored::id() const {
  if (!std::filesystem::exists(folder_ / "id")) return "";
  return read_log(folder_.parent_path() / "wal").last.term > 1 ? "" : os::read_file(folder_ / "id");
}

void Restored::lapse() const { os::write_private_file(folder_ / "lapsed", ""); }

bool Restored::has_lapsed() const {
  return std::filesystem::exists(folder_ / "lapsed") || std::chrono::abs(age()) > 24h;
}

void Restored::forget() const {
  std::error_code ignored;
  std::filesystem::remove_all(folder_, ignored);
}

}  // namespace millpond::etcd
