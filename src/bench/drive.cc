#include "bench/drive.h"

#include <absl/cleanup/cleanup.h>

namespace millpond::bench {
namespace {

// A frozen host breaks no connection, so after this much silence the disk is looked for elsewhere.
constexpr Duration kSuspiciousSilence = 1s;
constexpr Duration kRetryPause = 100ms;
constexpr Duration kLocateLimit = 2s;
constexpr Duration kConnectLimit = 20s;
constexpr Duration kFirstConnectionLimit = 10s;
constexpr Duration kSilenceLimit = 3min;

template <class T>
Task<T> ready(T value) {
  co_return value;
}

}  // namespace

Drive::Drive(Env& env, Site& site, std::string name, std::string address)
    : env_(env),
      site_(site),
      name_(std::move(name)),
      address_(std::move(address)),
      maintenance_(env) {
  maintenance_.spawn(maintain());
}

template <class T>
Task<T> Drive::persist(auto request) {
  if (waiting_++ == 0) quiet_since_ = env_.now();
  const absl::Cleanup leave = [this] {
    --waiting_;
    quiet_since_ = env_.now();
  };
  while (true) {
    while (!link_ && !given_up_) co_await changed_.wait();
    if (given_up_) throw Error(Code::kUnavailable, "gave up on {}: {}", name_, trouble_);
    const std::shared_ptr<Link> link = link_;
    try {
      co_return co_await request(*link);
    } catch (const Error& error) {
      if (error.code() != Code::kUnavailable) {
        throw Error(error.code(), "a request to {} failed: {}", name_, error.what());
      }
      drop(link);
    }
  }
}

Task<uint64_t> Drive::size() {
  return persist<uint64_t>([](Link& link) { return ready(link.size()); });
}

Task<Bytes> Drive::read(Range range) {
  return persist<Bytes>([range](Link& link) { return link.read(range); });
}

Task<> Drive::write(uint64_t offset, Bytes data) {
  return persist<void>([offset, data](Link& link) { return link.write(offset, data); });
}

Task<> Drive::zero(Range range) {
  return persist<void>([range](Link& link) { return link.zero(range); });
}

void Drive::drop(const std::shared_ptr<Link>& link) {
  if (!link || link != link_) return;
  std::exchange(link_, nullptr)->close();
  changed_.notify_all();
}

Task<> Drive::maintain() {
  co_await reconnect();
  while (true) {
    const Duration silence = waiting_ > 0 ? env_.now() - quiet_since_ : 0ns;
    if (silence > (connections_ > 0 ? kSilenceLimit : kFirstConnectionLimit)) break;
    if (!link_) {
      co_await env_.sleep(kRetryPause);
      co_await has_moved();
      co_await reconnect();
    } else if (silence < kSuspiciousSilence) {
      co_await changed_.wait_until(env_.now() + kSuspiciousSilence - silence);
    } else if (co_await has_moved()) {
      drop(link_);
      co_await reconnect();
    } else {
      // Thousands of drives may be waiting on an overloaded cluster, and must not add to its load.
      co_await env_.sleep(silence / 8);
    }
  }
  given_up_ = true;
  drop(link_);
  changed_.notify_all();
}

Task<> Drive::reconnect() {
  Result<std::unique_ptr<Link>> link =
      co_await attempt(with_timeout(env_, kConnectLimit, site_.connect(address_)));
  if (!link) {
    trouble_ = link.error().what();
    co_return;
  }
  link_ = std::move(*link);
  ++connections_;
  changed_.notify_all();
}

Task<bool> Drive::has_moved() {
  const Result<std::string> address =
      co_await attempt(with_timeout(env_, kLocateLimit, site_.locate(name_, address_)));
  co_return address&& std::exchange(address_, *address) != *address;
}

}  // namespace millpond::bench
