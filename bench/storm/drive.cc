#include "storm/drive.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

namespace millpond::bench {
namespace {

// A frozen host breaks no connection, so after this much silence the disk is looked for elsewhere.
constexpr Duration kSuspiciousSilence = 1s;
constexpr Duration kRetryPause = 100ms;
constexpr Duration kLocateWait = 2s;
constexpr Duration kLocateLimit = 30s;
constexpr Duration kConnectLimit = 20s;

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
Task<T> Drive::persist(std::string_view kind, Range range, auto request) {
  const Time now = env_.now();
  if (calls_.empty()) quiet_since_ = now;
  const absl::Cleanup leave = [this, call = calls_.insert(calls_.end(), {kind, range, now})] {
    calls_.erase(call);
    quiet_since_ = env_.now();
  };
  while (true) {
    while (!link_ && !given_up_) co_await changed_.wait();
    if (given_up_)
      throw Error(Code::kUnavailable, "gave up on {}: {}{}", name_, trouble_, search_trouble_);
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
  return persist<uint64_t>("connection", {}, [](Link& link) { return ready(link.size()); });
}

Task<Bytes> Drive::read(Range range) {
  return persist<Bytes>("read", range, [range](Link& link) { return link.read(range); });
}

Task<> Drive::write(uint64_t offset, Bytes data) {
  const Range range{offset, static_cast<uint32_t>(data.size())};
  return persist<void>("write", range,
                       [offset, data](Link& link) { return link.write(offset, data); });
}

Task<> Drive::zero(Range range) {
  return persist<void>("zeroing", range, [range](Link& link) { return link.zero(range); });
}

Task<> Drive::trim(Range range) {
  return persist<void>("trim", range, [range](Link& link) { return link.trim(range); });
}

Task<> Drive::flush() {
  return persist<void>("flush", {}, [](Link& link) { return link.flush(); });
}

void Drive::drop(const std::shared_ptr<Link>& link) {
  if (!link || link != link_) return;
  std::exchange(link_, nullptr)->close();
  changed_.notify_all();
}

void Drive::report_overdue() {
  if (calls_.empty() || env_.now() - calls_.front().began < kOverdue) return;
  Call& call = calls_.front();
  if (std::exchange(call.reported, true)) return;
  spdlog::warn("{} has not answered a {} of {} bytes at {} for {} s; {} in flight, {}", address_,
               call.kind, call.range.length, call.range.offset, (env_.now() - call.began) / 1s,
               calls_.size(), (link_ ? "connected" : trouble_) + search_trouble_);
}

Task<> Drive::maintain() {
  co_await reconnect();
  while (true) {
    report_overdue();
    const Duration silence = calls_.empty() ? 0ns : env_.now() - quiet_since_;
    if (silence > kUnrecoverable) break;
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

// A slow search goes on while the old address is tried again, or it might never end.
Task<bool> Drive::has_moved() {
  if (!search_) {
    maintenance_.spawn(
        relay(with_timeout(env_, kLocateLimit, site_.locate(name_, address_)), search_.emplace()));
  }
  const Result<std::string> address = co_await attempt(search_->get(env_.now() + kLocateWait));
  if (search_->is_ready()) search_.reset();
  search_trouble_ = address ? "" : fmt::format("; looking for it: {}", address.error().what());
  co_return address.has_value() && std::exchange(address_, *address) != *address;
}

}  // namespace millpond::bench
