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

}  // namespace millpond::backup
