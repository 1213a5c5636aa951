#include "protocol/log/protocol.h"

#include "runtime/base/checksum.h"

namespace millpond::log {

Bytes encode_acks(std::span<const Ack> acks) {
  Bytes message = Bytes::allocate(acks.size_bytes() + sizeof(uint32_t));
  std::memcpy(message.mutable_data(), acks.data(), acks.size_bytes());
  const uint32_t sum = checksum(ByteSpan(message).first(acks.size_bytes()));
  std::memcpy(message.mutable_data() + acks.size_bytes(), &sum, sizeof sum);
  return message;
}

std::vector<Ack> decode_acks(const Bytes& message) {
  const ByteSpan body = ByteSpan(message).first(round_down(message.size(), sizeof(Ack)));
  if (load<uint32_t>(message, body.size()) != checksum(body)) {
    throw Error(Code::kDamaged, "acknowledgements fail their checksum");
  }
  return load_all<Ack>(body);
}

pb::Release release_for(const pb::Disk& disk) {
  pb::Release release;
  release.set_disk(disk.id());
  release.set_term(disk.term());
  release.set_destaged(disk.destaged());
  *release.mutable_epochs() = disk.epochs();
  for (pb::Epoch& epoch : *release.mutable_epochs()) epoch.clear_members();
  *release.mutable_skipped_logs() = disk.skipped_logs();
  return release;
}

}  // namespace millpond::log
