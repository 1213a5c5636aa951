#include "runtime/rpc/old_release.h"

#include <array>

#include "runtime/base/checksum.h"
#include "runtime/rpc/frame.h"

namespace millpond::rpc {
namespace {

// One that takes a protobuf message, for each server of those releases: a manager, a log, a pool,
// a shard, a host and a member of etcd that waits to start.
constexpr std::array<uint16_t, 6> kMethods{0x0201, 0x0303, 0x0403, 0x0409, 0x0504, 0x0801};

}  // namespace

// A request with a wrong checksum reaches no handler. 0.6.0 answers that it is kUnavailable, and
// earlier releases that it is kDamaged.
Task<> refuse_old_release(Stream& stream) {
  const uint32_t wrong_checksum = ~checksum(ByteSpan());
  for (const uint16_t method : kMethods) {
    stream.write_copy(bytes_of(with_checksum(
        {.kind = Kind::kCall, .subject = method, .call = method, .size = sizeof wrong_checksum})));
    stream.write_copy(bytes_of(wrong_checksum));
  }
  for (size_t answers = 0; answers < kMethods.size(); ++answers) {
    const FrameHeader header = decode_header(co_await stream.read(sizeof(FrameHeader)));
    if (header.size != 0) co_await stream.read(header.size);
    if (header.kind == Kind::kFailure && header.subject == std::to_underlying(Code::kDamaged)) {
      throw Error(Code::kDenied, "it {}: {}", kOldRelease, kOldReleaseRemedy);
    }
  }
}

bool is_of_old_release(std::string_view failure) { return failure.contains(kOldRelease); }

}  // namespace millpond::rpc
