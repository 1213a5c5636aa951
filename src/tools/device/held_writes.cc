#include "tools/device/held_writes.h"

#include <sys/syscall.h>

#include <algorithm>
#include <fstream>
#include <utility>

#include "runtime/base/error.h"
#include "runtime/os/processes.h"

namespace millpond::device {
namespace {

constexpr uint64_t kHeldSectorBytes = 512;
// Whoever writes more than a TPM's whole volume is using the disk.
constexpr uint64_t kMostHeldBytes = uint64_t{8} << 20;
constexpr int kLookAtProcessEveryMs = 20;
constexpr int kLookAtVmEveryMs = 1;
// For QEMU to begin its wait. After that, a write counts as the guest's.
constexpr std::chrono::seconds kPatienceWithQemu{2};

// QEMU's first thread sleeps in recvmsg() while swtpm loads a state or stops. A guest's command is
// awaited by another thread.
bool no_guest_awaits_answer(const std::string& pid_file) {
  const auto qemu = static_cast<pid_t>(os::read_pid_file(pid_file));
  const std::optional<os::ProcessStat> stat = os::stat_of(qemu);
  if (!stat || stat->zombie) return true;
  int call = -1;
  std::ifstream("/proc/" + std::to_string(qemu) + "/syscall") >> call;
  return call == SYS_recvmsg;
}

}  // namespace

HeldWrites::HeldWrites(Link& link, const Arrival& arrival)
    : link_(link),
      process_(arrival.watcher),
      started_(os::stat_of(process_).value_or(os::ProcessStat()).started),
      pid_file_(arrival.pid_file) {}

void HeldWrites::look_at_process() {
  if (process_ == 0) return;
  const std::optional<os::ProcessStat> stat = os::stat_of(process_);
  if (!stat || stat->zombie || stat->started != started_) process_ = 0;
}

void HeldWrites::look_at_vm() {
  if (process_ == 0 || waiting_.empty()) return;
  if (no_guest_awaits_answer(pid_file_)) {
    for (Link::Request& request : std::exchange(waiting_, {})) hold(std::move(request));
  } else if (std::chrono::steady_clock::now() > waiting_since_ + kPatienceWithQemu) {
    process_ = 0;
  }
}

void HeldWrites::submit(Link::Request request) {
  look_at_process();
  const bool writes = request.kind == Link::Kind::kWrite || request.kind == Link::Kind::kZero;
  if (writes && held_.size() * kHeldSectorBytes + request.length > kMostHeldBytes) process_ = 0;
  if (process_ != 0 && !writes) return hold(std::move(request));
  if (process_ == 0 && held_.empty() && waiting_.empty()) return link_.submit(std::move(request));
  if (waiting_.empty()) waiting_since_ = std::chrono::steady_clock::now();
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
  if (process_ != 0 && !waiting_.empty()) return kLookAtVmEveryMs;
  return process_ != 0 && !held_.empty() ? kLookAtProcessEveryMs : link_.timeout_ms();
}

void HeldWrites::advance(int events) {
  link_.advance(events);
  look_at_process();
  look_at_vm();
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
