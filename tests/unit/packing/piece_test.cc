#include "protocol/packing/piece.h"

#include <dlfcn.h>
#include <fmt/format.h>
#include <gmock/gmock.h>
#include <zstd.h>

#include <random>

#include "protocol/packing/cipher.h"
#include "runtime/base/checksum.h"

namespace {
bool zstd_is_faulty = false;
}

// NOLINTBEGIN(readability-identifier-naming): the names are those of the library's header
// The library's, but it can be made to compress other bytes than it is given.
extern "C" size_t ZSTD_compressCCtx(ZSTD_CCtx* cctx, void* dst, size_t dstCapacity, const void* src,
                                    size_t srcSize, int compressionLevel) {
  static const auto kReal =
      reinterpret_cast<decltype(&ZSTD_compressCCtx)>(dlsym(RTLD_NEXT, "ZSTD_compressCCtx"));
  std::string data(static_cast<const char*>(src), srcSize);
  if (zstd_is_faulty) data.back() ^= 1;
  return kReal(cctx, dst, dstCapacity, data.data(), srcSize, compressionLevel);
}
// NOLINTEND(readability-identifier-naming)

namespace millpond::packing {
namespace {

const Key kKey{{.owner = 7}, {1, 2, 3}};
constexpr uint64_t kBlock = 9;

Bytes noise(size_t size, uint64_t seed, unsigned values = 256) {
  std::mt19937_64 dice(seed);
  Bytes data = Bytes::allocate(size);
  std::generate_n(data.mutable_data(), size, [&] { return dice() % values; });
  return data;
}

Bytes prose(size_t size) {
  std::string text;
  while (text.size() < size) text += fmt::format("the payroll of week {} ", text.size());
  return Bytes::copy(text).slice(0, size);
}

Bytes packed(const Bytes& data, uint64_t offset = kBlock * kBlockBytes, const Key& key = kKey,
             Effort effort = Effort::kQuick) {
  return pack(key, offset, data, checksum(data), effort).value().pieces;
}

Result<Bytes> unpacked(ByteSpan pieces, uint64_t block = kBlock, const Keys& keys = Keys(kKey)) {
  Bytes data = noise(kBlockBytes, 0);
  try {
    unpack(keys, block, pieces, data.mutable_data());
  } catch (const Error& error) {
    return std::unexpected(error);
  }
  return data;
}

TEST(Recompression, KeepsEachPiecesKeyAndSectors) {
  const Key other{{.owner = 8, .tenant = 5}, {4, 5, 6}};
  Keys keys(kKey);
  keys.add(other);
  const Bytes both = flatten(Rope{packed(prose(1536), kBlock * kBlockBytes + 512),
                                  packed(prose(1024), kBlock * kBlockBytes + 3072, other)});
  const Packed smaller = recompress(keys, kBlock, both).value();
  EXPECT_LT(smaller.pieces.size(), both.size());
  EXPECT_EQ(smaller.checksum, checksum(smaller.pieces));
  EXPECT_EQ(*unpacked(smaller.pieces, kBlock, keys), *unpacked(both, kBlock, keys));
  const PieceList pieces = split(smaller.pieces, 2);
  EXPECT_EQ(key_of(pieces[0]), kKey.name);
  EXPECT_EQ(key_of(pieces[1]), other.name);
}

TEST(Recompression, LeavesAloneWhatItCannotShrink) {
  for (const Bytes& data : {noise(kBlockBytes, 1), Bytes::zeros(kBlockBytes)}) {
    EXPECT_EQ(recompress(Keys(kKey), kBlock, packed(data)).value().pieces, packed(data));
  }
}

TEST(Recompression, NeverGivesTheSizeOfAPlainBlock) {
  const Bytes front = packed(noise(3584, 1));
  int near_misses = 0;
  for (unsigned values = 40; values < 128; ++values) {
    for (uint64_t seed = 0; seed < 8; ++seed) {
      const Bytes back = noise(512, seed, values);
      const uint64_t at = kBlock * kBlockBytes + 3584;
      if (front.size() + packed(back, at, kKey, Effort::kUtmost).size() != kBlockBytes) continue;
      ++near_misses;
      const Bytes both = flatten(Rope{front, packed(back, at)});
      EXPECT_EQ(recompress(Keys(kKey), kBlock, both).value().pieces, both);
    }
  }
  EXPECT_GT(near_misses, 0);
}

TEST(Recompression, GivesNothingThatUnpacksToOtherBytes) {
  const Bytes piece = packed(prose(kBlockBytes));
  zstd_is_faulty = true;
  EXPECT_FALSE(recompress(Keys(kKey), kBlock, piece));
  zstd_is_faulty = false;
  EXPECT_TRUE(recompress(Keys(kKey), kBlock, piece));
}

TEST(Pieces, GiveBackAnyRunOfSectors) {
  std::mt19937_64 dice(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp): the same cases each time
  for (int round = 0; round < 400; ++round) {
    const uint64_t offset = dice() % 64 * kSectorBytes;
    const uint64_t size = (1 + dice() % 40) * kSectorBytes;
    const Bytes data = round % 4 == 0 ? prose(size) : noise(size, round, 1U << round % 3 * 4);
    const Effort effort = round % 5 < 2 ? Effort::kThorough : Effort::kQuick;
    const uint64_t before = offset % kBlockBytes;
    const uint64_t count = ceil_div(before + size, kBlockBytes);
    Rope blocks;
    for (const Bytes& piece : split(packed(data, offset, kKey, effort), count)) {
      EXPECT_NE(piece.size(), kBlockBytes);
      blocks.push_back(unpacked(piece, offset / kBlockBytes + blocks.size()).value());
    }
    const Rope expected{Bytes::zeros(before), data,
                        Bytes::zeros(count * kBlockBytes - before - size)};
    ASSERT_TRUE(flatten(blocks) == flatten(expected)) << round;
  }
}

TEST(Pieces, TwoMakeOneBlock) {
  const Bytes data = prose(kBlockBytes);
  const Rope both{packed(data.slice(0, 1024)),
                  packed(data.slice(1024), kBlock * kBlockBytes + 1024)};
  EXPECT_TRUE(unpacked(flatten(both)).value() == data);
}

TEST(Pieces, AreSmallerAndShowNoText) {
  const Bytes quick = packed(prose(kBlockBytes));
  EXPECT_LT(quick.size(), kBlockBytes / 2);
  EXPECT_LT(packed(prose(kBlockBytes), 0, kKey, Effort::kThorough).size(), quick.size());
  EXPECT_FALSE(quick.text().contains("payroll"));
  const Bytes random = noise(kBlockBytes, 1);
  EXPECT_EQ(packed(random).size(), kMostPieceBytes);
  EXPECT_FALSE(packed(random).text().contains(random.text().substr(100, 8)));
  EXPECT_FALSE(holds_zeros(quick));
  EXPECT_TRUE(holds_zeros(packed(Bytes::zeros(kBlockBytes))));
}

TEST(Pieces, ShrinkWhereverNoiseHasZerosOrRepeats) {
  for (size_t at = 0; at < kBlockBytes / 2; at += 37) {
    Bytes padded = noise(kBlockBytes, at);
    std::fill_n(padded.mutable_data() + at, kSectorBytes, 0);
    EXPECT_LT(packed(padded).size(), kBlockBytes) << at;
  }
  for (const size_t period : {256, 512, 1024, 2048}) {
    const Bytes repeated = flatten(Rope(kBlockBytes / period, noise(period, period)));
    EXPECT_LT(packed(repeated).size(), kBlockBytes) << period;
  }
}

TEST(Pieces, ShrinkIfNoiseRepeatsNearby) {
  Rope parts;
  for (uint64_t seed = 0; seed < 64; ++seed) parts.insert(parts.end(), 2, noise(32, seed));
  EXPECT_LT(packed(flatten(parts)).size(), kBlockBytes);
}

// Half of it is zeros but for the samples, so any codec that was tried would have shrunk it.
TEST(Pieces, ThatLookRandomAreNotTried) {
  Bytes data = noise(kBlockBytes, 1);
  for (size_t at = 0; at < kBlockBytes; at += 64) {
    if (at < kBlockBytes / 2) std::fill_n(data.mutable_data() + at + 4, 60, 0);
  }
  EXPECT_EQ(packed(data).size(), kMostPieceBytes);
}

// As after a restore, a takeover, or the resuming of a machine from a snapshot. A stream cipher
// would give away the difference.
TEST(Pieces, OfOnePlaceShareNoKeyStream) {
  const Bytes first = noise(kBlockBytes, 1);
  Bytes second = Bytes::copy(first);
  second.mutable_data()[kBlockBytes - 1] ^= 1;
  const Bytes one = packed(first);
  const Bytes other = packed(second);
  size_t same = 0;
  for (size_t i = kPieceHeaderBytes; i < one.size(); ++i) same += one.data()[i] == other.data()[i];
  EXPECT_LT(same, kBlockBytes / 64);
}

TEST(Pieces, AreRefusedAtAnotherPlaceOrWithAnyBitChanged) {
  const Bytes piece = packed(prose(1024), kBlock * kBlockBytes + 512);
  EXPECT_FALSE(unpacked(piece, kBlock + 1));
  for (size_t bit = 0; bit < piece.size() * 8; ++bit) {
    Bytes changed = Bytes::copy(piece);
    changed.mutable_data()[bit / 8] ^= 1U << bit % 8;
    const Result<Bytes> result = unpacked(changed);
    ASSERT_FALSE(result) << bit;
    EXPECT_NE(result.error().code(), Code::kDamaged);
  }
}

TEST(Pieces, NameAKeyThatIsMissingOrWrong) {
  const Bytes piece = packed(prose(kBlockBytes));
  std::vector<KeyName> names;
  list_keys(flatten({piece, piece}), names);
  EXPECT_EQ(names, std::vector{kKey.name});
  for (const Keys& keys : {Keys(), Keys({kKey.name, {4}})}) {
    const Error error = unpacked(piece, kBlock, keys).error();
    EXPECT_EQ(error.code(), Code::kNoKey);
    EXPECT_THAT(error.what(), testing::HasSubstr("key 0000000000000007 of tenant default"));
  }
}

TEST(Pieces, AreNotGivenForDataThatHasChangedSinceItArrived) {
  Bytes data = Bytes::copy(prose(2 * kBlockBytes));
  const uint32_t on_arrival = checksum(data);
  data.mutable_data()[5000] ^= 1;
  EXPECT_FALSE(pack(kKey, 0, data, on_arrival));
}

// The stored form depends on it. The figures are those of RFC 8452, appendix C.2.
TEST(Cipher, IsTheStandardOne) {
  const std::array<uint8_t, 8> text{1};
  std::array<uint8_t, 8> hidden{};
  const Mac mac = encrypt({1}, {3}, {}, text, hidden.data());
  EXPECT_EQ(fmt::format("{:02x}{:02x}", fmt::join(hidden, ""), fmt::join(mac, "")),
            "c2ef328e5c71c83b843122130f7364b761e0b97427e3df28");
}

}  // namespace
}  // namespace millpond::packing
