// An image with its parents and extents, and which of those it may have. Private to
// src/tools/image.
//
// A guest chooses the first bytes of a raw image, and a stranger those of a downloaded one. So an
// image may name only what is plainly another part of itself, or what the operator has named.
#pragma once

#include <vector>

#include "tools/image/formats.h"
#include "tools/image/kind.h"

namespace millpond::image {

class Chain : Relatives {
 public:
  enum class Reach : uint8_t {
    kNowhere,  // the format was only guessed
    kOwn,      // extents that bear its name, and the `members` that the operator has named
    kAnywhere,
    kArchive,  // the `members` that it came with
  };

  Chain(FilePtr top, Kind kind, Reach reach, std::vector<FilePtr> members = {});

  // QEMU's block graph for it, which is good while files() are open. Throws kInvalid or kNotFound.
  nlohmann::json examine();
  // Those that have been opened, starting with the top one, even if examine() then threw.
  const std::vector<FilePtr>& files() const { return files_; }

 private:
  FilePtr open(const File& referrer, const std::string& name) override;
  FilePtr keep(FilePtr file) override;
  FilePtr open_own(const File& referrer, const std::filesystem::path& path,
                   const std::string& reference) const;
  Layer examine_layer(const File& file, const Kind& kind);
  Kind kind_of_parent(const File& parent, const std::string& recorded) const;

  std::vector<FilePtr> files_;
  Kind kind_;
  Reach reach_;
  std::vector<FilePtr> members_;
};

// Throws kInvalid if what is on the disk says that there should be more of it.
void require_whole_raw(const File& file, std::string_view way_out);

}  // namespace millpond::image
