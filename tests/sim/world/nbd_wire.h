// The pieces of NBD's messages as text, for clients that put them together byte by byte.
#pragma once

#include <string>

#include "host/nbd/protocol.h"
#include "runtime/base/bytes.h"

namespace millpond::nbd {

template <Fixed T>
std::string wire(const T& value) {
  return std::string(Bytes::copy(bytes_of(value)).text());
}

// `text` after its length.
inline std::string counted(std::string_view text) {
  return wire(Big32(text.size())) + std::string(text);
}

}  // namespace millpond::nbd
