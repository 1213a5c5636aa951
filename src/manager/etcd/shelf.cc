#include "manager/etcd/shelf.h"

#include <spdlog/spdlog.h>

#include "runtime/base/error.h"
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

void move(const fs::path& from, const fs::path& to) {
  std::error_code error;
  fs::remove_all(to, error);
  if (!error) fs::rename(from, to, error);
  if (error) throw Error(Code::kIo, "cannot move {}: {}", from.native(), error.message());
  os::sync_parent(from);
}

}  // namespace

std::optional<Log> Shelf::log() const {
  return has_log() ? std::optional(read_log(data_ / "wal")) : std::nullopt;
}

uint64_t Shelf::cluster() const {
  const uint64_t cluster = log_in(data_).cluster;
  return cluster != 0 ? cluster : log_in(former_).cluster;
}

void Shelf::set_aside() const {
  if (!fs::exists(data_)) return;
  const Log present = log_in(data_);
  const Log former = log_in(former_);
  if (present.cluster != 0 && former.cluster != 0 && present.cluster != former.cluster) {
    keep(former);
  } else if (present.last < former.last) {
    // In two steps, so that a crash leaves no half of it to start from.
    const fs::path spent = data_.parent_path() / "spent-member";
    move(data_, spent);
    std::error_code ignored;
    fs::remove_all(spent, ignored);
    return;
  }
  move(data_, former_);
}

void Shelf::clear() const {
  if (!fs::exists(former_)) return;
  const Log present = log_in(data_);
  const Log former = log_in(former_);
  if (former.cluster != 0 && (former.cluster != present.cluster || former.last > present.last)) {
    return keep(former);
  }
  std::error_code ignored;
  fs::remove_all(former_, ignored);
}

void Shelf::keep(const Log& former) const {
  const fs::path kept = former_.parent_path() / fmt::format("kept-{:x}-{}-{}", former.cluster,
                                                            former.last.term, former.last.index);
  // It fails if that log is kept already.
  std::error_code error;
  fs::rename(former_, kept, error);
  if (error) return;
  spdlog::warn("the other members lack what this one had, which is kept in {}", kept.native());
}

}  // namespace millpond::etcd
