#include "runtime/rpc/trust.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <bit>

#include "runtime/base/bytes.h"
#include "runtime/base/probe.h"

#include "runtime/rpc/serial.h"

namespace millpond::rpc {
namespace {

constexpr size_t kMostPermits = 32768;

}  // namespace

Error forbid(const Identity& host, std::string_view what) {
  probe("rpc.host_forbidden");
  Error error(Code::kInvalid, "host {} has only its own credential, and may not {}", host.host,
              what);
  // Ever more seldom, so that a host cannot fill the log.
  static std::atomic<uint64_t> refusals = 0;
  if (const uint64_t count = ++refusals; count < 100 || std::has_single_bit(count)) {
    spdlog::warn("{}", error.what());
  }
  return error;
}

std::string signed_text(const Right& right, const std::string& host) {
  const ByteSpan bytes = bytes_of(right);
  return std::string(bytes.begin(), bytes.end()) + host;
}

void Trust::revoke(const std::string& host, uint64_t through) {
  const std::lock_guard lock(mutex_);
  if (uint64_t& known = revoked_[host]; known < through) {
    known = through;
    ++revocations_;
  }
}

bool Trust::is_revoked(const Identity& identity) const {
  const std::lock_guard lock(mutex_);
  if (!identity.is_host()) return false;
  const auto own = revoked_.find(identity.host);
  // A revocation with no name is for every host.
  const auto all = revoked_.find("");
  return (own != revoked_.end() && identity.serial <= own->second) ||
         (all != revoked_.end() && ends_with_all(all->second, identity.serial));
}

void Trust::keep(const Grant& grant) {
  const std::lock_guard lock(mutex_);
  const auto [kept, is_new] = grants_.try_emplace(grant.right.name(), grant);
  if (!is_new && kept->second.right.term >= grant.right.term) return;
  kept->second = grant;
  if (!grant.right.is_permit()) return;
  permits_.push_back(grant);
  if (permits_.size() <= kMostPermits) return;
  grants_.erase(permits_.front().right.name());
  permits_.pop_front();
  ++permits_dropped_;
}

std::optional<Grant> Trust::find(Right::Name name) const {
  const std::lock_guard lock(mutex_);
  const auto found = grants_.find(name);
  return found == grants_.end() ? std::nullopt : std::optional(found->second);
}

std::vector<Grant> Trust::permits_after(uint64_t& known) const {
  const std::lock_guard lock(mutex_);
  const auto skipped = static_cast<ptrdiff_t>(known - std::min(known, permits_dropped_));
  known = permits_dropped_ + permits_.size();
  return {permits_.begin() + skipped, permits_.end()};
}

}  // namespace millpond::rpc
