#include "rbd_link.h"

#include <poll.h>
#include <sys/eventfd.h>
#include <unistd.h>

#include <array>
#include <system_error>

#include "runtime/io/sync.h"
#include "runtime/io/task_group.h"
#include "runtime/os/os.h"

namespace millpond::bench {
namespace {

class RbdLink final : public Link {
 public:
  RbdLink(Env& env, RbdImage image) : env_(env), image_(std::move(image)), pump_(env) {
    require(rbd_set_image_notification(image_.get(), signal_, EVENT_TYPE_EVENTFD), "an eventfd");
    require(rbd_get_size(image_.get(), &size_), "reading an image's size");
    pump_.spawn(pump());
  }

  ~RbdLink() override {
    pump_.cancel();
    // librbd cannot cancel a request, and may be using its buffer.
    for (pollfd wait{.fd = signal_, .events = POLLIN}; in_flight_ > 0; reap()) poll(&wait, 1, -1);
    image_.reset();
    ::close(signal_);
  }

  uint64_t size() const override { return size_; }

  Task<Bytes> read(Range range) override {
    Bytes buffer = Bytes::allocate(range.length);
    co_await submit(buffer, [&](rbd_completion_t completion) {
      return rbd_aio_read(image_.get(), range.offset, range.length,
                          reinterpret_cast<char*>(buffer.mutable_data()), completion);
    });
    co_return buffer;
  }

  // Durable on return, since the client's cache is off.
  Task<> write(uint64_t offset, Bytes data) override {
    co_await submit(data, [&](rbd_completion_t completion) {
      return rbd_aio_write(image_.get(), offset, data.size(),
                           reinterpret_cast<const char*>(data.data()), completion);
    });
  }

  Task<> zero(Range range) override {
    co_await submit({}, [&](rbd_completion_t completion) {
      return rbd_aio_write_zeroes(image_.get(), range.offset, range.length, completion, 0, 0);
    });
  }

  Task<> trim(Range range) override {
    co_await submit({}, [&](rbd_completion_t completion) {
      return rbd_aio_discard(image_.get(), range.offset, range.length, completion);
    });
  }

  Task<> flush() override {
    co_await submit(
        {}, [&](rbd_completion_t completion) { return rbd_aio_flush(image_.get(), completion); });
  }

  // librados keeps its own connections, and mends them.
  void close() override {}

 private:
  struct Command {
    Bytes buffer;
    Promise<int64_t> result;
  };

  Task<> submit(Bytes buffer, auto issue) {
    const Promise<int64_t> result;
    auto command = std::make_unique<Command>(std::move(buffer), result);
    rbd_completion_t completion = nullptr;
    require(rbd_aio_create_completion(command.get(), nullptr, &completion), "making a request");
    require(issue(completion), "sending a request");
    std::ignore = command.release();  // to reap()
    ++in_flight_;
    require(co_await result.get(), "a request");
  }

  void reap() {
    eventfd_t ignored = 0;
    eventfd_read(signal_, &ignored);
    std::array<rbd_completion_t, 32> batch{};
    while (const int count = rbd_poll_io_events(image_.get(), batch.data(), batch.size())) {
      for (rbd_completion_t completion : std::span(batch).first(count)) {
        const std::unique_ptr<Command> command(static_cast<Command*>(rbd_aio_get_arg(completion)));
        command->result.set(rbd_aio_get_return_value(completion));
        rbd_aio_release(completion);
        --in_flight_;
      }
    }
  }

  Task<> pump() {
    while (true) {
      co_await os::wait_ready(env_, signal_, POLLIN);
      reap();
    }
  }

  Env& env_;
  RbdImage image_;
  int signal_ = eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC);
  uint64_t size_ = 0;
  size_t in_flight_ = 0;
  TaskGroup pump_;
};

}  // namespace

void require(int64_t result, std::string_view doing) {
  if (result >= 0) return;
  throw Error(result == -ENOENT ? Code::kNotFound : Code::kIo, "Ceph failed at {}: {}", doing,
              std::generic_category().message(static_cast<int>(-result)));
}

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
