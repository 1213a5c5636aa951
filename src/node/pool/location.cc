#include "node/pool/location.h"

#include <algorithm>
#include <tuple>

#include "node/drive/salvage.h"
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

// Blocks of a segment as it is stored, in one buffer. One that cannot be read is zeros, and sets
// `failed`.
Task<Bytes> read_stored(File& file, const Runs& runs, uint64_t first, uint64_t count,
                        bool& failed) {
  const Bytes buffer = Bytes::allocate_aligned(count * kBlockBytes);
  uint64_t at = 0;
  for (const Run& run : runs) {
    const uint64_t from = std::max(first, at);
    const uint64_t to = std::min(first + count, at + run.count);
    if (from < to) {
      const Bytes part = buffer.slice((from - first) * kBlockBytes, (to - from) * kBlockBytes);
      const uint64_t offset = (run.first + from - at) * kBlockBytes;
      if (!co_await drive::salvage_into(file, offset, part)) failed = true;
    }
    at += run.count;
  }
  co_return buffer;
}

Task<Bytes> salvage_table(File& file, const Location& location, bool& failed) {
  return read_stored(file, location.runs, 0, table_blocks(location.form, location.blocks), failed);
}

// The location keeps it, if all of it could be read.
Task<Bytes> load_table(File& file, const Location& location, bool& failed) {
  if (!location.reading_table) location.reading_table = std::make_shared<Semaphore>();
  const Semaphore::Permit turn = co_await location.reading_table->acquire();
  if (!location.table.empty()) co_return location.table;
  const Bytes table = co_await salvage_table(file, location, failed);
  if (!failed) location.table = table;
  co_return table;
}

Task<pool::SealedRun> read_interleaved(File& file, const Location& location, uint32_t slot,
                                       uint32_t count, bool& failed) {
  constexpr uint64_t kRecordBytes = sizeof(pool::Seal) + kBlockBytes;
  const uint64_t begin = slot * kRecordBytes;
  const uint64_t first = begin / kBlockBytes;
  const uint64_t end = ceil_div(begin + count * kRecordBytes, kBlockBytes);
  const Bytes stored = co_await read_stored(file, location.runs, first, end - first, failed);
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
                                   uint32_t count, bool& failed) {
  Task<Bytes> data =
      read_stored(file, location.runs, seal_blocks(location.blocks) + slot, count, failed);
  if (location.blocks == 1) co_return {Bytes::copy(bytes_of(location.only_seal)), co_await data};
  if (!location.table.empty()) co_return {seals_in(location.table, slot, count), co_await data};
  std::vector<Task<Bytes>> reads;
  reads.push_back(load_table(file, location, failed));
  reads.push_back(std::move(data));
  std::vector<Bytes> both = co_await gather(env, std::move(reads));
  co_return {seals_in(both[0], slot, count), std::move(both[1])};
}

// Where some bytes of a block are, and where they go.
struct Spot {
  bool is_own = false;  // the position is within the segment, and not the log
  uint64_t position = 0;
  uint64_t length = 0;
  uint8_t* to = nullptr;
  // Unless the first is zero, they lie this far into the data of a compressed record of that size.
  uint64_t compressed_bytes = 0;
  uint64_t skipped = 0;

  uint64_t end() const { return position + (compressed_bytes == 0 ? length : compressed_bytes); }
  // The last part of a compressed record comes first, so that the record is unpacked only once.
  auto order() const { return std::tuple(is_own, position, ~skipped); }
};

// Zeros for what is not there. A table that is not this segment's may name any place.
Task<Bytes> read_around(Files files, const Runs& runs, bool is_own, uint64_t start, uint64_t end,
                        bool& failed) {
  if (is_own && end <= blocks_of(runs) * kBlockBytes) {
    co_return co_await read_stored(files.pool, runs, start / kBlockBytes,
                                   (end - start) / kBlockBytes, failed);
  }
  if (!is_own && files.log != nullptr && end <= files.log->size()) {
    const Bytes bytes = Bytes::allocate_aligned(end - start);
    if (!co_await drive::salvage_into(*files.log, start, bytes)) failed = true;
    co_return bytes;
  }
  co_return Bytes::zeros(end - start);
}

Task<> read_spots(Files files, const Runs& runs, std::span<const Spot> spots, bool& failed) {
  const uint64_t start = round_down(spots.front().position, kBlockBytes);
  const uint64_t end = round_up(std::ranges::max(spots, {}, &Spot::end).end(), kBlockBytes);
  const Bytes bytes = co_await read_around(files, runs, spots.front().is_own, start, end, failed);
  Bytes unpacked;
  uint64_t unpacked_from = 0;
  for (const Spot& spot : spots) {
    ByteSpan data = ByteSpan(bytes).subspan(spot.position - start, spot.end() - spot.position);
    if (spot.compressed_bytes != 0) {
      if (std::exchange(unpacked_from, spot.position) != spot.position) {
        probe("poolstore.unpacked");
        unpacked = Bytes::allocate(spot.skipped + spot.length);
        if (!log::unpack(data, {unpacked.mutable_data(), unpacked.size()})) {
          unpacked = Bytes::zeros(unpacked.size());
        }
      }
      if (spot.skipped + spot.length > unpacked.size()) continue;
      data = ByteSpan(unpacked).subspan(spot.skipped);
    }
    std::copy_n(data.data(), spot.length, spot.to);
  }
}

Task<> gather_spots(Env& env, Files files, const Runs& runs, std::vector<Spot> spots,
                    bool& failed) {
  std::ranges::sort(spots, {}, &Spot::order);
  std::vector<Task<>> reads;
  for (size_t first = 0, next = 1; first < spots.size(); ++next) {
    if (next < spots.size() && spots[next].is_own == spots[first].is_own &&
        spots[next].position <= spots[next - 1].end() + kLongestGap &&
        spots[next].position < spots[first].position + kLongestGather) {
      continue;
    }
    reads.push_back(read_spots(files, runs, std::span(spots).subspan(first, next - first), failed));
    first = next;
  }
  co_await run_all(env, std::move(reads), kGathersAtOnce);
}

// Of the plain slots from `slot` that fill `data`. It zeroes what they leave out.
std::vector<Spot> find_spots(const Location& location, ByteSpan table, uint32_t slot, Bytes& data) {
  const uint32_t count = data.size() / kBlockBytes;
  std::vector<Spot> spots;
  spots.reserve(count);
  const auto add_logged = [&](Place place, uint8_t* to) {
    const Spot spot{.position = place.sector * kSectorBytes,
                    .length = place.length(),
                    .to = to + place.start(),
                    .compressed_bytes = place.packed_sectors * kSectorBytes,
                    .skipped = place.sectors_into_data * kSectorBytes};
    if (!place.is_own() && spot.length > 0 &&
        std::max(spot.compressed_bytes, spot.skipped) < log::kMaxRecordBytes) {
      spots.push_back(spot);
    }
  };
  uint64_t next_own = table_blocks(location.form, location.blocks);
  for (uint32_t i = 0; i < slot + count; ++i) {
    const Place place = place_in(table, location.blocks, i);
    if (place.is_own()) ++next_own;
    if (i < slot) continue;
    uint8_t* to = data.mutable_data() + (i - slot) * kBlockBytes;
    if (place.is_own()) {
      spots.push_back({true, (next_own - 1) * kBlockBytes, kBlockBytes, to});
      continue;
    }
    std::fill_n(to, kBlockBytes, 0);
    add_logged(place, to);
    if (location.form == Form::kPaired) {
      add_logged(place_in(table, location.blocks, location.blocks + i), to);
    }
  }
  return spots;
}

Task<pool::SealedRun> read_scattered(Env& env, Files files, const Location& location, uint32_t slot,
                                     uint32_t count, bool& failed) {
  Bytes table = location.table;
  if (table.empty()) table = co_await load_table(files.pool, location, failed);
  pool::SealedRun run{seals_in(table, slot, count), Bytes::allocate(count * kBlockBytes)};
  co_await gather_spots(env, files, location.runs, find_spots(location, table, slot, run.data),
                        failed);
  co_return run;
}

// A slot for which the table is damaged comes out as a plain block of zeros.
Task<pool::SealedRun> read_packed(Env& env, Files files, const Location& location, uint32_t slot,
                                  uint32_t count, bool& failed) {
  Bytes table = location.table;
  if (table.empty()) table = co_await load_table(files.pool, location, failed);
  const auto find = [&](uint32_t i) {
    return stretches_in(table, location.form, location.blocks, slot + i);
  };
  bool is_unbroken = location.form == Form::kPacked;
  const auto size_of = [&](uint32_t i) -> uint64_t {
    const auto [first, second] = find(i);
    is_unbroken &= first.length > 0;
    return first.length + second.length > 0 ? first.length + second.length : kBlockBytes;
  };
  pool::SealedRun run{seals_in(table, slot, count), {}, pool::bounds_of(count, size_of)};
  const uint64_t data_at = table_bytes(location.form, location.blocks);
  const uint64_t start = data_at + find(0)[0].position;
  const uint64_t end = start + run.start(count);
  if (is_unbroken && end <= blocks_of(location.runs) * kBlockBytes) {
    const uint64_t first = start / kBlockBytes;
    const Bytes stored = co_await read_stored(files.pool, location.runs, first,
                                              ceil_div(end, kBlockBytes) - first, failed);
    run.data = stored.slice(start % kBlockBytes, end - start);
    co_return run;
  }
  run.data = Bytes::allocate(end - start);
  std::vector<Spot> spots;
  spots.reserve(count);
  for (uint32_t i = 0; i < count; ++i) {
    size_t at = run.start(i);
    for (const Stretch& stretch : find(i)) {
      if (stretch.length == 0) continue;
      const uint64_t position = stretch.position + (stretch.is_own ? data_at : 0);
      spots.push_back(
          {stretch.is_own != 0, position, stretch.length, run.data.mutable_data() + at});
      at += stretch.length;
    }
    std::fill_n(run.data.mutable_data() + at, run.start(i + 1) - at, 0);
  }
  co_await gather_spots(env, files, location.runs, std::move(spots), failed);
  co_return run;
}

Task<pool::SealedRun> read_unchecked(Env& env, Files files, const Location& location, uint32_t slot,
                                     uint32_t count, bool& failed) {
  if (is_packed(location.form)) return read_packed(env, files, location, slot, count, failed);
  if (is_scattered(location.form)) return read_scattered(env, files, location, slot, count, failed);
  if (location.form == Form::kInterleaved && location.blocks > 1) {
    return read_interleaved(files.pool, location, slot, count, failed);
  }
  return read_aligned(env, files.pool, location, slot, count, failed);
}

}  // namespace

Task<Bytes> read_table(File& pool, const Location& location) {
  bool failed = false;
  const Bytes table = co_await salvage_table(pool, location, failed);
  if (failed) throw Error(Code::kIo, "a segment's table cannot be read");
  co_return table;
}

Task<BlocksRead> read_blocks(Env& env, Files files, const Location& location, pool::Address address,
                             uint32_t count) {
  CHECK(address.slot + count <= location.blocks);
  bool failed = false;
  BlocksRead read{co_await read_unchecked(env, files, location, address.slot, count, failed)};
  if (failed) probe("poolstore.read_error");
  const pool::Seal bad = failed ? pool::kUnreadableSeal : pool::Seal();
  for (uint32_t i = 0; i < count; ++i) {
    if (is_intact(address + i, read.run.seal(i), read.run.block(i))) continue;
    // The seals may be a part of the table, which other reads share.
    if (std::exchange(read.intact, false)) read.run.seals = Bytes::copy(read.run.seals);
    std::ranges::copy(bytes_of(bad), read.run.seals.mutable_data() + i * sizeof(pool::Seal));
    std::fill_n(read.run.data.mutable_data() + read.run.start(i), read.run.size(i), 0);
    location.table = {};
  }
  co_return read;
}

}  // namespace millpond::poolstore
