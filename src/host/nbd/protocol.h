// The NBD wire format, for servers and clients. Names follow the specification's proto.md.
#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <string_view>

#include "runtime/base/units.h"

namespace millpond::nbd {

// A big-endian integer with no alignment, so that the structs below are exactly their wire form.
template <class T>
class Big {
 public:
  Big() = default;
  Big(T value) : bytes_(std::bit_cast<Storage>(std::byteswap(value))) {}
  operator T() const { return std::byteswap(std::bit_cast<T>(bytes_)); }

 private:
  using Storage = std::array<uint8_t, sizeof(T)>;
  Storage bytes_{};
};
using Big16 = Big<uint16_t>;
using Big32 = Big<uint32_t>;
using Big64 = Big<uint64_t>;

inline constexpr uint32_t kMaxPayloadBytes = 32 * kMiB;
inline constexpr uint32_t kMaxStringBytes = 4096;

// The handshake.

inline constexpr uint64_t kGreetingMagic = 0x4e42444d41474943;  // "NBDMAGIC"
inline constexpr uint64_t kOptionMagic = 0x49484156454f5054;    // "IHAVEOPT"
inline constexpr uint64_t kOptionReplyMagic = 0x3e889045565a9;

// Flags of the greeting, and of the client's answer to it.
inline constexpr uint16_t kFixedNewstyle = 1 << 0;
inline constexpr uint16_t kNoZeroes = 1 << 1;

inline constexpr uint32_t kOptExportName = 1;
inline constexpr uint32_t kOptAbort = 2;
inline constexpr uint32_t kOptList = 3;
inline constexpr uint32_t kOptStartTls = 5;
inline constexpr uint32_t kOptInfo = 6;
inline constexpr uint32_t kOptGo = 7;
inline constexpr uint32_t kOptStructuredReply = 8;
inline constexpr uint32_t kOptListMetaContext = 9;
inline constexpr uint32_t kOptSetMetaContext = 10;

inline constexpr uint32_t kRepAck = 1;
inline constexpr uint32_t kRepInfo = 3;
inline constexpr uint32_t kRepMetaContext = 4;
inline constexpr uint32_t kRepError = 1U << 31;
inline constexpr uint32_t kRepErrUnsup = kRepError | 1;
inline constexpr uint32_t kRepErrPolicy = kRepError | 2;
inline constexpr uint32_t kRepErrInvalid = kRepError | 3;
inline constexpr uint32_t kRepErrTlsRequired = kRepError | 5;
inline constexpr uint32_t kRepErrUnknown = kRepError | 6;
inline constexpr uint32_t kRepErrTooBig = kRepError | 9;

inline constexpr uint16_t kInfoExport = 0;
inline constexpr uint16_t kInfoName = 1;
inline constexpr uint16_t kInfoBlockSize = 3;

// Transmission flags: what an export is and does.
inline constexpr uint16_t kHasFlags = 1 << 0;
inline constexpr uint16_t kReadOnly = 1 << 1;
inline constexpr uint16_t kSendFlush = 1 << 2;
inline constexpr uint16_t kSendFua = 1 << 3;
inline constexpr uint16_t kSendTrim = 1 << 5;
inline constexpr uint16_t kSendWriteZeroes = 1 << 6;
inline constexpr uint16_t kSendDf = 1 << 7;
inline constexpr uint16_t kCanMultiConn = 1 << 8;
inline constexpr uint16_t kSendCache = 1 << 10;
inline constexpr uint16_t kSendFastZero = 1 << 11;

inline constexpr std::string_view kAllocationContext = "base:allocation";
inline constexpr uint32_t kAllocationContextId = 1;
inline constexpr std::string_view kBitmapContext = "qemu:dirty-bitmap:";  // and the base's name
inline constexpr uint32_t kBitmapContextId = 2;
inline constexpr uint32_t kStateDirty = 1 << 0;
inline constexpr uint32_t kStateHole = 1 << 0;
inline constexpr uint32_t kStateZero = 1 << 1;

struct Greeting {
  Big64 magic = kGreetingMagic;
  Big64 option_magic = kOptionMagic;
  Big16 flags;
};
static_assert(sizeof(Greeting) == 18);

struct OptionHeader {
  Big64 magic = kOptionMagic;
  Big32 option;
  Big32 length;
};
static_assert(sizeof(OptionHeader) == 16);

struct OptionReply {
  Big64 magic = kOptionReplyMagic;
  Big32 option;
  Big32 type;
  Big32 length;
};
static_assert(sizeof(OptionReply) == 20);

// The answer to kOptExportName. Padding follows it unless kNoZeroes was agreed.
struct ExportReply {
  Big64 size;
  Big16 flags;
};
static_assert(sizeof(ExportReply) == 10);
inline constexpr size_t kExportReplyPadding = 124;

struct InfoExport {
  Big16 type = kInfoExport;
  ExportReply details;
};
static_assert(sizeof(InfoExport) == 12);

struct InfoBlockSize {
  Big16 type = kInfoBlockSize;
  Big32 minimum = kSectorBytes;
  Big32 preferred = kBlockBytes;
  Big32 maximum = kMaxPayloadBytes;
};
static_assert(sizeof(InfoBlockSize) == 14);

// Transmission.

inline constexpr uint32_t kRequestMagic = 0x25609513;
inline constexpr uint32_t kSimpleReplyMagic = 0x67446698;
inline constexpr uint32_t kChunkMagic = 0x668e33ef;

inline constexpr uint16_t kCmdRead = 0;
inline constexpr uint16_t kCmdWrite = 1;
inline constexpr uint16_t kCmdDisconnect = 2;
inline constexpr uint16_t kCmdFlush = 3;
inline constexpr uint16_t kCmdTrim = 4;
inline constexpr uint16_t kCmdCache = 5;
inline constexpr uint16_t kCmdWriteZeroes = 6;
inline constexpr uint16_t kCmdBlockStatus = 7;

inline constexpr uint16_t kFlagFua = 1 << 0;
inline constexpr uint16_t kFlagNoHole = 1 << 1;
inline constexpr uint16_t kFlagDontFragment = 1 << 2;
inline constexpr uint16_t kFlagOneExtent = 1 << 3;
inline constexpr uint16_t kFlagFastZero = 1 << 4;

inline constexpr uint16_t kChunkDone = 1 << 0;
inline constexpr uint16_t kChunkNone = 0;
inline constexpr uint16_t kChunkOffsetData = 1;
inline constexpr uint16_t kChunkBlockStatus = 5;
inline constexpr uint16_t kChunkError = (1 << 15) + 1;

inline constexpr uint32_t kEPerm = 1;
inline constexpr uint32_t kEIo = 5;
inline constexpr uint32_t kEInval = 22;
inline constexpr uint32_t kENoSpc = 28;
inline constexpr uint32_t kEOverflow = 75;

struct Request {
  Big32 magic = kRequestMagic;
  Big16 flags;
  Big16 command;
  Big64 cookie;
  Big64 offset;
  Big32 length;
};
static_assert(sizeof(Request) == 28);

struct SimpleReply {
  Big32 magic = kSimpleReplyMagic;
  Big32 error;
  Big64 cookie;
};
static_assert(sizeof(SimpleReply) == 16);

// Opens each chunk of a structured reply.
struct ChunkHeader {
  Big32 magic = kChunkMagic;
  Big16 flags = kChunkDone;
  Big16 type;
  Big64 cookie;
  Big32 length;
};
static_assert(sizeof(ChunkHeader) == 20);

// The data follows.
struct DataChunk {
  ChunkHeader header;
  Big64 offset;
};
static_assert(sizeof(DataChunk) == 28);

// The message follows.
struct ErrorChunk {
  ChunkHeader header;
  Big32 error;
  Big16 message_length;
};
static_assert(sizeof(ErrorChunk) == 26);

// Descriptors follow.
struct StatusChunk {
  ChunkHeader header;
  Big32 context;
};
static_assert(sizeof(StatusChunk) == 24);

struct StatusDescriptor {
  Big32 length;
  Big32 state;
};
static_assert(sizeof(StatusDescriptor) == 8);

}  // namespace millpond::nbd
