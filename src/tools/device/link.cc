#include "tools/device/link.h"

#include <libnbd.h>

#include <cerrno>
#include <utility>

#include "runtime/base/error.h"

namespace millpond::device {
namespace {

constexpr std::chrono::milliseconds kRetryAfter{100};
// A host also refuses while it has yet to see the last connection close.
constexpr std::chrono::seconds kRefusalIsFinalAfter{3};

std::string last_error() {
  const char* text = nbd_get_error();
  return text == nullptr ? "" : text;
}

// libnbd has no number for NBD_REP_ERR_POLICY.
bool is_refusal(const std::string& reason) { return reason.contains("server policy"); }

bool is_lost(nbd_handle* handle) {
  return nbd_aio_is_dead(handle) == 1 || nbd_aio_is_closed(handle) == 1;
}

nbd_handle* handle_for(const Export& from) {
  nbd_handle* handle = nbd_create();
  CHECK(handle != nullptr);
  nbd_set_export_name(handle, from.name.c_str());
  return handle;
}

}  // namespace

Link::Link(Export from) : export_(std::move(from)), handle_(handle_for(export_), nbd_close) {
  if (nbd_connect_unix(handle_.get(), export_.socket.c_str()) < 0) {
    const std::string reason = last_error();
    throw Error(Code::kUnavailable, "cannot open {} at {}: {}", export_.name, export_.socket,
                is_refusal(reason) ? "its attachment has ended, or the disk is in use" : reason);
  }
  size_ = nbd_get_size(handle_.get());
  is_read_only_ = nbd_is_read_only(handle_.get()) == 1;
}

Link::~Link() {
  if (handle_ && requests_.empty()) nbd_aio_disconnect(handle_.get(), 0);
}

void Link::submit(Request request) {
  if (request.kind == Kind::kRead) request.data.resize(request.length);
  requests_.push_back(std::move(request));
}

pollfd Link::interest() const {
  if (!handle_) return {.fd = -1};
  const unsigned direction = nbd_aio_get_direction(handle_.get());
  const int in = (direction & LIBNBD_AIO_DIRECTION_READ) != 0 ? POLLIN : 0;
  const int out = (direction & LIBNBD_AIO_DIRECTION_WRITE) != 0 ? POLLOUT : 0;
  return {.fd = nbd_aio_get_fd(handle_.get()), .events = static_cast<int16_t>(in | out)};
}

int Link::timeout_ms() const {
  return handle_ || requests_.empty() ? -1 : static_cast<int>(kRetryAfter.count());
}

void Link::connect() {
  handle_.reset(handle_for(export_));
  if (nbd_aio_connect_unix(handle_.get(), export_.socket.c_str()) < 0 || is_lost(handle_.get())) {
    drop(last_error());
  }
}

void Link::drop(const std::string& reason) {
  handle_.reset();
  next_try_ = Clock::now() + kRetryAfter;
  for (Request& request : requests_) request.cookie = 0;
  if (!is_refusal(reason)) return;
  if (!refused_since_) refused_since_ = Clock::now();
  if (Clock::now() - *refused_since_ < kRefusalIsFinalAfter) return;
  next_try_ = Clock::now();
  for (const Request& request : std::exchange(requests_, {})) request.answer(EIO, {});
}

void Link::send(Request& request) {
  nbd_handle* handle = handle_.get();
  auto& [kind, offset, length, data, answer, cookie] = request;
  switch (kind) {
    case Kind::kRead:
      cookie = nbd_aio_pread(handle, data.data(), length, offset, {}, 0);
      break;
    case Kind::kWrite:
      cookie = nbd_aio_pwrite(handle, data.data(), length, offset, {}, 0);
      break;
    case Kind::kZero:
      cookie = nbd_aio_zero(handle, length, offset, {}, LIBNBD_CMD_FLAG_FAST_ZERO);
      break;
    case Kind::kFlush:
      cookie = nbd_aio_flush(handle, {}, 0);
      break;
  }
}

// On a connection that is sound, a failure is the host's own answer.
void Link::collect_answers() {
  std::erase_if(requests_, [&](const Request& request) {
    const int state =
        request.cookie < 0 ? -1 : nbd_aio_command_completed(handle_.get(), request.cookie);
    if (state > 0) request.answer(0, request.data);
    if (state < 0) request.answer(nbd_get_errno() == ENOSPC ? ENOSPC : EIO, {});
    return state != 0;
  });
}

void Link::advance(int events) {
  if (handle_ && events != 0) {
    const bool is_readable = (events & ~POLLOUT) != 0 && (interest().events & POLLIN) != 0;
    if ((is_readable ? nbd_aio_notify_read : nbd_aio_notify_write)(handle_.get()) < 0) {
      drop(last_error());
    }
  }
  if (!handle_ && !requests_.empty() && Clock::now() >= next_try_) connect();
  if (!handle_ || nbd_aio_is_connecting(handle_.get()) == 1) return;
  for (Request& request : requests_) {
    if (request.cookie == 0) send(request);
  }
  if (is_lost(handle_.get())) return drop("");
  refused_since_.reset();
  size_ = nbd_get_size(handle_.get());
  collect_answers();
}

}  // namespace millpond::device
