#include "protocol/packing/piece.h"

#include "protocol/packing/cipher.h"
#include "runtime/base/checksum.h"

namespace millpond::packing {
namespace {

struct PieceHeader {
  uint64_t owner = 0;
  uint32_t tenant = 0;
  uint16_t body_bytes = 0;
  uint8_t sectors = 0;  // how many it has, under how many of its block lie before them
  Codec codec = Codec::kNone;
  Mac mac{};

  KeyName key() const { return {owner, tenant}; }
  size_t size() const { return sizeof(PieceHeader) + body_bytes; }
  // Within its block.
  size_t start() const { return (sectors >> 4) * kSectorBytes; }
  size_t length() const { return (sectors & 15) * kSectorBytes; }
  ByteSpan described() const { return bytes_of(*this).first(offsetof(PieceHeader, mac)); }
};
static_assert(sizeof(PieceHeader) == kPieceHeaderBytes);

using BlockBuffer = std::array<uint8_t, kBlockBytes>;

Nonce nonce_of(uint64_t block) {
  Nonce nonce{};
  std::ranges::copy(bytes_of(block), nonce.begin());
  return nonce;
}

[[noreturn]] void refuse_piece() {
  throw Error(Code::kIo, "a packed block is in no form that this release knows");
}

PieceHeader header_of(ByteSpan pieces) {
  if (pieces.size() < sizeof(PieceHeader)) refuse_piece();
  const auto header = load<PieceHeader>(pieces);
  if (header.size() > pieces.size() || header.length() == 0 ||
      header.start() + header.length() > kBlockBytes || header.body_bytes > header.length()) {
    refuse_piece();
  }
  return header;
}

// Gives the piece's size.
size_t pack_piece(const Key& key, uint64_t offset, ByteSpan data, Effort effort, uint8_t* to) {
  BlockBuffer scratch;
  const auto [codec, body] = compress(data, effort, scratch.data());
  PieceHeader header{.owner = key.name.owner,
                     .tenant = key.name.tenant,
                     .body_bytes = static_cast<uint16_t>(body.size()),
                     .sectors = static_cast<uint8_t>(offset % kBlockBytes / kSectorBytes << 4 |
                                                     data.size() / kSectorBytes),
                     .codec = codec};
  header.mac = encrypt(key.secret, nonce_of(offset / kBlockBytes), header.described(), body,
                       to + sizeof header);
  std::ranges::copy(bytes_of(header), to);
  return header.size();
}

// Of the first piece, into its place in the block at `to`.
void unpack_piece(const Key& key, uint64_t block, const PieceHeader& header, ByteSpan pieces,
                  uint8_t* to) {
  const std::span place(to + header.start(), header.length());
  const ByteSpan body = pieces.subspan(sizeof header, header.body_bytes);
  BlockBuffer scratch;
  const bool is_whole = header.codec == Codec::kNone && body.size() == place.size();
  if (!decrypt(key.secret, nonce_of(block), header.described(), body, header.mac,
               is_whole ? place.data() : scratch.data())) {
    throw Error(Code::kNoKey, "{} is not the one that the block at byte {} was encrypted with",
                describe(key.name), block * kBlockBytes);
  }
  if (!is_whole && !decompress({header.codec, {scratch.data(), body.size()}}, place)) {
    refuse_piece();
  }
}

const Key& key_for(const Keys& keys, const PieceHeader& header) {
  const Key* key = keys.find(header.key());
  if (key == nullptr) throw Error(Code::kNoKey, "{} is missing", describe(header.key()));
  return *key;
}

bool unpacks_to(const Key& key, uint64_t offset, ByteSpan pieces, uint32_t data_checksum) try {
  BlockBuffer data;
  uint32_t sum = 0;
  while (!pieces.empty()) {
    const PieceHeader header = header_of(pieces);
    if (header.key() != key.name || header.start() != offset % kBlockBytes) return false;
    unpack_piece(key, offset / kBlockBytes, header, pieces, data.data());
    sum = checksum(ByteSpan(data).subspan(header.start(), header.length()), sum);
    offset += header.length();
    pieces = pieces.subspan(header.size());
  }
  return sum == data_checksum;
} catch (const Error&) {
  return false;
}

}  // namespace

std::optional<Packed> pack(const Key& key, uint64_t offset, ByteSpan data, uint32_t data_checksum,
                           Effort effort) {
  CHECK(!data.empty() && (offset | data.size()) % kSectorBytes == 0);
  const size_t count = ceil_div(offset % kBlockBytes + data.size(), kBlockBytes);
  Bytes pieces = Bytes::allocate(data.size() + count * kPieceHeaderBytes);
  size_t size = 0;
  for (size_t done = 0, length = 0; done < data.size(); done += length) {
    length = std::min(data.size() - done, kBlockBytes - (offset + done) % kBlockBytes);
    size += pack_piece(key, offset + done, data.subspan(done, length), effort,
                       pieces.mutable_data() + size);
  }
  // They may be kept for long, and are counted by their size.
  if (size < pieces.size()) pieces = Bytes::copy(pieces.slice(0, size));
  const uint32_t sum = checksum(pieces);
  if (!unpacks_to(key, offset, pieces, data_checksum)) return std::nullopt;
  return Packed{std::move(pieces), sum};
}

std::optional<Packed> recompress(const Keys& keys, uint64_t block, ByteSpan pieces) {
  std::vector<uint8_t> smaller;
  BlockBuffer data;
  for (ByteSpan left = pieces; !left.empty();) {
    const PieceHeader header = header_of(left);
    const Key& key = key_for(keys, header);
    unpack_piece(key, block, header, left, data.data());
    std::array<uint8_t, kMostPieceBytes> piece;
    const size_t size = pack_piece(key, block * kBlockBytes + header.start(),
                                   ByteSpan(data).subspan(header.start(), header.length()),
                                   Effort::kUtmost, piece.data());
    const ByteSpan better =
        size < header.size() ? ByteSpan(piece).first(size) : left.first(header.size());
    smaller.insert(smaller.end(), better.begin(), better.end());
    left = left.subspan(header.size());
  }
  // Two pieces that add up to a block would pass for a plain one.
  Packed packed{Bytes::copy(smaller.size() == kBlockBytes ? pieces : ByteSpan(smaller))};
  packed.checksum = checksum(packed.pieces);
  unpack(keys, block, pieces, data.data());
  try {
    BlockBuffer again;
    unpack(keys, block, packed.pieces, again.data());
    if (again == data) return packed;
  } catch (const Error&) {
    return std::nullopt;
  }
  return std::nullopt;
}

PieceList split(const Bytes& pieces, size_t count) {
  PieceList list;
  list.reserve(count);
  for (size_t at = 0; list.size() < count; at += list.back().size()) {
    list.push_back(pieces.slice(at, header_of(ByteSpan(pieces).subspan(at)).size()));
  }
  return list;
}

KeyName key_of(ByteSpan pieces) {
  return pieces.size() < sizeof(PieceHeader) ? KeyName() : load<PieceHeader>(pieces).key();
}

void list_keys(ByteSpan pieces, std::vector<KeyName>& names) {
  while (!pieces.empty()) {
    const PieceHeader header = header_of(pieces);
    if (std::ranges::count(names, header.key()) == 0) names.push_back(header.key());
    pieces = pieces.subspan(header.size());
  }
}

bool holds_zeros(ByteSpan piece) { return header_of(piece).codec == Codec::kZeros; }

void unpack(const Keys& keys, uint64_t block, ByteSpan pieces, uint8_t* to) {
  if (header_of(pieces).length() < kBlockBytes) std::fill_n(to, kBlockBytes, 0);
  while (!pieces.empty()) {
    const PieceHeader header = header_of(pieces);
    unpack_piece(key_for(keys, header), block, header, pieces, to);
    pieces = pieces.subspan(header.size());
  }
}

}  // namespace millpond::packing
