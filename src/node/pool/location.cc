#include "node/pool/location.h"

#include <algorithm>
#include <tuple>

#include "node/pool/table.h"
#include "protocol/log/packing.h"
#include "protocol/pool/unreadable.h"
#include "runtime/base/probe.h"
#include "runtime/io/task_group.h"

namespace millpond::poolstore {
namespace {

// Scattered blocks this close together are read at once.
constexpr uint64_t kLongestGap = 32 * kKiB;
constexpr uint64_t kLongestGather = 512 * kKiB;
constexpr size_t kGathersAtOnce = 8;

// The device's block for the segment's `index`th.
std::optional<uint64_t> block_at(const Runs& runs, uint64_t index) {
  for (const Run& run : runs) {
    if (index < run.count) return run.first + index;
    index -= run.count;
  }
  return std::nullopt;
}

// Blocks of a segment as it is stored, in one buffer.
Task<Bytes> read_stored(File& file, const Runs& runs, uint64_t first, uint64_t count) {
  const Bytes buffer = Bytes::allocate_aligned(count * kBlockBytes);
  uint64_t at = 0;
  for (const Run& run : runs) {
    const uint64_t from = std::max(first, at);
    const uint64_t to = std::min(first + count, at + run.count);
    if (from < to) {
      co_await file.read_into(
          (run.first + from - at) * kBlockBytes,
          buffer.slice((from - first) * kBlockBytes, (to - from) * kBlockBytes));
    }
    at += run.count;
  }
  co_return buffer;
}

Task<pool::SealedRun> read_interleaved(File& file, const Location& location, uint32_t slot,
                                       uint32_t count) {
  constexpr uint64_t kRecordBytes = sizeof(pool::Seal) + kBlockBytes;
  const uint64_t begin = slot * kRecordBytes;
  const uint64_t first = begin / kBlockBytes;
  const uint64_t end = ceil_div(begin + count * kRecordBytes, kBlockBytes);
  const Bytes stored = co_await read_stored(file, location.runs, first, end - first);
  pool::SealedRun run{Bytes::allocate(count * sizeof(pool::Seal)),
                      Bytes::allocate(count * kBlockBytes)};
  for (size_t i = 0; i < count; ++i) {
    const uint8_t* record = stored.data() + begin % kBlockBytes + i * kRecordBytes;
    std::copy_n(record, sizeof(pool::Seal), run.seals.mutable_data() + i * sizeof(pool::Seal));
    std::copy_n(record + sizeof(pool::Seal), kBlockBytes,
                run.data.mutable_data() + i * kBlockBytes);
  }
  co_return run;
}

Bytes seals_in(const Bytes& table, uint32_t slot, uint32_t count) {
  return table.slice(slot * sizeof(pool::Seal), count * sizeof(pool::Seal));
}

Task<pool::SealedRun> read_aligned(Env& env, File& file, const Location& location, uint32_t slot,
                                   uint32_t count) {
  Task<Bytes> data = read_stored(file, location.runs, seal_blocks(location.blocks) + slot, count);
  if (location.blocks == 1) co_return {Bytes::copy(bytes_of(location.only_seal)), co_await data};
  if (!location.table.empty()) co_return {seals_in(location.table, slot, count), co_await data};
  std::vector<Task<Bytes>> reads;
  reads.push_back(read_table(file, location));
  reads.push_back(std::move(data));
  std::vector<Bytes> both = co_await gather(env, std::move(reads));
  location.table = both[0];
  co_return {seals_in(both[0], slot, count), std::move(both[1])};
}

// Where one piece of a scattered segment is, and the block that it goes into.
struct Spot {
  Place place;
  uint64_t position;
  uint8_t* to;

  uint64_t end() const {
    return position +
           (place.packed_sectors == 0 ? place.length() : place.packed_sectors * kSectorBytes);
  }
  // The last piece of a packed record comes first, so that the record is unpacked only once.
  auto order() const { return std::tuple(place.is_own(), position, -place.sectors_into_data); }
};

// One part of the log that cannot be read costs only its own blocks.
Task<> read_spots(File* file, std::span<const Spot> spots, bool& failed) {
  const uint64_t start = round_down(spots.front().position, kBlockBytes);
  const uint64_t end = round_up(std::ranges::max(spots, {}, &Spot::end).end(), kBlockBytes);
  Bytes bytes = Bytes::zeros(end - start);
  if (file != nullptr && end <= file->size()) {
    const Result<Bytes> read = co_await attempt(file->read(start, end - start));
    failed |= !read;
    bytes = read.value_or(bytes);
  }
  Bytes unpacked;
  uint64_t unpacked_from = 0;
  for (const Spot& spot : spots) {
    ByteSpan data = ByteSpan(bytes).subspan(spot.position - start, spot.end() - spot.position);
    if (spot.place.packed_sectors != 0) {
      const uint64_t offset = spot.place.sectors_into_data * kSectorBytes;
      if (std::exchange(unpacked_from, spot.position) != spot.position) {
        probe("poolstore.unpacked");
        unpacked = Bytes::allocate(offset + spot.place.length());
        if (!log::unpack(data, {unpacked.mutable_data(), unpacked.size()})) {
          unpacked = Bytes::zeros(unpacked.size());
        }
      }
      if (offset + spot.place.length() > unpacked.size()) continue;
      data = ByteSpan(unpacked).subspan(offset);
    }
    std::copy_n(data.data(), spot.place.length(), spot.to + spot.place.start());
  }
}

// Of the slots from `slot` that fill `data`, in the order of reading. It zeroes what they leave
// out. A table that is not this segment's may name any place: the seals will tell.
std::vector<Spot> find_spots(const Location& location, ByteSpan table, uint32_t slot, Bytes& data) {
  const uint32_t count = data.size() / kBlockBytes;
  std::vector<Spot> spots;
  spots.reserve(count);
  const auto add_logged = [&](Place place, uint8_t* to) {
    if (!place.is_own() && place.length() > 0 &&
        place.packed_sectors * kSectorBytes < log::kMaxRecordBytes &&
        place.sectors_into_data * kSectorBytes < log::kMaxRecordBytes) {
      spots.push_back({place, place.sector * kSectorBytes, to});
    }
  };
  uint64_t next_own = table_blocks(location.form, location.blocks);
  for (uint32_t i = 0; i < slot + count; ++i) {
    const Place place = place_in(table, location.blocks, i);
    if (place.is_own()) ++next_own;
    if (i < slot) continue;
    uint8_t* to = data.mutable_data() + (i - slot) * kBlockBytes;
    if (place.is_own()) {
      spots.push_back({{}, block_at(location.runs, next_own - 1).value_or(0) * kBlockBytes, to});
      continue;
    }
    std::fill_n(to, kBlockBytes, 0);
    add_logged(place, to);
    if (location.form == Form::kPaired) {
      add_logged(place_in(table, location.blocks, location.blocks + i), to);
    }
  }
  std::ranges::sort(spots, {}, &Spot::order);
  return spots;
}

Task<pool::SealedRun> read_scattered(Env& env, Files files, const Location& location, uint32_t slot,
                                     uint32_t count, bool& failed) {
  if (location.table.empty()) location.table = co_await read_table(files.pool, location);
  const Bytes table = location.table;
  pool::SealedRun run{seals_in(table, slot, count), Bytes::allocate(count * kBlockBytes)};
  const std::vector<Spot> spots = find_spots(location, table, slot, run.data);
  std::vector<Task<>> reads;
  for (size_t first = 0, next = 1; first < spots.size(); ++next) {
    const bool own = spots[first].place.is_own();
    if (next < spots.size() && spots[next].place.is_own() == own &&
        spots[next].position <= spots[next - 1].end() + kLongestGap &&
        spots[next].position < spots[first].position + kLongestGather) {
      continue;
    }
    reads.push_back(read_spots(own ? &files.pool : files.log,
                               std::span(spots).subspan(first, next - first), failed));
    first = next;
  }
  co_await run_all(env, std::move(reads), kGathersAtOnce);
  co_return run;
}

Task<pool::SealedRun> read_unchecked(Env& env, Files files, const Location& location, uint32_t slot,
                                     uint32_t count, bool& failed) {
  if (is_scattered(location.form)) return read_scattered(env, files, location, slot, count, failed);
  if (location.form == Form::kInterleaved && location.blocks > 1) {
    return read_interleaved(files.pool, location, slot, count);
  }
  return read_aligned(env, files.pool, location, slot, count);
}

}  // namespace

Task<Bytes> read_table(File& pool, const Location& location) {
  return read_stored(pool, location.runs, 0, table_blocks(location.form, location.blocks));
}

Task<BlocksRead> read_blocks(Env& env, Files files, const Location& location, pool::Address address,
                             uint32_t count) {
  CHECK(address.slot + count <= location.blocks);
  BlocksRead read;
  bool failed = false;
  try {
    read.run = co_await read_unchecked(env, files, location, address.slot, count, failed);
  } catch (const Error&) {
    probe("poolstore.read_error");
    failed = true;
    read.run = {Bytes::zeros(count * sizeof(pool::Seal)), Bytes::allocate(count * kBlockBytes)};
    std::fill_n(read.run.data.mutable_data(), read.run.data.size(), 0);
  }
  const pool::Seal bad = failed ? pool::kUnreadableSeal : pool::Seal();
  for (uint32_t i = 0; i < count; ++i) {
    if (is_intact(address + i, read.run.seal(i), read.run.block(i))) continue;
    // The seals may be a part of the table, which other reads share.
    if (std::exchange(read.intact, false)) read.run.seals = Bytes::copy(read.run.seals);
    std::ranges::copy(bytes_of(bad), read.run.seals.mutable_data() + i * sizeof(pool::Seal));
    std::fill_n(read.run.data.mutable_data() + i * kBlockBytes, kBlockBytes, 0);
    location.table = {};
  }
  co_return read;
}

}  // namespace millpond::poolstore
