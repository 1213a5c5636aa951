#include "protocol/log/confirmation.h"

#include <algorithm>

#include "runtime/base/checksum.h"

namespace millpond::log {

Confirmation Confirmation::decode(ByteSpan message) {
  Confirmation decoded{.head = load<Head>(message)};
  size_t at = sizeof(Head);
  for (; message.size() - at > sizeof(uint32_t); at += sizeof(Disk))
    decoded.disks.push_back(load<Disk>(message, at));
  if (load<uint32_t>(message, at) != checksum(message.first(at)))
    throw Error(Code::kDamaged, "a confirmation fails its checksum");
  return decoded;
}

Bytes Confirmation::encode() const {
  Bytes message = Bytes::allocate(sizeof head + disks.size() * sizeof(Disk) + sizeof(uint32_t));
  uint8_t* at = std::ranges::copy(bytes_of(head), message.mutable_data()).out;
  for (const Disk& disk : disks) at = std::ranges::copy(bytes_of(disk), at).out;
  std::ranges::copy(bytes_of(checksum(ByteSpan(message.data(), at))), at);
  return message;
}

}  // namespace millpond::log
