// One device as both a log and a pool. docs/dev/formats/drive.md describes its label.
#pragma once

#include <string>

#include "runtime/io/env.h"

namespace millpond::node {

// A sixteenth of a drive, from 1 to 64 GiB, which holds its share of a storm. An eighth of a tiny
// one.
uint64_t usual_log_bytes(uint64_t drive_bytes);

// Parts of the device, for Env::open.
struct Division {
  std::string log_path;
  std::string pool_path;
  uint64_t log_bytes;
  Bytes label;
};

// Reads the device's label, or writes one if it is blank. A `log_bytes` of zero stands for the
// usual size. Throws kInvalid if the device holds something else.
Task<Division> divide(File& device, std::string path, uint64_t log_bytes);

// Writes the copies of the label that are bad, and returns how many were.
Task<uint64_t> audit_label(File& device, Bytes label);

}  // namespace millpond::node
