// The header in front of every message on a connection. See docs/dev/formats/rpc.md.
#pragma once

#include "runtime/base/bytes.h"

namespace millpond::rpc {

inline constexpr uint8_t kWireVersion = 1;

// The numbers cross the wire: never change one.
enum class Kind : uint8_t {
  kCall = 1,
  kReply = 2,
  kFailure = 3,
  kNotice = 4,
  kPing = 5,
  kPong = 6
};

struct FrameHeader {
  uint8_t version = kWireVersion;
  Kind kind{};
  uint16_t subject = 0;   // the id of a method or notice, or a failure's Code
  uint32_t call = 0;      // chosen by the caller, and repeated in the answer
  uint32_t size = 0;      // of the body that follows
  uint32_t checksum = 0;  // of the fields above, so that a damaged size is never waited for
};
static_assert(sizeof(FrameHeader) == 16);

FrameHeader with_checksum(FrameHeader header);
// Throws kDamaged, also for another version or a body above kMaxMessageBytes.
FrameHeader decode_header(ByteSpan bytes);

}  // namespace millpond::rpc
