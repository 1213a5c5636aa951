// The serial of a host's credential: protocol/cluster/serials.h says how one is chosen.
#pragma once

#include <cstdint>

namespace millpond::rpc {

// A lower serial is a time in microseconds, and has no parts.
inline constexpr uint64_t kFirstNumberedSerial = uint64_t{1} << 62;
// These bits are drawn anew whenever every credential is ended.
inline constexpr uint64_t kSerialsLot = uint64_t{0xffffff} << 24;

// Whether a revocation for every host, with that serial, ends the credential. One of another lot
// may be the higher, if it was issued after a recovery that has been forgotten.
constexpr bool ends_with_all(uint64_t through, uint64_t serial) {
  return serial <= through ||
         (through >= kFirstNumberedSerial && (serial & kSerialsLot) != (through & kSerialsLot));
}

}  // namespace millpond::rpc
