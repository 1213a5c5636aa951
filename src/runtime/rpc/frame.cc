#include "runtime/rpc/frame.h"

#include <cstddef>

#include "runtime/base/checksum.h"
#include "runtime/rpc/method.h"

namespace millpond::rpc {

namespace {

uint32_t checksum_of(const FrameHeader& header) {
  return checksum(bytes_of(header).first(offsetof(FrameHeader, checksum)));
}

}  // namespace

FrameHeader with_checksum(FrameHeader header) {
  header.checksum = checksum_of(header);
  return header;
}

FrameHeader decode_header(ByteSpan bytes) {
  const auto header = load<FrameHeader>(bytes);
  if (header.version != kWireVersion) {
    throw Error(Code::kDamaged, "the peer speaks protocol version {}, and this build speaks {}",
                header.version, kWireVersion);
  }
  if (header.checksum != checksum_of(header)) throw Error(Code::kDamaged, "a frame is damaged");
  if (header.size > kMaxMessageBytes) {
    throw Error(Code::kDamaged, "a message of {} bytes is too large", header.size);
  }
  return header;
}

}  // namespace millpond::rpc
