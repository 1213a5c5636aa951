// A pool's copy of the key table. It lies twice in a fixed place, the last pages of the index, and
// is written over there. So a full pool takes it, and an erased key stays nowhere on the drive.
#pragma once

#include "node/pool/format.h"
#include "protocol/keys/table.h"
#include "runtime/io/env.h"

namespace millpond::poolstore {

// One call at a time.
class KeyTableFile {
 public:
  KeyTableFile(Env& env, File& file, const Superblock& superblock);

  // Until it is loaded it is empty. Throws kIo if a copy may be there, and cannot be read.
  Task<> load();
  const keys::Table& table() const { return table_; }
  const std::string& digest() const { return digest_; }
  // For how many entries.
  size_t room() const;

  // Makes both sides hold the merged table and nothing else. Throws kNoSpace or kIo.
  Task<> merge(keys::Table entries);
  // Writes the sides again that differ from the table, and returns how many did.
  Task<uint64_t> audit();

 private:
  uint64_t side_offset(uint64_t side) const { return offset_ + side * side_bytes_; }
  Task<uint64_t> write_sides(const keys::Table& table, uint64_t bytes);

  Env& env_;
  File& file_;
  uint64_t offset_;
  uint64_t side_bytes_;
  keys::Table table_;
  std::string digest_ = table_.digest();
  uint64_t sound_side_ = 0;
  bool is_sound_ = false;  // both sides are known to hold just the table
};

}  // namespace millpond::poolstore
