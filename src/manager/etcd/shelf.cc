#include "manager/etcd/shelf.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>

#include "runtime/base/error.h"
#include "runtime/os/descriptor.h"
#include "runtime/os/files.h"

namespace millpond::etcd {
namespace {

namespace fs = std::filesystem;

// Rejoining is the remedy for a log that cannot be read, so here that is no error.
Log log_in(const fs::path& data) {
  try {
    const Log log = read_log(data / "wal");
    return log.unused ? Log{} : log;
  } catch (const std::exception&) {
    return {};
  }
}

constexpr const char* kHeldMark = "held";
constexpr const char* kOwnDatabase = "own-db";
constexpr const char* kStartsTally = "starts";  // a byte for each

void move(const fs::path& from, const fs::path& to) {
  std::error_code error;
  fs::remove_all(to, error);
  if (!error) fs::rename(from, to, error);
  if (error) throw Error(Code::kIo, "cannot move {}: {}", from.native(), error.message());
  os::sync_parent(from);
}

// In two steps, so that a crash leaves no half of it to start from.
void discard(const fs::path& data) {
  const fs::path spent = data.parent_path() / "spent-member";
  move(data, spent);
  std::error_code ignored;
  fs::remove_all(spent, ignored);
}

}  // namespace

std::optional<Log> Shelf::log() const {
  return has_log() ? std::optional(read_log(data_ / "wal")) : std::nullopt;
}

uint64_t Shelf::cluster() const {
  const uint64_t cluster = log_in(data_).cluster;
  return cluster != 0 ? cluster : log_in(former_).cluster;
}

void Shelf::replace_database(const fs::path& file) const {
  const os::Descriptor written(open(file.c_str(), O_RDONLY | O_CLOEXEC));
  os::must(fsync(written.get()), "sync", file.string());
  std::error_code one_is_kept;
  fs::create_hard_link(database(), data_.parent_path() / "kept-database", one_is_kept);
  fs::rename(file, database());
  os::sync_parent(database());
}

uint64_t Shelf::vain_starts() const {
  std::error_code error;
  const uint64_t starts = fs::file_size(data_ / kStartsTally, error);
  return error ? 0 : starts;
}

void Shelf::count_start() const { std::ofstream(data_ / kStartsTally, std::ios::app).put('.'); }

void Shelf::set_aside() const {
  if (!fs::exists(data_)) return;
  const Log present = log_in(data_);
  const Log former = log_in(former_);
  if ((present.cluster != 0 && former.cluster != 0 && present.cluster != former.cluster) ||
      fs::exists(former_ / kHeldMark)) {
    keep(former);
  } else if (present.last < former.last) {
    return discard(data_);
  }
  move(data_, former_);
}

fs::path Shelf::before_recovery(uint64_t id) const {
  return data_.parent_path() / fmt::format("before-recovery-{:016x}", id);
}

fs::path Shelf::set_aside_for_recovery(uint64_t id) const {
  fs::path kept = before_recovery(id);
  os::create_private_directories(kept);
  for (const fs::path& each : {former_, data_}) {
    if (fs::exists(each)) move(each, kept / each.filename());
  }
  return kept;
}

void Shelf::clear() const {
  std::error_code ignored;
  fs::remove(data_ / kStartsTally, ignored);
  if (!fs::exists(former_)) return;
  const Log present = log_in(data_);
  const Log former = log_in(former_);
  if (fs::exists(former_ / kHeldMark)) return keep(former);
  if (former.cluster != 0 && (former.cluster != present.cluster || former.last > present.last)) {
    return keep(former);
  }
  fs::remove_all(former_, ignored);
}

void Shelf::hold() const {
  if (!fs::exists(former_) && !has_log()) return;
  // With both, the present data is a learner's that never caught up.
  const fs::path mark = (fs::exists(former_) ? former_ : data_) / kHeldMark;
  if (!fs::exists(mark)) os::write_private_file(mark, "");
}

bool Shelf::begin_trial() const {
  if (fs::exists(data_ / kOwnDatabase) && fs::exists(former_)) end_trial();  // it was cut short
  if (!has_own_log()) return false;
  const fs::path copy = data_.parent_path() / "copied-member";
  std::error_code error;
  fs::remove_all(copy, error);
  fs::remove(data_ / kOwnDatabase, error);
  fs::copy(data_, copy, fs::copy_options::recursive, error);
  if (!error) fs::create_hard_link(database(), data_ / kOwnDatabase, error);
  if (error) throw Error(Code::kIo, "cannot copy {}: {}", data_.native(), error.message());
  const os::Descriptor folder(open(copy.c_str(), O_RDONLY | O_CLOEXEC));
  os::must(syncfs(folder.get()), "sync", copy.string());
  move(copy, former_);
  return true;
}

// etcd stores a database that it is sent as INDEX.snap.db, and then renames that over its own.
bool Shelf::end_trial() const {
  const auto was_sent = [](const fs::path& file) { return file.native().ends_with(".snap.db"); };
  const bool is_own = fs::equivalent(database(), data_ / kOwnDatabase) &&
                      std::ranges::none_of(fs::directory_iterator(data_ / "snap"), was_sent);
  if (!is_own) hold();
  discard(is_own ? former_ : data_);
  fs::remove(data_ / kOwnDatabase);
  return is_own;
}

void Shelf::keep(const Log& former) const {
  const fs::path kept = former_.parent_path() / fmt::format("kept-{:x}-{}-{}", former.cluster,
                                                            former.last.term, former.last.index);
  // It fails if that log is kept already.
  std::error_code error;
  fs::rename(former_, kept, error);
  if (error) return;
  spdlog::warn("the other members may lack what this one had, which is kept in {}", kept.native());
}

}  // namespace millpond::etcd
