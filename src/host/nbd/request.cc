#include "host/nbd/request.h"

#include <algorithm>
#include <vector>

namespace millpond::nbd {
namespace {

// Nothing for a command that is not on offer.
std::optional<uint16_t> permitted_flags(uint16_t command, const Terms& terms) {
  switch (command) {
    case kCmdRead:
      return terms.structured_replies ? kFlagFua | kFlagDontFragment : kFlagFua;
    case kCmdWrite:
    case kCmdFlush:
    case kCmdTrim:
    case kCmdCache:
      return kFlagFua;
    case kCmdWriteZeroes:
      return kFlagFua | kFlagNoHole | kFlagFastZero;
    case kCmdBlockStatus:
      if (!terms.allocation && !terms.bitmap) return std::nullopt;
      return kFlagFua | kFlagOneExtent;
    default:
      return std::nullopt;
  }
}

template <Fixed T>
Bytes frame(const T& header, ByteSpan rest = {}) {
  Bytes bytes = Bytes::allocate(sizeof header + rest.size());
  std::ranges::copy(rest, std::ranges::copy(bytes_of(header), bytes.mutable_data()).out);
  return bytes;
}

// The header of a reply's only chunk, which is a `Chunk` and `rest` more bytes.
template <class Chunk>
ChunkHeader only_chunk(const Request& request, uint16_t type, size_t rest) {
  return {.type = type,
          .cookie = request.cookie,
          .length = static_cast<uint32_t>(sizeof(Chunk) - sizeof(ChunkHeader) + rest)};
}

// A client that asks for one run at a time would take longer to step over many short holes than to
// read them. So where they abound, the first run of data takes in those that follow it.
constexpr size_t kManyRuns = 32;
Run data_through_short_holes(std::span<const Run> runs) {
  constexpr uint64_t kShortHoleBytes = 64 * kKiB;
  Run first = runs.front();
  for (const Run& run : runs.subspan(1)) {
    if (run.hole && run.length >= kShortHoleBytes) break;
    first.length += run.length;
  }
  return first;
}

}  // namespace

bool is_mutation(const Request& request) {
  const uint16_t command = request.command;
  return command == kCmdWrite || command == kCmdTrim || command == kCmdWriteZeroes;
}

std::optional<Refusal> validate(const Request& request, const Terms& terms) {
  const uint16_t command = request.command;
  const uint64_t offset = request.offset;
  const uint32_t length = request.length;

  const std::optional<uint16_t> permitted = permitted_flags(command, terms);
  if (!permitted) return Refusal{kEInval, "the command is unknown, or was not negotiated"};
  if (terms.info.read_only && is_mutation(request))
    return Refusal{kEPerm, "the export is read-only"};
  if ((request.flags & ~*permitted) != 0) return Refusal{kEInval, "a flag does not apply"};
  if (command == kCmdFlush) {
    if (offset == 0 && length == 0) return std::nullopt;
    return Refusal{kEInval, "a flush takes no range"};
  }
  if ((command == kCmdRead || command == kCmdWrite) && length > kMaxPayloadBytes) {
    return Refusal{(request.flags & kFlagDontFragment) != 0 ? kEOverflow : kEInval,
                   "the payload is over 32 MiB"};
  }
  if (offset > terms.info.size || length > terms.info.size - offset) {
    return Refusal{command == kCmdWrite || command == kCmdWriteZeroes ? kENoSpc : kEInval,
                   "the range goes past the end of the export"};
  }
  if (length == 0) return Refusal{kEInval, "the range is empty"};
  if (offset % kSectorBytes != 0 || length % kSectorBytes != 0) {
    return Refusal{kEInval, "the offset and length must be multiples of 512"};
  }
  return std::nullopt;
}

std::optional<Refusal> refusal_for(const Error& error) {
  switch (error.code()) {
    case Code::kNoSpace:
      return Refusal{kENoSpc, error.what()};
    case Code::kDamaged:
    case Code::kNoKey:
      return Refusal{kEIo, error.what()};
    case Code::kDenied:
      return Refusal{kEPerm, error.what()};
    case Code::kInvalid:
      return Refusal{kEInval, error.what()};
    default:
      return std::nullopt;
  }
}

Bytes success_reply(const Request& request) { return frame(SimpleReply{.cookie = request.cookie}); }

Bytes error_reply(const Request& request, const Terms& terms, Refusal refusal) {
  if (!terms.structured_replies) {
    return frame(SimpleReply{.error = refusal.error, .cookie = request.cookie});
  }
  const Bytes why = Bytes::copy(refusal.why.substr(0, kMaxStringBytes));
  return frame(ErrorChunk{.header = only_chunk<ErrorChunk>(request, kChunkError, why.size()),
                          .error = refusal.error,
                          .message_length = static_cast<uint16_t>(why.size())},
               why);
}

Bytes read_reply(const Request& request, const Terms& terms, bool last) {
  if (!terms.structured_replies) return success_reply(request);
  ChunkHeader header = only_chunk<DataChunk>(request, kChunkOffsetData, request.length);
  if (!last) header.flags = 0;
  return frame(DataChunk{.header = header, .offset = request.offset});
}

Bytes end_of_reply(const Request& request, const Terms& terms) {
  if (!terms.structured_replies) return {};
  return frame(only_chunk<ChunkHeader>(request, kChunkNone, 0));
}

Bytes status_reply(const Request& request, uint32_t context, std::span<const Run> runs, bool last) {
  const size_t most = (request.flags & kFlagOneExtent) != 0 ? 1 : kMaxDescriptors;
  const uint32_t of_hole = context == kBitmapContextId ? 0 : kStateHole | kStateZero;
  const uint32_t of_data = context == kBitmapContextId ? kStateDirty : 0;
  Run first;
  if (most == 1 && context == kAllocationContextId && runs.size() >= kManyRuns && !runs[0].hole) {
    first = data_through_short_holes(runs);
    runs = {&first, 1};
  }
  std::vector<StatusDescriptor> descriptors;
  uint64_t covered = 0;
  for (const Run& run : runs) {
    covered += run.length;
    CHECK(run.length > 0 && covered <= request.length);
    const auto length = static_cast<uint32_t>(run.length);
    const uint32_t state = run.hole ? of_hole : of_data;
    if (!descriptors.empty() && descriptors.back().state == state) {
      descriptors.back().length = descriptors.back().length + length;
    } else if (descriptors.size() < most) {
      descriptors.push_back({.length = length, .state = state});
    } else {
      break;
    }
  }
  CHECK(!descriptors.empty());
  const ByteSpan body(reinterpret_cast<const uint8_t*>(descriptors.data()),
                      descriptors.size() * sizeof(StatusDescriptor));
  ChunkHeader header = only_chunk<StatusChunk>(request, kChunkBlockStatus, body.size());
  if (!last) header.flags = 0;
  return frame(StatusChunk{.header = header, .context = context}, body);
}

Task<> skip(Stream& stream, uint64_t bytes) {
  while (bytes > 0) bytes -= (co_await stream.read_some(1, std::min(bytes, 64 * kKiB))).size();
}

}  // namespace millpond::nbd
