// How objects are compressed, encrypted and bound to their names. On any thread. Whatever is not
// as it was sealed, under that name, throws kDamaged.
#pragma once

#include <google/protobuf/message_lite.h>

#include "tools/bucket/keyring.h"

namespace millpond::bucket {

inline constexpr uint64_t kPackBytes = 8 * kMiB;    // of data, at most
inline constexpr uint64_t kFrameBytes = 64 * kKiB;  // the least that can be read of a pack

Bytes seal_message(const DiskKey& key, const std::string& name,
                   const google::protobuf::MessageLite& message);
// Returns the key that it took.
DiskKey open_message(Keyring& keys, const std::string& name, ByteSpan object,
                     google::protobuf::MessageLite& message);

Bytes seal_pack(const DiskKey& key, const std::string& name, ByteSpan data);

// Opens the frames of one pack, each by itself.
class PackOpener {
 public:
  // How much of its start the constructor needs.
  static uint64_t index_bytes(uint64_t data_bytes);

  PackOpener(const DiskKey& key, std::string name, uint64_t data_bytes, ByteSpan start);

  // Where the frames from `first` through `last` lie in the object.
  Range place_of(size_t first, size_t last) const;
  uint64_t data_bytes_of(size_t frame) const;
  // `part` is of the object, from `part_offset`.
  void open(size_t frame, ByteSpan part, uint64_t part_offset, uint8_t* to) const;

 private:
  std::string name_;
  packing::Secret secret_;
  uint64_t data_bytes_;
  std::vector<uint64_t> starts_;  // and the end of the last
};

}  // namespace millpond::bucket
