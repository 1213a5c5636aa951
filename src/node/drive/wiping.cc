#include "node/drive/wiping.h"

namespace millpond::drive {

// A file system that keeps no count says that the file takes nothing.
Task<bool> is_untouched(File& file) {
  constexpr uint64_t kFrontBytes = 4 * kBlockBytes;
  const std::optional<File::Footprint> footprint = co_await file.footprint();
  co_return footprint && footprint->taken_bytes > 0 && footprint->taken_bytes <= kFrontBytes;
}

// A discard may leave the bytes readable. Reading first spares holes, and the drive.
Task<uint64_t> zero_out(File& file, uint64_t offset, uint64_t size) {
  const Result<Bytes> found = co_await attempt(file.read(offset, size));
  const Bytes zeros = Bytes::zeros(kBlockBytes);
  uint64_t written = 0;
  for (uint64_t start = 0, end = 0; start < size; start = end += kBlockBytes) {
    while (end < size && (!found || found->slice(end, kBlockBytes) != zeros)) end += kBlockBytes;
    if (end == start) continue;
    co_await file.write(offset + start, Bytes::zeros(end - start), File::Durability::kAtNextSync);
    written += end - start;
  }
  co_return written;
}

}  // namespace millpond::drive
