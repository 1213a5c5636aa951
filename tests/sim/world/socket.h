// One end of a simulated connection, as its kernel sees it. It outlives its Stream for as long as
// bytes that it sent are on their way.
#pragma once

#include <deque>
#include <memory>
#include <utility>

#include "runtime/io/env.h"

namespace millpond::sim {

class Process;
class Wires;
class World;

class Socket : public std::enable_shared_from_this<Socket> {
 public:
  static std::pair<std::shared_ptr<Socket>, std::shared_ptr<Socket>> pair(Process& a, Process& b,
                                                                          bool local);
  Socket(Process& process, Process& remote, bool local);

  const Process& process() const { return process_; }
  // Of a stream that stream() gave.
  static const Process& other_end(const Stream& stream);
  bool is_closed() const { return closed_; }
  // The process's handle, which closes the socket when destroyed.
  std::unique_ptr<Stream> stream();
  // The peer hears of it after all that was sent, unless this machine has lost power.
  void close();
  // As close(), but what has not arrived yet is lost, in both directions.
  void reset();

  Peer caller;  // at the end that accepted

 private:
  class Handle;

  class Queue {
   public:
    size_t size() const { return size_; }
    void push(Bytes bytes);
    Bytes pop(size_t size);

   private:
    std::deque<Bytes> pieces_;
    size_t size_ = 0;
  };

  // No bytes stand for the end of the stream.
  struct Packet {
    Duration arrival;
    Bytes bytes;
  };

  bool is_shallow() const;
  void flush_soon();
  void flush();
  void send(Bytes bytes);
  void deliver_after(Duration delay);
  void deliver();
  void hear_end();

  Process& process_;
  Process& remote_;
  World& world_;
  Wires& wires_;
  std::weak_ptr<Socket> peer_;
  bool local_;
  bool closed_ = false;
  bool ended_ = false;  // closed, or the peer is known to be
  bool broken_ = false;
  bool flush_due_ = false;
  bool delivery_due_ = false;
  Duration passed_at_{};  // when its last packet has left a shallow link
  Queue backlog_;
  std::deque<Packet> packets_;
  size_t unread_ = 0;  // sent, and not yet read by the peer's process
  Queue received_;
  size_t wanted_ = 0;  // by the waiting reader, who may ask for more than a window
  Condition readable_;
  Condition drained_;  // or ended
};

}  // namespace millpond::sim
