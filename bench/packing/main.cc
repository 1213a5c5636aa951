// What each step of packing costs for a block, on one core, and how many bytes are left.
// It takes the blocks from standard input.
#include <chrono>
#include <cstdio>
#include <map>

#include "protocol/packing/cipher.h"
#include "protocol/packing/piece.h"
#include "runtime/base/checksum.h"

namespace millpond::packing {
namespace {

// As a request's bytes are, these are in the processor's cache.
constexpr size_t kBlocksAtOnce = 32;

struct Total {
  std::chrono::duration<double, std::micro> time{};
  uint64_t bytes = 0;
  uint64_t blocks = 0;
};
using Totals = std::map<std::string, Total>;

// `step` gives the size of what it makes of block `i`.
template <class Step>
void time_step(Total& total, Step step) {
  const auto began = std::chrono::steady_clock::now();
  for (size_t i = 0; i < kBlocksAtOnce; ++i) total.bytes += step(i);
  total.time += std::chrono::steady_clock::now() - began;
  total.blocks += kBlocksAtOnce;
}

void time_steps(ByteSpan blocks, Totals& totals) {
  const auto block = [&](size_t i) { return blocks.subspan(i * kBlockBytes, kBlockBytes); };
  const Key key{{.owner = 1}, {2}};
  const Keys keys(key);
  std::array<uint8_t, kBlockBytes> to{};
  time_step(totals["encrypt"], [&](size_t i) {
    return kBlockBytes + encrypt(key.secret, {}, {}, block(i), to.data()).size();
  });
  for (const Effort effort : {Effort::kQuick, Effort::kThorough}) {
    const std::string codec = effort == Effort::kQuick ? "LZ4: " : "zstd: ";
    std::array<Bytes, kBlocksAtOnce> pieces;
    time_step(totals[codec + "pack and check"], [&](size_t i) {
      pieces[i] = pack(key, i * kBlockBytes, block(i), checksum(block(i)), effort).value().pieces;
      return pieces[i].size();
    });
    time_step(totals[codec + "unpack"], [&](size_t i) {
      unpack(keys, i, pieces[i], to.data());
      return to.size();
    });
  }
}

int run() {
  Totals totals;
  Bytes blocks = Bytes::allocate(kBlocksAtOnce * kBlockBytes);
  while (fread(blocks.mutable_data(), blocks.size(), 1, stdin) == 1) time_steps(blocks, totals);
  for (const auto& [name, total] : totals) {
    fmt::print("{:<22} {:6.2f} µs {:5} bytes\n", name,
               total.time.count() / static_cast<double>(total.blocks), total.bytes / total.blocks);
  }
  if (totals.empty()) fmt::print(stderr, "usage: packing_bench < FILE, of 128 KiB or more\n");
  return totals.empty() ? 2 : 0;
}

}  // namespace
}  // namespace millpond::packing

// NOLINTNEXTLINE(bugprone-exception-escape): an escaping error is reported well enough.
int main() { return millpond::packing::run(); }
