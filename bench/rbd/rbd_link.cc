#include "rbd_link.h"

#include <sys/eventfd.h>
#include <unistd.h>

#include <array>

namespace millpond::bench {
namespace {

class RbdLink final : public PeerLink {
 public:
  RbdLink(Env& env, RbdImage image) : PeerLink(env), image_(std::move(image)) {
    require(rbd_set_image_notification(image_.get(), signal_, EVENT_TYPE_EVENTFD), "an eventfd");
    require(rbd_get_size(image_.get(), &size_), "reading an image's size");
    start(signal_);
  }

  ~RbdLink() override {
    stop();
    image_.reset();
    ::close(signal_);
  }

  uint64_t size() const override { return size_; }

  Task<Bytes> read(Range range) override {
    Bytes buffer = Bytes::allocate(range.length);
    co_await send(buffer, [&](rbd_completion_t completion) {
      return rbd_aio_read(image_.get(), range.offset, range.length,
                          reinterpret_cast<char*>(buffer.mutable_data()), completion);
    });
    co_return buffer;
  }

  // Durable on return, since the client's cache is off.
  Task<> write(uint64_t offset, Bytes data) override {
    co_await send(data, [&](rbd_completion_t completion) {
      return rbd_aio_write(image_.get(), offset, data.size(),
                           reinterpret_cast<const char*>(data.data()), completion);
    });
  }

  Task<> zero(Range range) override {
    co_await send({}, [&](rbd_completion_t completion) {
      return rbd_aio_write_zeroes(image_.get(), range.offset, range.length, completion, 0, 0);
    });
  }

  Task<> trim(Range range) override {
    co_await send({}, [&](rbd_completion_t completion) {
      return rbd_aio_discard(image_.get(), range.offset, range.length, completion);
    });
  }

  Task<> flush() override {
    co_await send(
        {}, [&](rbd_completion_t completion) { return rbd_aio_flush(image_.get(), completion); });
  }

 private:
  Task<> send(Bytes buffer, auto issue) {
    co_await submit(std::move(buffer), [&](void* tag) {
      rbd_completion_t completion = nullptr;
      require(rbd_aio_create_completion(tag, nullptr, &completion), "making a request");
      require(issue(completion), "sending a request");
    });
  }

  void reap() override {
    eventfd_t ignored = 0;
    eventfd_read(signal_, &ignored);
    std::array<rbd_completion_t, 32> batch{};
    while (const int count = rbd_poll_io_events(image_.get(), batch.data(), batch.size())) {
      for (rbd_completion_t completion : std::span(batch).first(count)) {
        finish(rbd_aio_get_arg(completion), rbd_aio_get_return_value(completion));
        rbd_aio_release(completion);
      }
    }
  }

  RbdImage image_;
  int signal_ = eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC);
  uint64_t size_ = 0;
};

}  // namespace

RbdImage open_image(const CephPool& pool, const std::string& name) {
  const size_t at = name.find('@');
  rbd_image_t image = nullptr;
  require(rbd_open(pool.get(), name.substr(0, at).c_str(), &image,
                   at == std::string::npos ? nullptr : &name[at + 1]),
          "opening " + name);
  return {image, [pool](rbd_image_t unused) { rbd_close(unused); }};
}

std::unique_ptr<Link> rbd_link(Env& env, RbdImage image) {
  return std::make_unique<RbdLink>(env, std::move(image));
}

}  // namespace millpond::bench
