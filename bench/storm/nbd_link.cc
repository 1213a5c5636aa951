#include "storm/nbd_link.h"

#include <fcntl.h>
#include <libnbd.h>
#include <poll.h>

#include <cerrno>
#include <system_error>

#include "runtime/io/sync.h"
#include "runtime/io/task_group.h"
#include "runtime/os/os.h"
#include "storm/transmission.h"

namespace millpond::bench {
namespace {

// Owned by libnbd, so that the buffer outlives a cancelled caller.
struct Command {
  Bytes buffer;
  Promise<> done;
};

int complete(void* command, int* error) {
  const Promise<>& done = static_cast<Command*>(command)->done;
  if (*error == 0) {
    done.set();
  } else {
    done.fail(Error(*error == ENOTCONN ? Code::kUnavailable : Code::kIo, "{}",
                    std::generic_category().message(*error)));
  }
  return 1;  // retires the command
}

// Also called, without complete(), for a command that was never sent or whose handle is closed.
void discard(void* pointer) {
  const std::unique_ptr<Command> command(static_cast<Command*>(pointer));
  if (!command->done.is_ready()) command->done.fail(Error(Code::kUnavailable, "no connection"));
}

class NbdLink final : public Link {
 public:
  explicit NbdLink(Env& env) : env_(env), pump_(env) { CHECK(handle_ != nullptr); }
  ~NbdLink() override {
    // With nothing in flight the socket has room, so this is sent at once.
    if (handle_ && nbd_aio_is_ready(handle_.get()) == 1 && nbd_aio_in_flight(handle_.get()) == 0) {
      pump_.cancel();
      nbd_aio_disconnect(handle_.get(), 0);
    }
  }

  Task<> connect(std::string uri) {
    nbd_set_uri_allow_local_file(handle_.get(), true);  // for TLS keys: the URI is the user's own
    bool alive = nbd_aio_connect_uri(handle_.get(), uri.c_str()) == 0;
    while (alive && nbd_aio_is_connecting(handle_.get()) == 1) alive = co_await step();
    if (!alive || nbd_aio_is_ready(handle_.get()) != 1) {
      const char* why = nbd_get_error();
      throw Error(Code::kUnavailable, "cannot open {}: {}", uri, why != nullptr ? why : "closed");
    }
    size_ = nbd_get_size(handle_.get());
    durable_ = nbd_can_fua(handle_.get()) == 1 ? LIBNBD_CMD_FLAG_FUA : 0;
    can_flush_ = nbd_can_flush(handle_.get()) == 1;
    can_trim_ = nbd_can_trim(handle_.get()) == 1;
    pump_.spawn(pump());
  }

  // Null, and nothing is done, unless transmit_on() suits the connection. It must be unused.
  std::unique_ptr<Link> hand_over() {
    const bool suits = durable_ != 0 && can_flush_ && can_trim_ &&
                       nbd_can_zero(handle_.get()) == 1 &&
                       nbd_get_tls_negotiated(handle_.get()) == 0;
    if (!suits) return nullptr;
    os::Descriptor socket(
        os::must(fcntl(nbd_aio_get_fd(handle_.get()), F_DUPFD_CLOEXEC, 0), "keep", "a socket"));
    close();
    return transmit_on(env_, std::move(socket), size_);
  }

  uint64_t size() const override { return size_; }

  Task<Bytes> read(Range range) override {
    Bytes buffer = Bytes::allocate(range.length);
    co_await submit(buffer, [&](nbd_completion_callback callback) {
      return nbd_aio_pread(handle_.get(), buffer.mutable_data(), range.length, range.offset,
                           callback, 0);
    });
    co_return buffer;
  }

  Task<> write(uint64_t offset, Bytes data) override {
    return change(data, [&](nbd_completion_callback callback) {
      return nbd_aio_pwrite(handle_.get(), data.data(), data.size(), offset, callback, durable_);
    });
  }

  Task<> zero(Range range) override {
    return change({}, [&](nbd_completion_callback callback) {
      return nbd_aio_zero(handle_.get(), range.length, range.offset, callback, durable_);
    });
  }

  // A guest asks for neither of these unless its disk offers it.
  Task<> trim(Range range) override {
    if (!can_trim_) co_return;
    co_await change({}, [&](nbd_completion_callback callback) {
      return nbd_aio_trim(handle_.get(), range.length, range.offset, callback, durable_);
    });
  }

  Task<> flush() override {
    if (!can_flush_) co_return;
    co_await submit({}, [&](nbd_completion_callback callback) {
      return nbd_aio_flush(handle_.get(), callback, 0);
    });
  }

  void close() override {
    pump_.cancel();
    handle_.reset();
  }

 private:
  Task<> change(Bytes buffer, const auto& issue) {
    Task<> done = submit(std::move(buffer), issue);
    return durable_ == 0 ? flush_after(std::move(done)) : std::move(done);
  }

  Task<> flush_after(Task<> change) {
    co_await change;
    co_await flush();
  }

  Task<> submit(Bytes buffer, const auto& issue) {
    if (!handle_) throw Error(Code::kUnavailable, "no connection");
    const Promise<> done;
    const int64_t cookie = issue(nbd_completion_callback{
        .callback = complete, .user_data = new Command{std::move(buffer), done}, .free = discard});
    if (cookie < 0 && connected()) throw Error(Code::kIo, "{}", nbd_get_error());
    // Sending may have filled the socket, or found it broken and closed it.
    if (!connected() || (wanted() & ~awaited_) != 0) {
      pump_.cancel();
      pump_.spawn(pump());
    }
    return wait_for(done);
  }

  static Task<> wait_for(Promise<> done) { co_await done.get(); }

  bool connected() const {
    return nbd_aio_is_dead(handle_.get()) != 1 && nbd_aio_is_closed(handle_.get()) != 1;
  }

  int wanted() const {
    const unsigned direction = nbd_aio_get_direction(handle_.get());
    return ((direction & LIBNBD_AIO_DIRECTION_READ) != 0 ? POLLIN : 0) |
           ((direction & LIBNBD_AIO_DIRECTION_WRITE) != 0 ? POLLOUT : 0);
  }

  // Waits for the socket and lets libnbd use it. False once the connection has ended.
  Task<bool> step() {
    awaited_ = wanted();
    // Only bytes that are there may be reported. Told of others, libnbd 1.14 waits for a reply and
    // sends nothing until it comes, which with no request in flight is for ever.
    const int ready = co_await os::wait_ready(env_, nbd_aio_get_fd(handle_.get()), awaited_);
    if ((ready & ~POLLOUT) != 0 && (wanted() & POLLIN) != 0) {
      nbd_aio_notify_read(handle_.get());
    } else if ((wanted() & POLLOUT) != 0) {
      nbd_aio_notify_write(handle_.get());
    }
    co_return connected();
  }

  Task<> pump() {
    while (connected()) co_await step();
  }

  Env& env_;
  std::unique_ptr<nbd_handle, decltype(&nbd_close)> handle_{nbd_create(), nbd_close};
  uint64_t size_ = 0;
  uint32_t durable_ = 0;  // the flags that make a write so
  bool can_flush_ = false;
  bool can_trim_ = false;
  int awaited_ = 0;
  TaskGroup pump_;
};

}  // namespace

Task<std::unique_ptr<Link>> connect_nbd(Env& env, std::string uri) {
  auto link = std::make_unique<NbdLink>(env);
  co_await link->connect(std::move(uri));
  co_return link;
}

Task<std::unique_ptr<Link>> connect_nbd_lightly(Env& env, std::string uri) {
  auto link = std::make_unique<NbdLink>(env);
  co_await link->connect(uri);
  std::unique_ptr<Link> light = uri.starts_with("nbd+unix:") ? link->hand_over() : nullptr;
  co_return light ? std::move(light) : std::move(link);
}

}  // namespace millpond::bench
