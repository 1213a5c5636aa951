#include "manager/etcd/wal.h"

#include <algorithm>
#include <fstream>
#include <optional>
#include <ranges>
#include <set>

#include "manager/etcd/start.pb.h"
#include "runtime/base/checksum.h"
#include "runtime/base/units.h"
#include "runtime/os/descriptor.h"

namespace millpond::etcd {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kMostRecordBytes = 64 * kMiB;

// A record follows 8 bytes: its length in the low seven, and its padding in the top one.
std::optional<pb::WalRecord> next_record(std::istream& file) {
  uint64_t frame = 0;
  if (!file.read(reinterpret_cast<char*>(&frame), sizeof(frame))) return std::nullopt;
  const uint64_t length = frame << 8 >> 8;
  const uint64_t padding = frame >> 56 & 7;
  if (length == 0 || length > kMostRecordBytes) return std::nullopt;
  std::string bytes(length + padding, '\0');
  pb::WalRecord record;
  if (!file.read(bytes.data(), std::ssize(bytes)) ||
      !record.ParseFromArray(bytes.data(), static_cast<int>(length))) {
    return std::nullopt;
  }
  return record;
}

template <class Message>
Message contents_of(const pb::WalRecord& record) {
  Message message;
  message.ParseFromString(record.data());
  return message;
}

struct Segment {
  pb::WalMetadata owner;
  std::optional<Position> entry;  // the last written, which may have replaced later ones
  Position snapshot;              // the latest that is known to be committed
};

Segment read_segment(const fs::path& path) {
  std::ifstream file(path, std::ios::binary);
  if (!file) throw os::failure(errno, "read", path.native());
  Segment segment;
  Position snapshot;
  uint64_t commit = 0;
  uint32_t crc = 0;
  while (const std::optional<pb::WalRecord> record = next_record(file)) {
    crc = record->type() == pb::WalRecord::CRC ? record->crc()
                                               : checksum(bytes_in(record->data()), crc);
    if (crc != record->crc()) break;
    if (record->type() == pb::WalRecord::ENTRY) {
      const auto entry = contents_of<pb::WalEntry>(*record);
      segment.entry = {entry.term(), entry.index()};
    } else if (record->type() == pb::WalRecord::SNAPSHOT) {
      const auto taken = contents_of<pb::WalSnapshot>(*record);
      snapshot = {taken.term(), taken.index()};
    } else if (record->type() == pb::WalRecord::METADATA) {
      segment.owner = contents_of<pb::WalMetadata>(*record);
    } else if (record->type() == pb::WalRecord::STATE) {
      commit = contents_of<pb::WalState>(*record).commit();
    }
    if (snapshot.index <= commit) segment.snapshot = snapshot;
  }
  if (file.bad()) throw os::failure(errno, "read", path.native());
  return segment;
}

std::set<fs::path> segments_in(const fs::path& folder) {
  std::set<fs::path> segments;
  for (const fs::directory_entry& entry : fs::directory_iterator(folder)) {
    if (entry.path().extension() == ".wal") segments.insert(entry.path());
  }
  return segments;
}

}  // namespace

Log read_log(const fs::path& folder) {
  const std::set<fs::path> segments = segments_in(folder);
  // A snapshot from the leader stands in for all the entries before it.
  Log log;
  for (const fs::path& path : std::views::reverse(segments)) {
    const Segment segment = read_segment(path);
    if (segment.owner.cluster() != 0) {
      log.cluster = segment.owner.cluster();
      log.member = segment.owner.member();
    }
    log.last = std::max({log.last, segment.snapshot, segment.entry.value_or(Position{})});
    // The first leader is chosen in the second term. A restored log starts with a snapshot.
    log.unused = segments.size() == 1 && log.cluster != 0 && log.last.term <= 1 &&
                 segment.snapshot.index == 0;
    if (segment.entry) break;
  }
  return log;
}

}  // namespace millpond::etcd
