// An NBD client that outlasts restarts of its host, as QEMU does: it connects again, and sends the
// unanswered requests again. One thread drives it with poll().
#pragma once

#include <poll.h>

#include <chrono>
#include <cstdint>
#include <functional>
#include <list>
#include <memory>
#include <optional>
#include <string>

struct nbd_handle;

namespace millpond::device {

struct Export {
  std::string name;  // with its attachment's id
  std::string socket;
};

class Link {
 public:
  enum class Kind : uint8_t { kRead, kWrite, kZero, kFlush };

  struct Request {
    Kind kind = Kind::kFlush;
    uint64_t offset = 0;
    uint64_t length = 0;
    std::string data{};
    // Gets zero or an errno, and `data`, which a read has filled.
    std::function<void(int, const std::string&)> answer;
    int64_t cookie = 0;  // zero until it is sent on the present connection
  };

  // Blocks for the first connection. Throws kUnavailable.
  explicit Link(Export from);
  ~Link();

  // As of the last connection.
  uint64_t size() const { return size_; }
  bool is_read_only() const { return is_read_only_; }

  // It waits for as long as the host is away, and fails once the host refuses the attachment.
  void submit(Request request);

  pollfd interest() const;
  int timeout_ms() const;
  // Call it after each poll() and each submit().
  void advance(int events);

 private:
  using Clock = std::chrono::steady_clock;

  void connect();
  void drop(const std::string& reason);
  void send(Request& request);
  void collect_answers();

  const Export export_;
  std::list<Request> requests_;
  std::unique_ptr<nbd_handle, void (*)(nbd_handle*)> handle_;
  uint64_t size_ = 0;
  bool is_read_only_ = false;
  Clock::time_point next_try_;
  std::optional<Clock::time_point> refused_since_;
};

}  // namespace millpond::device
