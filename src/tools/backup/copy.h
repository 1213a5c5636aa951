// Between an NBD export and a backup. These block.
#pragma once

#include <functional>
#include <vector>

#include "tools/backup/format.h"

namespace millpond::backup {

// Is given the share of the disk that is done, and may throw.
using OnProgress = std::function<void(double)>;

// This and `apply` return how many bytes of data the backup holds. `uri` is the snapshot that
// `label` describes, and `base` the printed name of its base. `check` is called whenever a
// connection has opened: each stays with its snapshot.
uint64_t save(const std::string& uri, const std::string& base, const Label& label,
              std::ostream& out, const OnProgress& on_progress, const std::function<void()>& check);
// Likewise, but writes every one of the snapshot's `size` bytes as it is.
void stream(const std::string& uri, uint64_t size, std::ostream& out, const OnProgress& on_progress,
            const std::function<void()>& check);
// `uri` is a copy of the base, or zeros. A failure leaves it partly changed.
uint64_t apply(Reader& reader, const std::string& uri, const OnProgress& on_progress);
// Makes the disk `uri` equal to what `server` serves, by writing only the blocks that differ.
// Returns how many bytes those are.
uint64_t write_differences(const std::vector<std::string>& server, const std::string& uri,
                           uint64_t size, const OnProgress& on_progress);

// New contents for ranges of any alignment.
struct Patch {
  struct Range {
    uint64_t offset = 0;
    uint64_t length = 0;
    bool is_zeros = false;
  };

  std::vector<Range> ranges;  // in rising order, and not overlapping
  // Gives that part of the data of the range with that index.
  std::function<std::string(size_t index, uint64_t skipped, uint64_t length)> read;
};
// Likewise, for only the ranges of `patch`.
uint64_t write_differences(const Patch& patch, const std::string& uri, uint64_t size,
                           const OnProgress& on_progress);

}  // namespace millpond::backup
