// Between blocks as guests see them and as the pool stores them. On any thread.
#pragma once

#include "protocol/keys/ring.h"
#include "protocol/packing/piece.h"
#include "protocol/pool/protocol.h"

namespace millpond::pool {

// Of a plain block of guest data that has its checksum. Throws kDamaged if it has changed since.
Block pack(const Block& plain, const packing::Key& key,
           packing::Effort effort = packing::Effort::kQuick);

std::vector<packing::KeyName> keys_for(const SealedRun& run);

// The same blocks, all plain, with seals to match. They have been checked against their own.
SealedRun unpack(const packing::Keys& keys, Address address, const SealedRun& run);

// Checked runs, to be made plain together.
class Unpacking {
 public:
  void add(const Step& step, SealedRun run);
  std::span<SealedRun> runs() { return runs_; }

  // One of these comes next. The first gives false if the ring lacks a key, and the second throws.
  bool try_keys(keys::Ring& ring);
  Task<> get_keys(keys::Ring& ring);

  // Then one of the last two, which throw as unpack does.
  bool suits_workers(Env& env) const;
  void run();
  Task<> run_on_workers(Env& env);

 private:
  std::vector<packing::KeyName> key_names() const;

  absl::InlinedVector<Address, 2> addresses_;
  SealedRuns runs_;
  uint32_t packed_blocks_ = 0;
  packing::Keys keys_;
};

}  // namespace millpond::pool
