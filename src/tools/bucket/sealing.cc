#include "tools/bucket/sealing.h"

#include "protocol/keys/secret.h"
#include "protocol/packing/cipher.h"
#include "protocol/packing/compression.h"
#include "runtime/base/checksum.h"
#include "tools/bucket/names.h"

namespace millpond::bucket {
namespace {

constexpr uint32_t kFormatVersion = 1;
constexpr uint64_t kIndexFrame = UINT64_MAX;
constexpr size_t kMacBytes = sizeof(packing::Mac);

struct MessageHeader {
  uint32_t checksum = 0;  // of the rest, which tells damage from a key that is lacking
  uint32_t version = kFormatVersion;
  KeyId key;
  uint64_t message_bytes = 0;

  uint32_t expected_checksum(const std::string& name) const {
    return millpond::checksum(bytes_of(*this).subspan(sizeof checksum),
                              millpond::checksum(bytes_in(name)));
  }
};
static_assert(sizeof(MessageHeader) == 40);

packing::Secret object_secret(const DiskKey& key, const std::string& name) {
  return keys::derive(key.secret, "bucket", bytes_in(name));
}

packing::Nonce nonce_of(uint64_t frame) {
  packing::Nonce nonce{};
  std::ranges::copy(bytes_of(frame), nonce.begin());
  return nonce;
}

// `to` has room for `data` and a MAC. Returns how much it took.
size_t seal_frame(const packing::Secret& secret, uint64_t frame, ByteSpan data, uint8_t* to) {
  const uint64_t data_bytes = data.size();
  uint8_t* body = to + kMacBytes;
  if (frame != kIndexFrame) data = packing::compress(data, packing::Effort::kThorough, body).bytes;
  std::ranges::copy(packing::encrypt(secret, nonce_of(frame), bytes_of(data_bytes), data, body),
                    to);
  return kMacBytes + data.size();
}

bool decrypt_frame(const packing::Secret& secret, uint64_t frame, uint64_t data_bytes,
                   ByteSpan sealed, uint8_t* to) {
  return sealed.size() >= kMacBytes && sealed.size() - kMacBytes <= data_bytes &&
         packing::decrypt(secret, nonce_of(frame), bytes_of(data_bytes), sealed.subspan(kMacBytes),
                          load<packing::Mac>(sealed), to);
}

bool expand(ByteSpan compressed, std::span<uint8_t> to) {
  using enum packing::Codec;
  return packing::decompress({compressed.empty() ? kZeros : kZstd, compressed}, to);
}

}  // namespace

Bytes seal_message(const DiskKey& key, const std::string& name,
                   const google::protobuf::MessageLite& message) {
  std::string plain;
  if (!message.SerializeToString(&plain)) {
    throw Error(Code::kInvalid, "{} would list more ranges than fit in 2 GiB", name);
  }
  MessageHeader header{.key = key.id, .message_bytes = plain.size()};
  header.checksum = header.expected_checksum(name);
  Bytes object = Bytes::allocate(sizeof header + kMacBytes + plain.size());
  uint8_t* body = std::ranges::copy(bytes_of(header), object.mutable_data()).out;
  const size_t size = seal_frame(object_secret(key, name), 0, bytes_in(plain), body);
  return object.slice(0, sizeof header + size);
}

DiskKey open_message(Keyring& keys, const std::string& name, ByteSpan object,
                     google::protobuf::MessageLite& message) {
  if (object.size() <= sizeof(MessageHeader) + kMacBytes) throw damaged_object(name);
  const auto header = load<MessageHeader>(object);
  if (header.checksum != header.expected_checksum(name)) throw damaged_object(name);
  if (header.version != kFormatVersion) {
    throw Error(Code::kInvalid, "the bucket's object {} needs a later release of Millpond", name);
  }
  const DiskKey key = keys.find(header.key, name);
  const ByteSpan sealed = object.subspan(sizeof header);
  Bytes plain = Bytes::allocate(sealed.size() - kMacBytes);
  bool is_sound = decrypt_frame(object_secret(key, name), 0, header.message_bytes, sealed,
                                plain.mutable_data());
  if (is_sound && plain.size() != header.message_bytes) {
    const Bytes compressed = std::exchange(plain, Bytes::allocate(header.message_bytes));
    is_sound = expand(compressed, {plain.mutable_data(), plain.size()});
  }
  if (!is_sound || !message.ParseFromArray(plain.data(), static_cast<int>(plain.size()))) {
    throw damaged_object(name);
  }
  return key;
}

Bytes seal_pack(const DiskKey& key, const std::string& name, ByteSpan data) {
  const packing::Secret secret = object_secret(key, name);
  std::vector<uint32_t> sizes(ceil_div(data.size(), kFrameBytes));
  size_t end = PackOpener::index_bytes(data.size());
  Bytes object = Bytes::allocate(end + data.size() + sizes.size() * kMacBytes);
  for (size_t frame = 0; frame < sizes.size(); ++frame) {
    const ByteSpan rest = data.subspan(frame * kFrameBytes);
    sizes[frame] = seal_frame(secret, frame, rest.first(std::min(rest.size(), kFrameBytes)),
                              object.mutable_data() + end);
    end += sizes[frame];
  }
  seal_frame(secret, kIndexFrame,
             {reinterpret_cast<const uint8_t*>(sizes.data()), sizes.size() * sizeof(uint32_t)},
             object.mutable_data());
  return object.slice(0, end);
}

uint64_t PackOpener::index_bytes(uint64_t data_bytes) {
  return kMacBytes + ceil_div(data_bytes, kFrameBytes) * sizeof(uint32_t);
}

PackOpener::PackOpener(const DiskKey& key, std::string name, uint64_t data_bytes, ByteSpan start)
    : name_(std::move(name)),
      secret_(object_secret(key, name_)),
      data_bytes_(data_bytes),
      starts_{index_bytes(data_bytes)} {
  std::vector<uint8_t> index(starts_[0] - kMacBytes);
  if (start.size() < starts_[0] ||
      !decrypt_frame(secret_, kIndexFrame, index.size(), start.first(starts_[0]), index.data())) {
    throw damaged_object(name_);
  }
  for (const uint32_t size : load_all<uint32_t>(index)) starts_.push_back(starts_.back() + size);
}

Range PackOpener::place_of(size_t first, size_t last) const {
  return {starts_[first], starts_[last + 1] - starts_[first]};
}

uint64_t PackOpener::data_bytes_of(size_t frame) const {
  return std::min(kFrameBytes, data_bytes_ - frame * kFrameBytes);
}

void PackOpener::open(size_t frame, ByteSpan part, uint64_t part_offset, uint8_t* to) const {
  const Range place = place_of(frame, frame);
  if (place.end() - part_offset > part.size()) throw damaged_object(name_);
  const ByteSpan sealed = part.subspan(place.offset - part_offset, place.length);
  const uint64_t size = data_bytes_of(frame);
  const bool is_compressed = sealed.size() != kMacBytes + size;
  std::array<uint8_t, kFrameBytes> scratch;
  bool is_sound = decrypt_frame(secret_, frame, size, sealed, is_compressed ? scratch.data() : to);
  if (is_sound && is_compressed) {
    const ByteSpan compressed(scratch.data(), sealed.size() - kMacBytes);
    is_sound = expand(compressed, {to, size});
  }
  if (!is_sound) throw damaged_object(name_);
}

}  // namespace millpond::bucket
