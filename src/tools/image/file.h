// An open file that holds an image, or a part of one. Private to src/tools/image.
//
// qemu-img is given these by descriptor and never by name, so it reads what was checked.
#pragma once

#include <bit>
#include <cstring>
#include <filesystem>
#include <memory>
#include <string>

#include "runtime/os/descriptor.h"

namespace millpond::image {

class File {
 public:
  // Of a regular file or a block device. Throws kInvalid for anything else.
  static std::shared_ptr<File> open(const std::filesystem::path& path, std::string name);
  // An empty file in $TMPDIR or /var/tmp, which has no name there and so cannot be left behind.
  static std::shared_ptr<File> scratch(std::filesystem::path path, std::string name);
  // All of standard input, in a scratch file.
  static std::shared_ptr<File> from_standard_input();
  static std::shared_ptr<File> in_memory(std::string_view contents, uint64_t size);

  File(os::Descriptor fd, std::filesystem::path path, std::string name);

  // Where it is, or would be if it were unpacked. The names in it are relative to that.
  const std::filesystem::path& path() const { return path_; }
  // For messages.
  const std::string& name() const { return name_; }
  // A path by which a child process opens it.
  std::string handle() const;
  int fd() const { return fd_.get(); }
  uint64_t size() const { return size_; }
  bool is_device() const;

  // Throws kInvalid if the file ends before that range does.
  void require(uint64_t offset, uint64_t length) const;
  std::string read(uint64_t offset, uint64_t length) const;
  // As much of the range as there is.
  std::string peek(uint64_t offset, uint64_t length) const;

  // To a scratch file. Zeros become holes. Throws kNoSpace before the file system is full.
  void append(std::string_view data);
  void extend_to(uint64_t size);
  // Only this reports a failed write-back, after which the file may read as zeros.
  void sync() const;

  Error damaged(std::string_view what) const;

 private:
  void store(uint64_t offset, std::string_view data);

  os::Descriptor fd_;
  std::filesystem::path path_;
  std::string name_;
  uint64_t size_;
};

using FilePtr = std::shared_ptr<File>;

// The number at `offset` of what was read, or zero past its end.
template <class T>
uint64_t little(std::string_view bytes, size_t offset) {
  T value = 0;
  if (offset + sizeof(T) <= bytes.size()) std::memcpy(&value, bytes.data() + offset, sizeof(T));
  return value;
}

template <class T>
uint64_t big(std::string_view bytes, size_t offset) {
  return std::byteswap(static_cast<T>(little<T>(bytes, offset)));
}

// A name out of a stranger's file, fit for a terminal.
std::string printable(std::string_view name);

// The file's size if there is none.
uint64_t first_nonzero_from(const File& file, uint64_t offset);

}  // namespace millpond::image
