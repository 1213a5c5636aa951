#include "runtime/rpc/dialler.h"

#include <absl/cleanup/cleanup.h>

#include "runtime/base/probe.h"
#include "runtime/io/task_group.h"

namespace millpond::rpc {
namespace {

constexpr Duration kConnectTimeout = 2s;
constexpr size_t kMostRetries = 16;  // at once
constexpr int kHandshakeTries = 3;

}  // namespace

bool Dialler::must_wait(const std::string& address) const {
  return late_.contains(address) &&
         (retrying_.contains(address) || retrying_.size() >= kMostRetries);
}

Task<Proved> Dialler::dial(std::string address) {
  for (const Time deadline = env_.now() + kConnectTimeout; must_wait(address);) {
    if (co_await retry_ended_.wait_until(deadline)) continue;
    probe("rpc.dial_put_off");
    throw Error(Code::kUnavailable, "no answer within {} ms", kConnectTimeout / 1ms);
  }
  const bool is_retry = late_.contains(address) && retrying_.insert(address).second;
  const absl::Cleanup end_retry = [&] {
    if (!is_retry) return;
    retrying_.erase(address);
    retry_ended_.notify_all();
  };
  // A greeting that is damaged on its way fails just as a wrong key does, but not each time.
  for (int tries = 1;; ++tries) {
    Result<Proved> stream = co_await attempt(try_once(address));
    if (stream || stream.error().code() != Code::kDenied || tries == kHandshakeTries) {
      co_return unwrap(std::move(stream));
    }
  }
}

// Only the handshake gets more patience. TCP tries ever more seldom, so to wait longer for a
// machine that is cut off would be to find it later.
Task<Proved> Dialler::try_once(std::string address) {
  std::unique_ptr<Stream> wire =
      co_await with_timeout(env_, kConnectTimeout, env_.connect(address));
  const Duration patience = late_.contains(address) ? late_.at(address) : kConnectTimeout;
  Result<Proved> stream =
      co_await attempt(with_timeout(env_, patience, handshake_.as_client(std::move(wire))));
  if (stream || stream.error().code() != Code::kUnavailable) {
    late_.erase(address);
  } else {
    probe("rpc.handshake_unfinished");
    // Less up to a quarter, so that those who gave up together do not do so again.
    const Duration most = std::min(2 * patience, kHandshakeTimeout);
    late_[address] = most - Duration(env_.random() % (most.count() / 4));
  }
  co_return unwrap(std::move(stream));
}

}  // namespace millpond::rpc
