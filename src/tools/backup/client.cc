#include "tools/backup/client.h"

#include <libnbd.h>

#include <thread>

#include "protocol/admin/uri.h"
#include "runtime/process/interrupts.h"
#include "storage/admission/room_ledger.h"

namespace millpond::backup {
namespace {

// NBD counts in 32 bits. A zeroing may be this long only if it asks to be fast.
constexpr uint64_t kMostRangeBytes = 4 * kGiB - kMiB;
constexpr int kLookForStopMs = 100;

using Clock = std::chrono::steady_clock;

void pause_before_reconnecting() {
  std::this_thread::sleep_for(std::chrono::milliseconds(100));
  process::throw_if_interrupted();
}

Error last_error() {
  if (nbd_get_errno() == ENOSPC) return admission::pool_is_full();
  return {Code::kIo, "{}", nbd_get_error()};
}

template <class T>
T checked(T result) {
  if (result < 0) throw last_error();
  return result;
}

// NOLINTNEXTLINE(readability-non-const-parameter): the signature is libnbd's
int collect(void* runs, const char* context, uint64_t /*offset*/, uint32_t* entries, size_t count,
            int* /*error*/) {
  const uint32_t flags = std::string_view(context) == LIBNBD_CONTEXT_BASE_ALLOCATION
                             ? LIBNBD_STATE_HOLE | LIBNBD_STATE_ZERO
                             : 1;
  for (size_t i = 0; i + 1 < count; i += 2) {
    static_cast<std::vector<Client::Run>*>(runs)->push_back(
        {entries[i], (entries[i + 1] & flags) == flags});
  }
  return 0;
}

// With requests in flight libnbd must not run again, since their buffers may be gone.
void leave(nbd_handle* handle) {
  if (nbd_aio_in_flight(handle) == 0) nbd_aio_disconnect(handle, 0);
  nbd_close(handle);
}

}  // namespace

Client::Client(std::string uri, std::vector<std::string> contexts, std::function<void()> check)
    : uri_(std::move(uri)),
      contexts_(std::move(contexts)),
      check_(std::move(check)),
      handle_(nullptr, leave) {
  // A server that goes on negotiating has refused.
  for (const auto deadline = Clock::now() + admin::kToolsReconnectFor; !connect();) {
    const Error error = last_error();
    if (nbd_aio_is_negotiating(handle_.get()) != 0 || Clock::now() >= deadline) throw Error(error);
    pause_before_reconnecting();
  }
  check_();
}

bool Client::connect() {
  handle_.reset(nbd_create());
  CHECK(handle_ != nullptr);
  for (const std::string& context : contexts_) {
    checked(nbd_add_meta_context(handle_.get(), context.c_str()));
  }
  checked(nbd_set_opt_mode(handle_.get(), true));
  return nbd_connect_uri(handle_.get(), uri_.c_str()) == 0 && nbd_opt_go(handle_.get()) == 0;
}

// No two requests of a command overlap, so it does no harm if a write lands twice.
void Client::persist(const std::function<void()>& requests) {
  for (auto deadline = Clock::time_point::max();; check_()) {
    try {
      return requests();
    } catch (const Error&) {
      if (uri_.empty()) throw;
      if (nbd_aio_is_dead(handle_.get()) == 0 && nbd_aio_is_closed(handle_.get()) == 0) throw;
      deadline = std::min(deadline, Clock::now() + admin::kToolsReconnectFor);
      do {
        if (Clock::now() >= deadline) throw;
        pause_before_reconnecting();
      } while (!connect());
    }
  }
}

Client::Client(std::vector<std::string> server) : handle_(nbd_create(), leave) {
  CHECK(handle_ != nullptr);
  checked(nbd_add_meta_context(handle_.get(), LIBNBD_CONTEXT_BASE_ALLOCATION));
  std::vector<char*> words(server.size() + 1);
  for (size_t i = 0; i < server.size(); ++i) words[i] = server[i].data();
  if (nbd_connect_systemd_socket_activation(handle_.get(), words.data()) < 0) {
    throw Error(Code::kIo, "{} has failed: {}", server.front(), nbd_get_error());
  }
}

std::vector<Client::Run> Client::status(uint64_t offset, uint64_t length) {
  std::vector<Run> runs;
  persist([&] {
    runs.clear();
    checked(nbd_block_status(handle_.get(), std::min(length, kMostRangeBytes), offset,
                             {.callback = collect, .user_data = &runs}, 0));
  });
  return runs;
}

void Client::read(std::span<Change> changes) {
  persist([&] { read_once(changes); });
}

void Client::write(std::span<const Change> changes) {
  persist([&] { write_once(changes); });
}

void Client::read_once(std::span<Change> changes) {
  std::vector<int64_t> cookies;
  for (Change& change : changes) {
    if (change.data.empty()) continue;
    cookies.push_back(checked(nbd_aio_pread(handle_.get(), change.data.mutable_data(),
                                            change.length, change.offset, {}, 0)));
  }
  await(cookies);
}

void Client::write_once(std::span<const Change> changes) {
  std::vector<int64_t> cookies;
  for (const auto& [offset, length, data] : changes) {
    for (uint64_t done = 0; done < length; done += kMostRangeBytes) {
      const uint64_t part = std::min(length - done, kMostRangeBytes);
      cookies.push_back(checked(
          data.empty()
              ? nbd_aio_zero(handle_.get(), part, offset + done, {}, LIBNBD_CMD_FLAG_FAST_ZERO)
              : nbd_aio_pwrite(handle_.get(), data.data(), part, offset, {}, 0)));
    }
  }
  await(cookies);
}

void Client::await(const std::vector<int64_t>& cookies) {
  for (const int64_t cookie : cookies) {
    while (checked(nbd_aio_command_completed(handle_.get(), cookie)) == 0) {
      if (stop_.stop_requested()) throw Error(Code::kIo, "interrupted");
      checked(nbd_poll(handle_.get(), stop_.stop_possible() ? kLookForStopMs : -1));
    }
  }
}

}  // namespace millpond::backup
