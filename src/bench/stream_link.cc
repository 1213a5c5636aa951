#include "bench/stream_link.h"

#include <absl/container/flat_hash_map.h>

#include "io/sync.h"
#include "io/task_group.h"
#include "nbd/protocol.h"

namespace millpond::bench {
namespace {

class StreamLink final : public Link {
 public:
  StreamLink(Env& env, std::unique_ptr<Stream> stream, uint64_t size)
      : stream_(std::move(stream)), size_(size), receiver_(env) {
    receiver_.spawn(receive());
  }

  uint64_t size() const override { return size_; }
  Task<Bytes> read(Range range) override { return submit(nbd::kCmdRead, range, {}); }
  Task<> write(uint64_t offset, Bytes data) override {
    co_await submit(nbd::kCmdWrite, {offset, static_cast<uint32_t>(data.size())}, data);
  }
  Task<> zero(Range range) override { co_await submit(nbd::kCmdWriteZeroes, range, {}); }
  void close() override { stream_->close(); }

 private:
  struct Pending {
    uint32_t reply_bytes = 0;
    Promise<Bytes> reply;
  };

  Task<Bytes> submit(uint16_t command, Range range, Bytes payload) {
    if (receiver_.empty()) throw Error(Code::kUnavailable, "no connection");
    stream_->write(Bytes::copy(bytes_of(nbd::Request{
        .command = command, .cookie = ++cookie_, .offset = range.offset, .length = range.length})));
    stream_->write(std::move(payload));
    Pending& pending = pending_[cookie_];
    pending.reply_bytes = command == nbd::kCmdRead ? range.length : 0;
    return pending.reply.get();
  }

  Task<> receive() {
    try {
      while (true) {
        const auto reply = load<nbd::SimpleReply>(co_await stream_->read(sizeof(nbd::SimpleReply)));
        const Pending pending = pending_.at(reply.cookie);
        if (reply.error != 0) {
          pending.reply.fail(Error(Code::kIo, "NBD error {}", uint32_t{reply.error}));
        } else {
          pending.reply.set(pending.reply_bytes == 0 ? Bytes()
                                                     : co_await stream_->read(pending.reply_bytes));
        }
        pending_.erase(reply.cookie);
      }
    } catch (const Error& error) {
      for (const auto& [cookie, pending] : pending_) pending.reply.fail(error);
    }
  }

  std::unique_ptr<Stream> stream_;
  uint64_t size_;
  uint64_t cookie_ = 0;
  absl::flat_hash_map<uint64_t, Pending> pending_;
  TaskGroup receiver_;
};

}  // namespace

Task<std::unique_ptr<Link>> connect_stream(Env& env, std::string uri) {
  constexpr std::string_view kScheme = "nbd+unix:///";
  constexpr std::string_view kQuery = "?socket=";
  const size_t query = uri.find(kQuery);
  const std::string name = uri.substr(kScheme.size(), query - kScheme.size());
  std::unique_ptr<Stream> stream = co_await env.connect(uri.substr(query + kQuery.size()));
  co_await stream->read(sizeof(nbd::Greeting));
  stream->write(Bytes::copy(bytes_of(nbd::Big32(nbd::kFixedNewstyle | nbd::kNoZeroes))));
  stream->write(Bytes::copy(bytes_of(nbd::OptionHeader{
      .option = nbd::kOptExportName, .length = static_cast<uint32_t>(name.size())})));
  stream->write(Bytes::copy(name));
  const auto reply = load<nbd::ExportReply>(co_await stream->read(sizeof(nbd::ExportReply)));
  co_return std::make_unique<StreamLink>(env, std::move(stream), reply.size);
}

}  // namespace millpond::bench
