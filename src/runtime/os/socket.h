// A connected socket: all that a Stream does, except the system calls, which a driver's subclass
// makes between turns of the loop. It outlives its Stream for as long as the kernel uses its
// buffers.
#pragma once

#include <memory>

#include "runtime/io/env.h"
#include "runtime/os/descriptor.h"
#include "runtime/os/inbox.h"
#include "runtime/os/outbox.h"

namespace millpond::os {

class Loop;

class Socket : private Link {
 public:
  // The sockets that need their driver's attention at the end of this turn.
  class Agenda {
   public:
    // Ends every loan, then lets each socket start its sends and receives.
    void serve();
    bool empty() const { return sockets_.alone(); }

   private:
    friend class Socket;
    Link sockets_;
  };

  enum class Route : uint8_t { kUnix, kLocalTcp, kRemoteTcp };

  virtual ~Socket() = default;

  // Takes a connected, non-blocking socket. The stream ends if its TCP peer falls silent.
  static std::unique_ptr<Stream> stream(Loop& loop, Descriptor fd, Route route);
  // Negative for a stream of another kind.
  static int fd_of(const Stream& stream);

 protected:
  Socket(Descriptor fd, Agenda& agenda) : fd_(std::move(fd)), agenda_(agenda) { schedule(); }

  virtual void serve() = 0;
  // Whether the kernel may yet deliver bytes that were asked for.
  virtual bool is_receiving() const { return false; }
  void schedule() {
    if (alone()) agenda_.sockets_.push_back(*this);
  }

  int fd() const { return fd_.get(); }
  bool wants_to_receive() const { return !input_ended_ && !parked_ && inbox_.has_room(); }
  bool is_parked() const { return parked_; }
  bool wants_to_send() const { return outbox_.size() > 0; }

  // Each takes the result of a system call: a count of bytes, or a negated errno. Received bytes
  // are in the inbox already.
  void on_received(ssize_t result);
  void on_sent(ssize_t result);

  Inbox inbox_;
  Outbox outbox_;

 private:
  class Handle;

  Descriptor fd_;
  Agenda& agenda_;
  bool closed_ = false;
  bool parked_ = false;
  bool input_ended_ = false;  // a peer that has only stopped sending can still be answered
  bool output_ended_ = false;
  int error_ = 0;
  Condition arrived_;
  Condition drained_;  // or, while it is parked, a receive has ended
};

}  // namespace millpond::os
