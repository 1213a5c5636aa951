// A file that is to be imported: unpacked, found to be whole, and held open.
#pragma once

#include <filesystem>
#include <memory>
#include <string>
#include <vector>

#include "runtime/base/error.h"
#include "tools/image/convert.h"
#include "tools/image/rbd_diff.h"

namespace millpond::image {

class File;

// The other files that the operator lets an image name.
struct Consent {
  std::vector<std::string> files;
  bool any_file = false;
};

class Source {
 public:
  // The path "-" is standard input. An empty `format` is taken from the file's ending and contents.
  // Throws kInvalid or kNotFound unless the image can be read whole, and the file has `sha256`, if
  // that is not empty.
  Source(const std::filesystem::path& path, const std::string& format, const std::string& sha256,
         const Consent& consent, const OnProgress& on_unpacking);

  // Of the disk, in whole sectors.
  uint64_t size() const { return size_; }
  // "qcow2", or "qcow2, from disk.qcow2 in vm.tar".
  std::string describe() const;
  // If it is such a stream, which the next two cannot read.
  const std::optional<RbdDiff>& rbd_diff() const { return rbd_diff_; }
  // `disk` is a new one.
  void copy_to(const Image& disk, const OnProgress& on_progress) const;
  // The command that serves it over NBD, while this lasts.
  std::vector<std::string> server() const { return {"qemu-nbd", "--read-only", graph_}; }

 private:
  // Puts the files' names in place of their handles, in what qemu-img has said.
  Error explained(const Error& error) const;

  std::vector<std::shared_ptr<File>> files_;
  std::string given_name_;
  std::string format_;
  std::string graph_;
  uint64_t size_ = 0;
  std::optional<RbdDiff> rbd_diff_;
};

}  // namespace millpond::image
