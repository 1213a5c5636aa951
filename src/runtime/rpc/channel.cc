#include "runtime/rpc/channel.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "runtime/base/probe.h"
#include "runtime/rpc/inquiry.h"

namespace millpond::rpc {

namespace {

// A handler counts as its request, or as the least cost: 2,048 of them run at once at most.
constexpr size_t kHandlingBytes = 128 * kMiB;
constexpr size_t kLeastHandlerCost = 64 * kKiB;

// Above the first, calls wait. Notices cannot, so above the second the peer is given up.
constexpr size_t kBacklogBytes = 32 * kMiB;
constexpr size_t kUnrecoverableBacklogBytes = 512 * kMiB;

// A ping tells a slow handler from a peer that has gone, which TCP would take minutes to do.
constexpr Duration kPingAfter = 1s;
constexpr Duration kPongWithin = 3s;

// A notice that holds one Grant.
constexpr uint16_t kGrant = 0x00fe;

Error revoked(const Identity& identity) {
  return {Code::kDenied, "the credential of host {} has been revoked", identity.host};
}

Error broken() { return {Code::kUnavailable, "the connection was lost"}; }

bool is_answer(const FrameHeader& header) {
  return header.kind == Kind::kReply || header.kind == Kind::kFailure;
}

// Part of the protocol: it ends the failure of a call that the server does not know.
constexpr std::string_view kNotServed = "is not served here";

Error decode_failure(const FrameHeader& header, const Bytes& message) {
  const Error error(static_cast<Code>(header.subject), "{}", message.text());
  return message.text().ends_with(kNotServed) ? error.because(Error::Reason::kNotServed) : error;
}

}  // namespace

// A call that awaits its answer. It lives in the caller's frame, so cancellation withdraws it.
struct Channel::Call {
  explicit Call(std::shared_ptr<Channel> on) : channel(std::move(on)) {
    do {
      id = ++channel->last_call_;
    } while (!channel->calls_.emplace(id, this).second);
  }
  ~Call() { channel->calls_.erase(id); }

  std::shared_ptr<Channel> channel;
  uint32_t id;
  std::optional<Result<Bytes>> result;
  Condition completed;
};

Task<Bytes> Channel::call_bytes(Procedure method, Rope request, Duration timeout) {
  if (total_size(request) > kMaxMessageBytes) throw Error(Code::kInvalid, "a request is too large");
  Call call(shared_from_this());
  const TimedWait timed(env_, {.queue = Queue::kCall, .method = method.id, .peer = peer_});
  Time now = timed.began();
  const auto timeout_after = [timeout](Time time) {
    return time + std::min(timeout, kNever - time);
  };
  Time deadline = timeout_after(now);
  unanswered_since_ = std::min(unanswered_since_, now);
  check_silence(now);
  while (open_ && backlog() > kBacklogBytes) {
    probe("rpc.call_waited_for_backlog");
    co_await with_timeout(env_, deadline - now, stream_->drain(kBacklogBytes));
    now = env_.now();
  }
  if (is_host_ || identity_.is_host()) prepare_call(method);
  if (!open_) throw broken();

  if (bulk_) stream_->pace(bulk_->admit(now, total_size(request), backlog()));
  if (next_slice_) {
    co_await send_in_slices(method.id, call.id, std::move(request));
    unanswered_since_ = now = env_.now();
    deadline = timeout_after(now);
  } else {
    send(Kind::kCall, method.id, call.id, std::move(request));
  }
  const Time sent = next_slice_ ? now : timed.began();
  while (!call.result &&
         !co_await call.completed.wait_until(std::min(deadline, now + kPingAfter))) {
    now = env_.now();
    unanswered_since_ = std::min(unanswered_since_, now);
    check_silence(now);
    // A retry would only join the queue that this call is in, and on a slow link never leave it.
    deadline = timeout_after(std::max(sent, last_progress(call.id)));
    if (!call.result && now >= deadline) {
      throw Error(Code::kUnavailable, "no answer within {} ms", timeout / 1ms);
    }
  }
  co_return unwrap(std::move(*call.result));
}

void Channel::prepare_call(Procedure method) {
  if (identity_.is_host()) {
    if (is_revoked()) return close();
    // Or a host that took a manager's or a node's address could speak for it.
    if ((method.hosts & kToHosts) != 0) return;
    throw Error(Code::kUnavailable, "the host {} may not answer method {:#06x}", identity_.host,
                method.id);
  }
  if ((method.hosts & kWithPermits) == 0) return;
  for (const Grant& permit : handshake_.trust().permits_after(permits_shown_)) {
    notify_bytes(kGrant, bytes_of(permit), {});
  }
}

bool Channel::is_revoked() {
  const uint64_t revocations = handshake_.trust().revocations();
  if (revocations == revocations_checked_) return false;
  if (handshake_.trust().is_revoked(identity_)) return true;
  revocations_checked_ = revocations;
  return false;
}

void Channel::vouch(Right right) {
  if (is_host_ == identity_.is_host()) return;
  if (!is_host_) {
    const Grant grant{right, handshake_.sign(signed_text(right, identity_.host), identity_)};
    return notify_bytes(kGrant, bytes_of(grant), {});
  }
  if (granted(right.name()) >= right.term) return;
  const std::optional<Grant> grant = handshake_.trust().find(right.name());
  if (grant && granted(right.name()) != grant->right.term) {
    shown_[right.name()] = grant->right.term;
    notify_bytes(kGrant, bytes_of(*grant), {});
  }
}

std::optional<uint32_t> Channel::granted(Right::Name name) const {
  const auto found = shown_.find(name);
  return found == shown_.end() ? std::nullopt : std::optional(found->second);
}

std::vector<uint64_t> Channel::all_granted(Right::Kind kind) const {
  std::vector<uint64_t> subjects;
  for (const auto& [name, term] : shown_) {
    if (name.first == kind) subjects.push_back(name.second);
  }
  std::ranges::sort(subjects);
  return subjects;
}

void Channel::take_grant(const Bytes& body) {
  if (is_host_ == identity_.is_host()) return;
  const auto grant = load<Grant>(body);
  if (is_host_) return handshake_.trust().keep(grant);
  if (!handshake_.is_signed(signed_text(grant.right, identity_.host), grant.signature)) return;
  uint32_t& term = shown_[grant.right.name()];
  term = std::max(term, grant.right.term);
}

Time Channel::last_progress(uint32_t call) const {
  const bool is_earlier = static_cast<int32_t>(answered_call_ - call) < 0;
  return is_earlier || (arriving_ && is_answer(*arriving_)) ? answered_at_ : Time::min();
}

void Channel::note_arrival(const FrameHeader& header, Time now) {
  unanswered_since_ = pinged_at_ = kNever;
  if (!is_answer(header)) return;
  answered_call_ = header.call;
  answered_at_ = now;
}

void Channel::note_partial_arrival(Time now) {
  if (arriving_ && std::exchange(arrived_bytes_, stream_->buffered()) != stream_->buffered()) {
    note_arrival(*arriving_, now);
    unanswered_since_ = now;
  }
}

Time Channel::last_answered() {
  note_partial_arrival(env_.now());
  return answered_at_;
}

void Channel::check_silence(Time now) {
  note_partial_arrival(now);
  if (pinged_at_ == kNever && now - unanswered_since_ >= kPingAfter) {
    pinged_at_ = now;
    send(Kind::kPing, 0, 0, {});
  } else if (now - pinged_at_ >= kPongWithin) {
    probe("rpc.silent_peer_dropped");
    close();
  }
}

void Channel::notify_bytes(uint16_t notice, ByteSpan head, Rope rest) {
  if (backlog() > kUnrecoverableBacklogBytes) close();
  send(Kind::kNotice, notice, 0, std::move(rest), head);
}

void Channel::send(Kind kind, uint16_t subject, uint32_t call, Rope body, ByteSpan head) {
  if (!open_) return;
  const size_t size = head.size() + total_size(body);
  CHECK(size <= kMaxMessageBytes);
  stream_->write_copy(bytes_of(with_checksum(
      {.kind = kind, .subject = subject, .call = call, .size = static_cast<uint32_t>(size)})));
  if (!head.empty()) stream_->write_copy(head);
  for (Bytes& piece : body) {
    if (!piece.empty()) stream_->write(std::move(piece));
  }
}

Task<> Channel::send_in_slices(uint16_t method, uint32_t call, Rope body) {
  absl::Cleanup cut_short = [this] { close(); };
  const auto size = static_cast<uint32_t>(total_size(body));
  stream_->write_copy(bytes_of(
      with_checksum({.kind = Kind::kCall, .subject = method, .call = call, .size = size})));
  uint64_t allowed = 0;
  for (Bytes& rest : body) {
    while (!rest.empty()) {
      if (allowed == 0) {
        // Or slices would pile up here, and the time between two would say nothing of the link.
        co_await with_timeout(env_, kPongWithin, stream_->drain(0));
        allowed = co_await next_slice_();
      }
      if (!open_) throw broken();
      const uint64_t bytes = std::min<uint64_t>(allowed, rest.size());
      stream_->write(rest.slice(0, bytes));
      rest = rest.slice(bytes);
      allowed -= bytes;
    }
  }
  std::move(cut_short).Cancel();
}

void send_calls_in_slices(Connection& connection, NextSlice next_slice) {
  dynamic_cast<Channel&>(connection).send_calls_in_slices(std::move(next_slice));
}

void Channel::send_failure(uint32_t call, const Error& error) {
  send(Kind::kFailure, std::to_underlying(error.code()), call, {Bytes::copy(error.what())});
}

void Channel::close() {
  if (!std::exchange(open_, false)) return;
  stream_->close();
  for (const auto& [id, call] : calls_) complete(id, std::unexpected(broken()));
  handler_ended_.notify_all();
  ended_.notify_all();
}

Task<> Channel::closed() {
  const std::shared_ptr<Channel> self = shared_from_this();
  while (open_) co_await ended_.wait();
}

Task<> Channel::run(std::shared_ptr<Channel> channel) {
  const absl::Cleanup close_at_end = [&] { channel->close(); };
  const Result<> result = co_await attempt(channel->receive());
  if (!result && result.error().code() != Code::kUnavailable) {
    spdlog::warn("closed a connection: {}", result.error().what());
  }
}

Task<> Channel::receive() {
  const std::shared_ptr<Connection> self = shared_from_this();
  while (open_) {
    while (!stream_->has(sizeof(FrameHeader))) co_await stream_->arrival();
    const FrameHeader header = decode_header(stream_->take_in_place(sizeof(FrameHeader)));
    note_arrival(header, env_.now());
    if (!stream_->has(header.size)) {
      arriving_ = header;
      arrived_bytes_ = stream_->buffered();
      do {
        co_await stream_->arrival();
      } while (!stream_->has(header.size));
      arriving_.reset();
      note_arrival(header, env_.now());
    }
    Bytes body = header.size == 0 ? Bytes() : stream_->take(header.size);
    if (header.kind == Kind::kCall || header.kind == Kind::kPing) {
      while (open_ && handling_ >= kHandlingBytes) co_await handler_ended_.wait();
      if (backlog() > kBacklogBytes) co_await stream_->drain(kBacklogBytes);
    }
    if (identity_.is_host() && is_revoked()) {
      if (header.kind == Kind::kCall) send_failure(header.call, revoked(identity_));
      co_return co_await with_timeout(env_, kPongWithin, stream_->finish());
    }
    // Whoever closed the channel may have destroyed the router since.
    if (open_) dispatch(header, std::move(body), self);
  }
}

void Channel::dispatch(const FrameHeader& header, Bytes body,
                       const std::shared_ptr<Connection>& self) {
  switch (header.kind) {
    case Kind::kCall:
      return start_handler(header, std::move(body));
    case Kind::kReply:
      return complete(header.call, std::move(body));
    case Kind::kFailure:
      return complete(header.call, std::unexpected(decode_failure(header, body)));
    case Kind::kNotice:
      return take_notice(header.subject, std::move(body), self);
    case Kind::kPing:
      return send(Kind::kPong, 0, 0, {});
    case Kind::kPong:
      return;
  }
  throw Error(Code::kDamaged, "a frame is of unknown kind {}", std::to_underlying(header.kind));
}

void Channel::take_notice(uint16_t notice, Bytes body, const std::shared_ptr<Connection>& self) {
  if (notice == kGrant) return take_grant(body);
  // A newer peer may send notices that this build does not know.
  if (router_ == nullptr) return;
  if (identity_.is_host() && !router_->open_to_hosts.contains(notice)) return;
  if (const auto it = router_->notices.find(notice); it != router_->notices.end()) {
    it->second(self, std::move(body));
  }
}

Task<Rope> Channel::handler_for(uint16_t method, Bytes request) {
  if (router_ != nullptr && router_->is_partial && !router_->calls.contains(method)) {
    throw Error(Code::kUnavailable, "it does not serve yet");
  }
  if (router_ == nullptr || !router_->calls.contains(method)) {
    throw Error(Code::kInvalid, "method {:#06x} {}", method, kNotServed);
  }
  if (!identity_.is_host() || router_->open_to_hosts.contains(method)) {
    return router_->calls.at(method)(std::move(request));
  }
  const auto checked = router_->hosts_calls.find(method);
  if (checked != router_->hosts_calls.end()) return checked->second(*this, std::move(request));
  throw forbid(identity_, "call for this: give commands on a machine that has the cluster's key");
}

void Channel::complete(uint32_t call, Result<Bytes> result) {
  const auto it = calls_.find(call);
  if (it == calls_.end() || it->second->result) return;
  it->second->result.emplace(std::move(result));
  it->second->completed.notify_all();
}

void Channel::start_handler(const FrameHeader& header, Bytes request) {
  try {
    if (header.subject == kInquire.id) {
      return send(Kind::kReply, 0, header.call, testify(env_, request));
    }
    const size_t cost = std::max(request.size(), kLeastHandlerCost);
    Task<Rope> handler = handler_for(header.subject, std::move(request));
    handling_ += cost;
    handlers_.spawn(
        answer(shared_from_this(), header.subject, header.call, cost, std::move(handler)));
  } catch (const Error& error) {
    send_failure(header.call, error);
  }
}

Task<> Channel::answer(std::shared_ptr<Channel> channel, uint16_t method, uint32_t call,
                       size_t cost, Task<Rope> handler) {
  try {
    const TimedWait timed(channel->env_, {.queue = Queue::kHandler, .method = method});
    Rope reply = co_await handler;
    if (total_size(reply) > kMaxMessageBytes) throw Error(Code::kInvalid, "a reply is too large");
    channel->send(Kind::kReply, 0, call, std::move(reply));
  } catch (const Error& error) {
    channel->send_failure(call, error);
  }
  channel->handling_ -= cost;
  channel->handler_ended_.notify_all();
}

}  // namespace millpond::rpc
