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
  uint64_t sound_bytes = 0;
  uint32_t crc = 0;  // of those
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
    segment.sound_bytes = static_cast<uint64_t>(file.tellg());
    segment.crc = crc;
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

void commit_whole_log(const fs::path& folder) {
  const Position last = read_log(folder).last;
  if (last.index == 0) throw Error(Code::kDamaged, "the log of etcd has no entry that can be read");
  const fs::path path = *segments_in(folder).rbegin();
  const Segment segment = read_segment(path);
  pb::WalState state;
  state.set_term(last.term);
  state.set_commit(last.index);
  pb::WalRecord record;
  record.set_type(pb::WalRecord::STATE);
  record.set_data(state.SerializeAsString());
  record.set_crc(checksum(bytes_in(record.data()), segment.crc));
  std::string bytes = record.SerializeAsString();
  const uint64_t padding = round_up(bytes.size(), sizeof(uint64_t)) - bytes.size();
  const uint64_t frame = bytes.size() | (padding == 0 ? 0 : (0x80 | padding) << 56);
  bytes.append(padding, '\0');

  fs::resize_file(path, segment.sound_bytes);
  std::ofstream file(path, std::ios::binary | std::ios::app);
  file.write(reinterpret_cast<const char*>(&frame), sizeof(frame));
  if (!(file << bytes).flush()) throw os::failure(errno, "write", path.native());
}

}  // namespace millpond::etcd
