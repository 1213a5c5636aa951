// Holding files against the checksums that their publisher gave. Private to src/tools/image.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "tools/image/convert.h"
#include "tools/image/file.h"

namespace millpond::image {

// Throws kInvalid unless `file` has that SHA-256, which is in hexadecimal.
void require_sha256(const File& file, const std::string& expected, const OnProgress& on_progress);

struct Checksum {
  std::string file;    // empty if the line names none
  std::string digest;  // in lower case
};

// The lists of checksums in the archives around one image. A line that fits no member may be meant
// for the image, under another name or once it is unpacked. If there is such a line, the image
// passes only if some checksum vouches for it. All of these throw kInvalid.
class Manifests {
 public:
  explicit Manifests(const OnProgress& on_progress) : on_progress_(on_progress) {}

  // Holds an archive's members against the lists among them. An OVA's manifest must also be
  // legible, and list nothing that is missing.
  void add_archive(const std::vector<FilePtr>& members);
  // What vouches for a wrapper vouches for all that is in it.
  void unwrap(const FilePtr& wrapper);
  void require_sound(const FilePtr& file);

 private:
  const std::string& digest(const FilePtr& file, const char* algorithm);
  bool fits(const FilePtr& file, const Checksum& listed);
  bool vouches_for(const FilePtr& file);

  const OnProgress& on_progress_;
  std::map<std::pair<FilePtr, std::string>, std::string> digests_;  // by algorithm
  std::set<FilePtr> verified_;
  std::map<FilePtr, Error> contradicted_;
  std::vector<Checksum> unclaimed_;
  std::string doubt_;  // why the image needs a checksum to vouch for it
};

}  // namespace millpond::image
