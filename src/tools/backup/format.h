// A backup: what a snapshot holds that its base does not. docs/dev/formats/backup.md has the
// layout.
//
// It is written and read in one pass, so it can go through a pipe. Each checksum continues the one
// before, so no record can be lost, repeated or taken from another file unnoticed.
#pragma once

#include <iosfwd>
#include <optional>
#include <string>

#include "runtime/base/bytes.h"
#include "runtime/base/units.h"

namespace millpond::backup {

inline constexpr uint64_t kMaxDataBytes = kMiB;

struct Label {
  uint64_t size = 0;
  uint64_t identity = 0;
  uint64_t base_identity = 0;  // zero in a full backup
  std::string snapshot;        // the name that it gets, without its disk's
  std::string base;            // its name where the backup was made
  uint32_t created = 0;  // when the snapshot was taken, in Unix time; zero if that is not known

  bool operator==(const Label&) const = default;
};

// Whole sectors.
struct Change {
  uint64_t offset = 0;
  uint64_t length = 0;
  Bytes data;  // empty for zeros

  bool operator==(const Change&) const = default;
};

// Throws kIo.
class Writer {
 public:
  Writer(std::ostream& out, const Label& label);

  // In rising order, and not overlapping.
  void add(const Change& change);
  void finish();

 private:
  void put(ByteSpan bytes);

  std::ostream& out_;
  uint32_t checksum_ = 0;
};

// Gives nothing that it has not verified. Throws kDamaged, kInvalid for another format, or kIo.
class Reader {
 public:
  explicit Reader(std::istream& in);

  const Label& label() const { return label_; }
  // Nothing once the whole file has proved sound.
  std::optional<Change> next();

 private:
  Bytes take(size_t size);
  [[noreturn]] void refuse(std::string_view why) const;

  std::istream& in_;
  Label label_;
  uint32_t checksum_ = 0;
  uint64_t taken_ = 0;    // of the file
  uint64_t reached_ = 0;  // in the disk
};

}  // namespace millpond::backup
