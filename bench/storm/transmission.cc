#include "storm/transmission.h"

#include <absl/cleanup/cleanup.h>
#include <absl/container/inlined_vector.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <system_error>

#include "runtime/io/task_group.h"
#include "runtime/os/os.h"

namespace millpond::bench {
namespace {

// From NBD's specification, and on purpose not from the server's headers.
constexpr uint32_t kRequestMagic = 0x25609513;
constexpr uint32_t kSimpleMagic = 0x67446698;
constexpr uint32_t kChunkMagic = 0x668e33ef;
constexpr size_t kSimpleBytes = 16;
constexpr size_t kChunkBytes = 20;
constexpr size_t kOffsetBytes = 8;
constexpr uint16_t kFua = 1;
constexpr uint16_t kLastChunk = 1;
enum class Verb : uint8_t { kRead = 0, kWrite = 1, kLeave = 2, kFlush = 3, kTrim = 4, kZero = 6 };
constexpr uint16_t kNoneChunk = 0;
constexpr uint16_t kDataChunk = 1;
constexpr uint16_t kHoleChunk = 2;
constexpr uint16_t kErrorChunkBit = 1 << 15;

template <class T>
T big_at(ByteSpan bytes, size_t offset) {
  return std::byteswap(load<T>(bytes, offset));
}

struct [[gnu::packed]] WireRequest {
  uint32_t magic;
  uint16_t flags;
  uint16_t verb;
  uint64_t cookie;
  uint64_t offset;
  uint32_t length;
};

WireRequest encode(Verb verb, uint64_t cookie, Range range) {
  const bool changes = verb == Verb::kWrite || verb == Verb::kTrim || verb == Verb::kZero;
  return {std::byteswap(kRequestMagic),
          std::byteswap<uint16_t>(changes ? kFua : 0),
          std::byteswap(static_cast<uint16_t>(verb)),
          std::byteswap(cookie),
          std::byteswap(range.offset),
          std::byteswap(range.length)};
}

void require_of_server(bool holds, std::string_view what) {
  if (!holds) throw Error(Code::kIo, "the server sent {}", what);
}

class Transmission final : public Link {
 public:
  Transmission(Env& env, os::Descriptor socket, uint64_t size)
      : fd_(socket.get()), stream_(os::adopt(env, std::move(socket))), size_(size), receiver_(env) {
    receiver_.spawn(receive());
  }

  ~Transmission() override {
    if (failure_) return;
    // With nothing in flight the socket has room. The stream would drop what it has not sent.
    const WireRequest farewell = encode(Verb::kLeave, 0, {});
    ::send(fd_, &farewell, sizeof farewell, MSG_NOSIGNAL | MSG_DONTWAIT);
  }

  uint64_t size() const override { return size_; }
  Task<Bytes> read(Range range) override { return exchange<Bytes>(Verb::kRead, range); }
  Task<> write(uint64_t offset, Bytes data) override {
    const Range range{offset, static_cast<uint32_t>(data.size())};
    return exchange<void>(Verb::kWrite, range, std::move(data));
  }
  Task<> zero(Range range) override { return exchange<void>(Verb::kZero, range); }
  Task<> trim(Range range) override { return exchange<void>(Verb::kTrim, range); }
  Task<> flush() override { return exchange<void>(Verb::kFlush, {}); }
  void close() override { stream_->close(); }

 private:
  // In the frame of its caller.
  struct Pending {
    uint64_t cookie;
    Range wanted;  // empty unless it is a read
    Bytes data;
    uint64_t arrived = 0;  // bytes of it
    uint32_t error = 0;
    bool answered = false;
    Condition done;
  };

  template <class T>
  Task<T> exchange(Verb verb, Range range, Bytes payload = {}) {
    if (failure_) throw Error(*failure_);
    Pending pending{.cookie = ++cookies_, .wanted = verb == Verb::kRead ? range : Range{}};
    pending_.push_back(&pending);
    const absl::Cleanup forget = [&] {
      pending_.erase(std::ranges::find(pending_, &pending));
      // Nobody is left to say how long the reply is.
      if (!pending.answered) end(Error(Code::kUnavailable, "a request was abandoned"));
    };
    stream_->write_copy(bytes_of(encode(verb, pending.cookie, range)));
    if (!payload.empty()) stream_->write(std::move(payload));
    co_await pending.done.wait();
    if (!pending.answered) throw Error(*failure_);
    if (pending.error != 0) {
      throw Error(Code::kIo, "{}",
                  std::generic_category().message(static_cast<int>(pending.error)));
    }
    require_of_server(pending.arrived == pending.wanted.length, "too few or too many bytes");
    if constexpr (!std::is_void_v<T>) co_return std::move(pending.data);
  }

  void end(const Error& why) {
    if (failure_) return;
    failure_ = why;
    stream_->close();
    for (Pending* pending : pending_) pending->done.notify_all();
  }

  Task<> receive() {
    try {
      while (true) co_await receive_one();
    } catch (const Error& error) {
      end(error);
    }
  }

  Task<> receive_one() {
    while (!stream_->has(kSimpleBytes)) co_await stream_->arrival();
    const ByteSpan head = stream_->take_in_place(kSimpleBytes);
    const auto magic = big_at<uint32_t>(head, 0);
    const auto word = big_at<uint32_t>(head, 4);  // an error, or a chunk's flags and type
    const auto cookie = big_at<uint64_t>(head, 8);
    if (magic == kSimpleMagic) {
      const Range wanted = word == 0 ? find(cookie).wanted : Range{};
      while (!stream_->has(wanted.length)) co_await stream_->arrival();
      if (wanted.length > 0) add(find(cookie), wanted.offset, stream_->take(wanted.length));
      find(cookie).error = word;
      co_return finish(find(cookie));
    }
    require_of_server(magic == kChunkMagic, "a reply of no known kind");
    while (!stream_->has(kChunkBytes - kSimpleBytes)) co_await stream_->arrival();
    const auto length = big_at<uint32_t>(stream_->take_in_place(kChunkBytes - kSimpleBytes), 0);
    require_of_server(length <= find(cookie).wanted.length + 2 * kBlockBytes, "too long a chunk");
    while (!stream_->has(length)) co_await stream_->arrival();
    take_chunk(find(cookie), static_cast<uint16_t>(word),
               length > 0 ? stream_->take(length) : Bytes());
    if ((word >> 16 & kLastChunk) != 0) finish(find(cookie));
  }

  static void take_chunk(Pending& pending, uint16_t type, const Bytes& body) {
    if (type == kDataChunk) {
      const auto offset = big_at<uint64_t>(body, 0);
      add(pending, offset, body.slice(kOffsetBytes));
    } else if (type == kHoleChunk) {
      const auto length = big_at<uint32_t>(body, kOffsetBytes);
      require_of_server(length <= pending.wanted.length, "too long a hole");
      add(pending, big_at<uint64_t>(body, 0), Bytes::zeros(length));
    } else if ((type & kErrorChunkBit) != 0) {
      pending.error = std::max(big_at<uint32_t>(body, 0), 1U);
    } else {
      require_of_server(type == kNoneChunk, "a chunk of no known kind");
    }
  }

  static void add(Pending& pending, uint64_t offset, Bytes piece) {
    const Range wanted = pending.wanted;
    require_of_server(wanted.contains(offset) && piece.size() <= wanted.end() - offset,
                      "bytes that were not asked for");
    const bool is_first = pending.arrived == 0;
    pending.arrived += piece.size();
    if (piece.size() == wanted.length) {
      pending.data = std::move(piece);
      return;
    }
    if (is_first) {
      // No sector may hold this, so chunks that overlap and leave a gap do not pass.
      pending.data = Bytes::allocate(wanted.length);
      std::memset(pending.data.mutable_data(), 0xff, wanted.length);
    }
    require_of_server(pending.arrived <= wanted.length, "too many bytes");
    std::memcpy(pending.data.mutable_data() + (offset - wanted.offset), piece.data(), piece.size());
  }

  Pending& find(uint64_t cookie) {
    const auto* const found = std::ranges::find(pending_, cookie, &Pending::cookie);
    require_of_server(found != pending_.end() && !(*found)->answered, "a reply to no request");
    return **found;
  }

  static void finish(Pending& pending) {
    pending.answered = true;
    pending.done.notify_all();
  }

  int fd_;  // the stream's
  std::unique_ptr<Stream> stream_;
  uint64_t size_;
  uint64_t cookies_ = 0;
  absl::InlinedVector<Pending*, 16> pending_;
  std::optional<Error> failure_;
  TaskGroup receiver_;
};

}  // namespace

std::unique_ptr<Link> transmit_on(Env& env, os::Descriptor socket, uint64_t size) {
  return std::make_unique<Transmission>(env, std::move(socket), size);
}

}  // namespace millpond::bench
