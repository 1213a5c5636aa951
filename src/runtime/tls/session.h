// A TLS session over another stream, which it owns. It belongs to that stream's thread, and while
// that is busy has helpers seal and open what is large.
//
// It takes from that stream no record beyond those that a read needs, so it can hand the stream
// back.
#pragma once

#include "runtime/io/env.h"
#include "runtime/io/task_group.h"
#include "runtime/os/outbox.h"
#include "runtime/tls/negotiation.h"

namespace millpond::os {
class Loop;
}

namespace millpond::tls {

class Session final : public Stream {
 public:
  // Runs the handshake that `ssl` is set up for. The sending key changes after `bytes_per_key`.
  static Task<std::unique_ptr<Session>> establish(Ssl ssl, std::unique_ptr<Stream> wire,
                                                  uint64_t bytes_per_key);

  Task<Bytes> read_some(size_t least, size_t most) override;
  bool has(size_t size) override;
  Waiter arrival() override { return helped_to_open_ ? opened_.wait() : wire_->arrival(); }
  Bytes take(size_t size) override { return opener_->take(size); }
  ByteSpan take_in_place(size_t size) override { return opener_->take_in_place(size); }
  size_t buffered() const override {
    return wire_->buffered() + (helped_to_open_ ? 0 : opener_->size());
  }
  void write(Bytes bytes) override;
  void write_copy(ByteSpan bytes) override;
  size_t backlog() const override;
  Task<> drain(size_t limit) override;
  void pace(uint64_t bytes_per_second) override { wire_->pace(bytes_per_second); }
  Task<> finish() override;
  Task<> hung_up() override { return wire_->hung_up(); }
  bool ping() override;
  bool is_all_delivered() const override { return backlog() == 0 && wire_->is_all_delivered(); }
  void close() override;
  bool lost_peer() const override { return wire_->lost_peer(); }
  bool is_local() const override { return wire_->is_local(); }
  Peer peer() const override { return wire_->peer(); }
  Task<> park() override;
  void unpark() override { wire_->unpark(); }
  Parcel pack() override;

  const Stream& wire() const { return *wire_; }
  // Leaves TLS. Both ends must do so at the same point, having read all that the other wrote, and
  // written little.
  static std::unique_ptr<Stream> unwrap(std::unique_ptr<Session> session);

 private:
  // A helper may be using these after the session has gone.
  struct Outgoing {
    void seal(const msghdr& offer);

    Sealer sealer;
    os::Outbox unsealed;
    Bytes sealed;
  };

  Session(Scheduler& scheduler, std::unique_ptr<Stream> wire, std::shared_ptr<Opener> opener,
          std::shared_ptr<Outgoing> outgoing);
  bool wants_help_with(size_t bytes) const;
  bool open_more(size_t wanted);
  Task<> open_with_help(Bytes sealed, size_t wanted);
  Task<> keep_sealing();
  void send_sealed();

  os::Loop* const loop_;  // null in a simulation
  std::unique_ptr<Stream> wire_;
  const std::shared_ptr<Opener> opener_;
  const std::shared_ptr<Outgoing> outgoing_;
  bool helped_to_open_ = false;  // a helper has the opener
  bool key_requested_ = false;
  bool closed_ = false;
  Condition opened_;
  Condition changed_;  // what is unsealed, or closed_
  TaskGroup tasks_;
};

}  // namespace millpond::tls
