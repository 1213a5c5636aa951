#include "tools/history/store.h"

#include <fcntl.h>
#include <unistd.h>

#include <charconv>
#include <map>

#include "runtime/base/mix.h"
#include "runtime/os/descriptor.h"
#include "runtime/os/files.h"

namespace millpond::histories {
namespace {

namespace fs = std::filesystem;
using control::LoadRow;

constexpr uint64_t kParts = 256;

uint64_t part_of(uint64_t disk) { return mix(disk, 0) % kParts; }

template <class Visit>
void for_each_row(std::string_view rows, Visit visit) {
  for (size_t at = 0; at + sizeof(LoadRow) <= rows.size(); at += sizeof(LoadRow)) {
    visit(load<LoadRow>(bytes_in(rows), at));
  }
}

// After the last whole row, so that a write which was cut short spoils no later one.
void append_to(const fs::path& path, std::string_view rows) {
  const std::string& name = path.native();
  const os::Descriptor file(
      os::must(open(name.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600), "open", name));
  off_t end = os::must(lseek(file.get(), 0, SEEK_END), "seek in", name);
  end -= end % off_t{sizeof(LoadRow)};
  while (!rows.empty()) {
    const ssize_t done = os::must(pwrite(file.get(), rows.data(), rows.size(), end), "write", name);
    rows.remove_prefix(done);
    end += done;
  }
}

std::string contents_of(const fs::path& path) {
  const std::string& name = path.native();
  const os::Descriptor file(open(name.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file && errno == ENOENT) return {};
  os::must(file.get(), "open", name);
  std::string rows(os::must(lseek(file.get(), 0, SEEK_END), "seek in", name), '\0');
  rows.resize(os::must(pread(file.get(), rows.data(), rows.size(), 0), "read", name));
  return rows;
}

}  // namespace

void select_rows(std::string_view rows, uint64_t disk, int64_t since, std::string& selected) {
  for_each_row(rows, [&](const LoadRow& row) {
    if (row.disk == disk && row.start + control::kPeriodSeconds > since && row.check == row.sum()) {
      control::append(selected, row);
    }
  });
}

fs::path Store::file_of(int64_t day, uint64_t part) const {
  return folder_ / std::to_string(day) / std::to_string(part);
}

void Store::add(std::string_view rows, int64_t now) try {
  std::map<std::pair<int64_t, uint64_t>, std::string> files;
  for_each_row(rows, [&](const LoadRow& row) {
    // A host's clock may be far out.
    if (row.start < now - kKeptSeconds || row.start > now + kDaySeconds) return;
    control::append(files[{row.start / kDaySeconds, part_of(row.disk)}], row);
  });
  const std::scoped_lock lock(adding_);
  os::create_private_directories(folder_);
  make_room(rows.size(), now);
  for (const auto& [key, added] : files) {
    const fs::path file = file_of(key.first, key.second);
    fs::create_directory(file.parent_path());
    append_to(file, added);
  }
} catch (const fs::filesystem_error& error) {
  throw os::failure(error.code().value(), "keep histories in", folder_.native());
}

void Store::make_room(uint64_t bytes, int64_t now) const {
  std::map<int64_t, uint64_t> days;
  uint64_t total = bytes;
  for (const fs::directory_entry& entry : fs::directory_iterator(folder_)) {
    const std::string name = entry.path().filename();
    int64_t day = 0;
    std::from_chars(name.data(), name.data() + name.size(), day);
    if (name != std::to_string(day)) continue;
    uint64_t& size = days[day];
    for (const auto& file : fs::directory_iterator(entry)) size += file.file_size();
    total += size;
  }
  const auto lacks_room = [&] {
    const fs::space_info space = fs::space(folder_);
    const uint64_t spared = std::min<uint64_t>(limits_.spared_bytes, space.capacity / 10);
    return total > limits_.most_bytes || space.available < spared + bytes;
  };
  for (const auto& [day, size] : days) {
    const bool is_old = day < (now - kKeptSeconds) / kDaySeconds;
    if (!is_old && (day >= now / kDaySeconds || !lacks_room())) break;
    fs::remove_all(folder_ / std::to_string(day));
    total -= size;
  }
  if (lacks_room()) throw Error(Code::kNoSpace, "{} has no more room", folder_.native());
}

std::string Store::read(uint64_t disk, int64_t since, int64_t now) const {
  since = std::max(since, now - kKeptSeconds);
  std::string rows;
  for (int64_t day = since / kDaySeconds; day <= now / kDaySeconds + 1; ++day) {
    select_rows(contents_of(file_of(day, part_of(disk))), disk, since, rows);
  }
  return rows;
}

}  // namespace millpond::histories
