// The one implementation of Connection: frames over a Stream, on that stream's thread. Private to
// src/runtime/rpc.
//
// Memory is bounded in both directions. It stops reading calls while too many are being handled or
// the peer is not taking the replies, and calls wait while the peer is not reading them.
#pragma once

#include <absl/container/btree_map.h>

#include <memory>
#include <optional>

#include "runtime/io/task_group.h"
#include "runtime/rpc/bulk_pace.h"
#include "runtime/rpc/connection.h"
#include "runtime/rpc/frame.h"
#include "runtime/rpc/network.h"
#include "runtime/rpc/slices.h"

namespace millpond::rpc {

class Channel final : public Connection, public std::enable_shared_from_this<Channel> {
 public:
  // Calls that arrive are handled in `handlers`. `router` may be null. `peer` is for the WaitLog.
  Channel(Env& env, const Handshake& handshake, Proved proved, const Router* router,
          TaskGroup& handlers, uint64_t peer = 0)
      : env_(env),
        handshake_(handshake),
        is_host_(handshake.self().is_host()),
        stream_(std::move(proved.stream)),
        identity_(std::move(proved.peer)),
        router_(router),
        handlers_(handlers),
        peer_(peer) {}

  // Reads and dispatches until the channel closes. Cancelling it closes the channel.
  static Task<> run(std::shared_ptr<Channel> channel);

  // No link is shared with a peer on this machine, so that one is not paced.
  void pace_by_backlog() {
    if (!stream_->is_local()) bulk_.emplace(env_.now());
  }
  void send_calls_in_slices(NextSlice next_slice) { next_slice_ = std::move(next_slice); }

  Task<Bytes> call_bytes(Procedure method, Rope request, Duration timeout) override;
  void vouch(Right right) override;
  const Identity& peer() const override { return identity_; }
  std::optional<uint32_t> granted(Right::Name name) const override;
  std::vector<uint64_t> all_granted(Right::Kind kind) const override;
  Time last_answered() override;
  void notify_bytes(uint16_t notice, ByteSpan head, Rope rest) override;
  size_t backlog() const override { return stream_->backlog(); }
  bool is_open() const override { return open_; }
  void close() override;
  Task<> closed() override;

 private:
  struct Call;

  Task<> receive();
  void dispatch(const FrameHeader& header, Bytes body, const std::shared_ptr<Connection>& self);
  void start_handler(const FrameHeader& header, Bytes request);
  static Task<> answer(std::shared_ptr<Channel> channel, uint16_t method, uint32_t call,
                       size_t cost, Task<Rope> handler);
  Task<Rope> handler_for(uint16_t method, Bytes request);
  void take_notice(uint16_t notice, Bytes body, const std::shared_ptr<Connection>& self);
  void take_grant(const Bytes& body);
  void prepare_call(Procedure method);
  bool is_revoked();
  void complete(uint32_t call, Result<Bytes> result);

  void send(Kind kind, uint16_t subject, uint32_t call, Rope body, ByteSpan head = {});
  Task<> send_in_slices(uint16_t method, uint32_t call, Rope body);
  void send_failure(uint32_t call, const Error& error);
  void note_partial_arrival(Time now);
  void check_silence(Time now);
  void note_arrival(const FrameHeader& header, Time now);
  // When the connection last brought something that `call` may be queued behind.
  Time last_progress(uint32_t call) const;

  Env& env_;
  const Handshake& handshake_;
  const bool is_host_;  // this end
  std::unique_ptr<Stream> stream_;
  const Identity identity_;  // of the other
  // The terms of the grants that the host has shown on it, whichever end that is.
  absl::flat_hash_map<Right::Name, uint32_t> shown_;
  uint64_t permits_shown_ = 0;
  uint64_t revocations_checked_ = 0;
  const Router* router_;
  TaskGroup& handlers_;
  uint64_t peer_;
  std::optional<BulkPace> bulk_;
  NextSlice next_slice_;
  bool open_ = true;
  Condition ended_;

  absl::btree_map<uint32_t, Call*> calls_;
  uint32_t last_call_ = 0;
  Time unanswered_since_ = kNever;  // the first call after the last frame that arrived
  Time pinged_at_ = kNever;
  std::optional<FrameHeader> arriving_;  // a frame whose body is not all here
  size_t arrived_bytes_ = 0;             // of that body, when last looked at
  uint32_t answered_call_ = 0;           // by the last answer, whole or not
  Time answered_at_ = Time::min();

  size_t handling_ = 0;  // what the running handlers cost, in bytes
  Condition handler_ended_;
};

}  // namespace millpond::rpc
