// What Ceph's `rbd export-diff` writes: the changes between two states of an image.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

namespace millpond::image {

class File;

struct RbdDiff {
  struct Extent {
    uint64_t offset = 0;
    uint64_t length = 0;
    std::optional<uint64_t> position;  // of its data in the file; none for zeros
  };

  static bool starts(const File& file);
  // Throws kInvalid unless the stream is whole.
  explicit RbdDiff(std::shared_ptr<File> stream);

  std::string data(uint64_t position, uint64_t length) const;

  std::shared_ptr<File> file;
  std::string from;   // the snapshot that it starts from; empty if it holds the whole image
  std::string to;     // the snapshot that it leads to; empty for the image's present state
  uint64_t size = 0;  // in whole sectors
  // In rising order. Those of a whole image cover it all.
  std::vector<Extent> extents;
};

}  // namespace millpond::image
