#include "tools/backup/copy.h"

#include <libnbd.h>

#include <algorithm>
#include <ostream>

#include "tools/backup/client.h"

namespace millpond::backup {
namespace {

constexpr size_t kBatchChanges = 32;
// A shorter range is cheaper to read than to ask about.
constexpr uint64_t kLeastMappedBytes = 64 * kKiB;

// Calls `visit(offset, length, flagged)` for each run of the range.
template <class Visit>
void for_each_run(Client& client, uint64_t offset, uint64_t length, const Visit& visit) {
  for (const uint64_t end = offset + length; offset < end;) {
    for (const Client::Run& run : client.status(offset, end - offset)) {
      visit(offset, run.length, run.flagged);
      offset += run.length;
    }
  }
}

class Saver {
 public:
  Saver(const std::string& uri, const Label& label, std::ostream& out,
        const OnProgress& on_progress, const std::function<void()>& check)
      : label_(label),
        on_progress_(on_progress),
        snapshot_(uri, {LIBNBD_CONTEXT_BASE_ALLOCATION}, check),
        writer_(out, label) {}

  void save(uint64_t offset, uint64_t length) {
    if (length < kLeastMappedBytes) return add_data(offset, length);
    for_each_run(snapshot_, offset, length, [this](uint64_t from, uint64_t bytes, bool hole) {
      hole ? add({from, bytes, {}}) : add_data(from, bytes);
    });
  }

  uint64_t finish() {
    flush();
    writer_.finish();
    return data_bytes_;
  }

 private:
  void add_data(uint64_t offset, uint64_t length) {
    for (uint64_t done = 0; done < length; done += kMaxDataBytes) {
      const uint64_t part = std::min(length - done, kMaxDataBytes);
      add({offset + done, part, Bytes::allocate(part)});
    }
  }

  void add(Change change) {
    batch_.push_back(std::move(change));
    if (batch_.size() == kBatchChanges) flush();
  }

  void flush() {
    snapshot_.read(batch_);
    for (Change& change : std::exchange(batch_, {})) {
      if (change.data.text().find_first_not_of('\0') == std::string_view::npos) change.data = {};
      if (!change.data.empty() || label_.base_identity != 0) writer_.add(change);
      data_bytes_ += change.data.size();
      on_progress_(static_cast<double>(change.offset) / static_cast<double>(label_.size));
    }
  }

  const Label& label_;
  const OnProgress& on_progress_;
  Client snapshot_;
  Writer writer_;
  std::vector<Change> batch_;
  uint64_t data_bytes_ = 0;
};

// Adds the runs of blocks in which `wanted` differs from `present`.
void add_differences(const Change& wanted, const Bytes& present, std::vector<Change>& changes) {
  enum class Block : uint8_t { kSame, kZeros, kData };
  const auto kind_at = [&](uint64_t at) {
    const std::string_view block = wanted.data.text().substr(at, kBlockBytes);
    if (block == present.text().substr(at, kBlockBytes)) return Block::kSame;
    return block.find_first_not_of('\0') == std::string_view::npos ? Block::kZeros : Block::kData;
  };
  for (uint64_t at = 0, end = 0; at < wanted.length; at = end) {
    const Block kind = kind_at(at);
    while (end < wanted.length && kind_at(end) == kind) end += kBlockBytes;
    const uint64_t length = std::min(end, wanted.length) - at;
    if (kind == Block::kSame) continue;
    changes.push_back({wanted.offset + at, length,
                       kind == Block::kData ? wanted.data.slice(at, length) : Bytes()});
  }
}

// Sets the entry of each part of kMaxDataBytes in which `side` has data.
void mark_data(Client& side, uint64_t size, std::vector<bool>& has_data) {
  for_each_run(side, 0, size, [&](uint64_t offset, uint64_t length, bool hole) {
    const uint64_t end = ceil_div(std::min(offset + length, size), kMaxDataBytes);
    for (uint64_t part = offset / kMaxDataBytes; !hole && part < end; ++part) has_data[part] = true;
  });
}

// Returns how many bytes of `wanted` the disk did not have.
uint64_t write_missing(Client& disk, const std::vector<Change>& wanted,
                       const std::vector<Change>& present) {
  std::vector<Change> changes;
  for (size_t i = 0; i < wanted.size(); ++i) add_differences(wanted[i], present[i].data, changes);
  disk.write(changes);
  uint64_t written = 0;
  for (const Change& change : changes) written += change.length;
  return written;
}

// The whole blocks that `patch` may change, in pieces that have no data yet.
std::vector<Change> pieces_under(const Patch& patch, uint64_t size,
                                 const std::vector<bool>& has_data) {
  std::vector<Change> pieces;
  uint64_t at = 0;
  for (const Patch::Range& range : patch.ranges) {
    at = std::max(at, range.offset / kBlockBytes * kBlockBytes);
    const uint64_t end = std::min(round_up(range.offset + range.length, kBlockBytes), size);
    while (at < end) {
      const uint64_t next = std::min(end, round_up(at + 1, kMaxDataBytes));
      if (!range.is_zeros || has_data[at / kMaxDataBytes]) pieces.push_back({at, next - at, {}});
      at = next;
    }
    at = pieces.empty() ? 0 : pieces.back().offset + pieces.back().length;
  }
  return pieces;
}

Change patched(const Change& present, const Patch& patch) {
  Change wanted{present.offset, present.length, Bytes::allocate(present.length)};
  auto* const bytes = reinterpret_cast<char*>(wanted.data.mutable_data());
  std::ranges::copy(present.data.text(), bytes);
  const uint64_t end = present.offset + present.length;
  auto range = std::ranges::upper_bound(patch.ranges, present.offset, {},
                                        [](const auto& each) { return each.offset + each.length; });
  for (; range != patch.ranges.end() && range->offset < end; ++range) {
    const uint64_t from = std::max(range->offset, present.offset);
    const uint64_t length = std::min(range->offset + range->length, end) - from;
    char* const to = bytes + (from - present.offset);
    if (range->is_zeros) {
      std::fill_n(to, length, '\0');
    } else {
      const auto index = static_cast<size_t>(range - patch.ranges.begin());
      std::ranges::copy(patch.read(index, from - range->offset, length), to);
    }
  }
  return wanted;
}

}  // namespace

uint64_t save(const std::string& uri, const std::string& base, const Label& label,
              std::ostream& out, const OnProgress& on_progress,
              const std::function<void()>& check) {
  Saver saver(uri, label, out, on_progress, check);
  if (label.base_identity == 0) {
    saver.save(0, label.size);
  } else {
    // On a connection of its own, or each question would have the whole chain's maps read too.
    // Hosts before 0.8.1 take only the plain name.
    Client bitmap(uri, {"qemu:dirty-bitmap:" + base, "qemu:dirty-bitmap:" + label.base}, check);
    for_each_run(bitmap, 0, label.size, [&](uint64_t offset, uint64_t length, bool dirty) {
      if (dirty) saver.save(offset, length);
    });
  }
  return saver.finish();
}

void stream(const std::string& uri, uint64_t size, std::ostream& out, const OnProgress& on_progress,
            const std::function<void()>& check) {
  Client snapshot(uri, {LIBNBD_CONTEXT_BASE_ALLOCATION}, check);
  for (uint64_t offset = 0; offset < size;) {
    std::vector<Change> batch;
    for (; offset < size && batch.size() < kBatchChanges; offset += batch.back().length) {
      const uint64_t length = std::min(size - offset, kMaxDataBytes);
      batch.push_back({offset, length, Bytes::allocate(length)});
    }
    snapshot.read(batch);
    for (const Change& piece : batch) {
      on_progress(static_cast<double>(piece.offset) / static_cast<double>(size));
      if (!(out << piece.data.text() << std::flush)) {
        throw Error(Code::kIo, "cannot write the image: {}",
                    std::generic_category().message(errno));
      }
    }
  }
}

uint64_t apply(Reader& reader, const std::string& uri, const OnProgress& on_progress) {
  Client disk(uri, {LIBNBD_CONTEXT_BASE_ALLOCATION});
  std::vector<Change> batch;
  uint64_t data_bytes = 0;
  while (std::optional<Change> change = reader.next()) {
    on_progress(static_cast<double>(change->offset) / static_cast<double>(reader.label().size));
    data_bytes += change->data.size();
    batch.push_back(std::move(*change));
    if (batch.size() == kBatchChanges) disk.write(std::exchange(batch, {}));
  }
  disk.write(batch);
  return data_bytes;
}

uint64_t write_differences(const std::vector<std::string>& server, const std::string& uri,
                           uint64_t size, const OnProgress& on_progress) {
  Client source(server);
  Client disk(uri, {LIBNBD_CONTEXT_BASE_ALLOCATION});
  std::vector<bool> has_data(ceil_div(size, kMaxDataBytes));
  for (Client* side : {&source, &disk}) mark_data(*side, size, has_data);
  uint64_t written = 0;
  for (uint64_t offset = 0; offset < size;) {
    std::vector<Change> wanted;
    std::vector<Change> present;
    for (; offset < size && wanted.size() < kBatchChanges; offset += kMaxDataBytes) {
      if (!has_data[offset / kMaxDataBytes]) continue;
      const uint64_t length = std::min(size - offset, kMaxDataBytes);
      for (auto* batch : {&wanted, &present})
        batch->push_back({offset, length, Bytes::allocate(length)});
    }
    source.read(wanted);
    disk.read(present);
    written += write_missing(disk, wanted, present);
    on_progress(static_cast<double>(std::min(offset, size)) / static_cast<double>(size));
  }
  return written;
}

uint64_t write_differences(const Patch& patch, const std::string& uri, uint64_t size,
                           const OnProgress& on_progress) {
  Client disk(uri, {LIBNBD_CONTEXT_BASE_ALLOCATION});
  std::vector<bool> has_data(ceil_div(size, kMaxDataBytes));
  mark_data(disk, size, has_data);
  const std::vector<Change> pieces = pieces_under(patch, size, has_data);
  uint64_t written = 0;
  for (size_t done = 0; done < pieces.size();) {
    std::vector<Change> present;
    for (; done < pieces.size() && present.size() < kBatchChanges; ++done) {
      const Change& piece = pieces[done];
      present.push_back({piece.offset, piece.length, Bytes::allocate(piece.length)});
    }
    disk.read(present);
    std::vector<Change> wanted;
    wanted.reserve(present.size());
    for (const Change& piece : present) wanted.push_back(patched(piece, patch));
    written += write_missing(disk, wanted, present);
    on_progress(static_cast<double>(done) / static_cast<double>(pieces.size()));
  }
  return written;
}

}  // namespace millpond::backup
