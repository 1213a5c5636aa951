#include "host/nbd/option_exchange.h"

#include "host/nbd/protocol.h"
#include "host/nbd/request.h"
#include "runtime/io/task_group.h"

namespace millpond::nbd {
namespace {

// Room for an export's name and a few context names, each of the greatest length.
constexpr uint32_t kMaxOptionBytes = 64 * kKiB;

}  // namespace

Task<uint32_t> OptionExchange::greet() {
  stream_.write(Bytes::copy(bytes_of(Greeting{.flags = kFixedNewstyle | kNoZeroes})));
  const uint32_t flags =
      load<Big32>(co_await with_timeout(scheduler_, patience_, stream_.read(sizeof(Big32))));
  if ((flags & ~uint32_t{kFixedNewstyle | kNoZeroes}) != 0) {
    throw Error(Code::kInvalid, "unknown client flags {:#x}", flags);
  }
  co_return flags;
}

Task<std::optional<Bytes>> OptionExchange::next() {
  co_await drain(kMaxUnsentBytes);
  co_return co_await with_timeout(scheduler_, patience_, read_option());
}

Task<std::optional<Bytes>> OptionExchange::read_option() {
  const auto header = load<OptionHeader>(co_await stream_.read(sizeof(OptionHeader)));
  if (header.magic != kOptionMagic || header.length > kMaxPayloadBytes) {
    throw Error(Code::kInvalid, "not an NBD option");
  }
  option_ = header.option;
  if (header.length == 0) co_return Bytes();
  if (header.length <= kMaxOptionBytes) co_return co_await stream_.read(header.length);
  co_await skip(stream_, header.length);
  co_return std::nullopt;
}

void OptionExchange::reply(uint32_t type, ByteSpan fixed, std::string_view text) {
  const auto length = static_cast<uint32_t>(fixed.size() + text.size());
  stream_.write(flatten({
      Bytes::copy(bytes_of(OptionReply{.option = option_, .type = type, .length = length})),
      Bytes::copy(fixed),
      Bytes::copy(text),
  }));
}

Task<> OptionExchange::drain(size_t unsent) {
  return with_timeout(scheduler_, patience_, stream_.drain(unsent));
}

Task<uint32_t> demand_tls(OptionExchange option_exchange) {
  const uint32_t client_flags = co_await option_exchange.greet();
  if ((client_flags & kFixedNewstyle) == 0) {
    throw Error(Code::kDenied, "TLS needs the fixed newstyle handshake");
  }
  for (;;) {
    const std::optional<Bytes> payload = co_await option_exchange.next();
    if (option_exchange.option() == kOptAbort) {
      option_exchange.reply(kRepAck);
      co_await option_exchange.drain(0);
    }
    if (option_exchange.option() == kOptExportName || option_exchange.option() == kOptAbort) {
      throw Error(Code::kDenied, "the client did not start TLS");
    }
    if (option_exchange.option() != kOptStartTls) {
      option_exchange.reply(kRepErrTlsRequired, {}, "this port requires TLS");
    } else if (!payload || !payload->empty()) {
      option_exchange.reply(kRepErrInvalid, {}, "the option is too long");
    } else {
      option_exchange.reply(kRepAck);
      co_return client_flags;
    }
  }
}

}  // namespace millpond::nbd
