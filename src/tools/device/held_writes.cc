#include "tools/device/held_writes.h"

#include <algorithm>
#include <utility>

#include "runtime/base/error.h"
#include "runtime/os/processes.h"

namespace millpond::device {
namespace {

constexpr uint64_t kHeldSectorBytes = 512;
// Whoever writes more than a TPM's whole volume is using the disk.
constexpr uint64_t kMostHeldBytes = uint64_t{8} << 20;
constexpr int kLookAtProcessEveryMs = 20;

}  // namespace

HeldWrites::HeldWrites(Link& link, pid_t process)
    : link_(link),
      process_(process),
      started_(os::stat_of(process).value_or(os::ProcessStat()).started) {}

void HeldWrites::look_at_process() {
  if (process_ == 0) return;
  const std::optional<os::ProcessStat> stat = os::stat_of(process_);
  if (!stat || stat->zombie || stat->started != started_) process_ = 0;
}

void HeldWrites::submit(Link::Request request) {
  look_at_process();
  if (request.kind != Link::Kind::kRead &&
      held_.size() * kHeldSectorBytes + request.length > kMostHeldBytes) {
    process_ = 0;
  }
  if (process_ != 0) return hold(std::move(request));
  if (held_.empty() && waiting_.empty()) return link_.submit(std::move(request));
  if (unanswered_ == 0) error_ = 0;
  waiting_.push_back(std::move(request));
}

void HeldWrites::hold(Link::Request request) {
  const uint64_t offset = request.offset;
  CHECK(offset % kHeldSectorBytes == 0 && request.length % kHeldSectorBytes == 0);
  if (request.kind == Link::Kind::kRead) {
    Sectors newer(held_.lower_bound(offset), held_.lower_bound(offset + request.length));
    request.answer = [offset, newer = std::move(newer), answer = std::move(request.answer)](
                         int error, std::string data) {
      if (error != 0) return answer(error, data);
      for (const auto& [place, sector] : newer) data.replace(place - offset, sector.size(), sector);
      answer(0, data);
    };
    return link_.submit(std::move(request));
  }
  request.data.resize(request.length);  // as zeros, unless it is a write
  for (uint64_t at = 0; at < request.length; at += kHeldSectorBytes)
    held_[offset + at] = request.data.substr(at, kHeldSectorBytes);
  request.answer(0, {});
}

// Each is forgotten only once the disk has it.
void HeldWrites::send_held() {
  for (const auto& [offset, sector] : held_) {
    ++unanswered_;
    link_.submit({Link::Kind::kWrite, offset, sector.size(), sector,
                  [this, place = offset](int error, const std::string& /*data*/) {
                    --unanswered_;
                    if (error == 0) held_.erase(place);
                    error_ = std::max(error_, error);
                  }});
  }
}

int HeldWrites::timeout_ms() const {
  return process_ != 0 && !held_.empty() ? kLookAtProcessEveryMs : link_.timeout_ms();
}

void HeldWrites::advance(int events) {
  link_.advance(events);
  look_at_process();
  if (process_ != 0 || unanswered_ != 0 || (held_.empty() && waiting_.empty())) return;
  if (error_ != 0) {
    for (const Link::Request& request : std::exchange(waiting_, {})) request.answer(error_, {});
  } else if (!held_.empty()) {
    send_held();
  } else {
    for (Link::Request& request : std::exchange(waiting_, {})) link_.submit(std::move(request));
  }
  // That may be answered at once.
  if (error_ == 0) advance(0);
}

}  // namespace millpond::device
