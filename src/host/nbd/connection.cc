#include "host/nbd/connection.h"

#include <spdlog/spdlog.h>

#include "host/nbd/request.h"
#include "runtime/base/probe.h"

namespace millpond::nbd {
namespace {

// A cache request is a hint: this much of its range is fetched.
constexpr uint32_t kMaxPrefetchBytes = kMiB;
// The payload of a refused write is skipped. Beyond this it is no mistake worth waiting out.
constexpr uint32_t kMaxSkippedBytes = 4 * kMaxPayloadBytes;
constexpr Duration kBetweenLooksAtAPing = 2ms;
// What a closed socket has queued keeps coming, so a client that stops in a payload is still there.
constexpr Duration kPiecePatience = 1s;

uint32_t prefetch_bytes(const Request& request) {
  return std::min<uint32_t>(request.length, kMaxPrefetchBytes);
}

uint64_t memory_for(const Request& request) {
  switch (request.command) {
    case kCmdRead:
    case kCmdWrite:
      return kRequestOverheadBytes + request.length;
    case kCmdCache:
      return kRequestOverheadBytes + std::min(prefetch_bytes(request), kPieceBytes);
    case kCmdBlockStatus:
      return kRequestOverheadBytes + kMaxDescriptors * sizeof(StatusDescriptor);
    default:
      return kRequestOverheadBytes;
  }
}

}  // namespace

Connection::Connection(ServerState& server_state, std::unique_ptr<Stream> stream,
                       std::optional<Remote> remote)
    : server_state_(server_state),
      stream_(std::move(stream)),
      remote_(remote),
      read_allowance_(server_state.scheduler, server_state.limits, server_state.memory->for_reads),
      write_allowance_(server_state.scheduler, server_state.limits,
                       server_state.memory->for_writes),
      mutations_(server_state.scheduler),
      inspections_(server_state.scheduler),
      watchers_(server_state.scheduler),
      intake_(server_state.scheduler) {}

Connection::Connection(ServerState& server_state, std::unique_ptr<Stream> stream,
                       std::unique_ptr<Export> served, Terms terms)
    : Connection(server_state, std::move(stream), std::nullopt) {
  opened_ = std::move(served);
  terms_ = std::move(terms);
  doubt_ = Doubt::kRaised;
}

Task<> Connection::run() {
  intake_.spawn(converse());
  while (phase_ == Phase::kServing) co_await advanced_.wait();
  intake_.cancel();
  if (phase_ == Phase::kFinishing) {
    watch_for_hang_up();
    watchers_.spawn(answer_and_close());
    while (phase_ == Phase::kFinishing) co_await advanced_.wait();
  }
  watchers_.cancel();
  inspections_.cancel();
  // The writes that came before a goodbye reach the export, and are dropped only if they must wait.
  co_await server_state_.scheduler.yield();
  mutations_.cancel();
  ticketed_.clear();
  free_places_.clear();
  tickets_returned_.notify_all();
  unanswered_mutations_ = 0;
  if (!opened_) co_return;
  if (parting_ == Parting::kHungUp && stream_->lost_peer()) parting_ = Parting::kLost;
  opened_->disconnected(parting_);
}

// An idle client reads nothing, and would fail at a pile of pings. So it gets one at its next
// write.
Task<> Connection::fence_if_gone(std::weak_ptr<Connection> connection) {
  std::shared_ptr<Connection> held = connection.lock();
  if (held) held->doubt_ = Doubt::kRaised;
  for (; held && held->may_write_unheard(); held = connection.lock()) {
    auto& scheduler = std::exchange(held, nullptr)->server_state_.scheduler;
    co_await scheduler.sleep(kBetweenLooksAtAPing);
  }
  if (!held) co_return;
  held->terms_.is_overtaken = held->doubt_ != Doubt::kNone && !held->terms_.peer.address.empty();
}

bool Connection::may_write_unheard() {
  const bool is_writing = unanswered_mutations_ > 0 ||
                          piece_awaited_since_ > server_state_.scheduler.now() - kPiecePatience;
  return is_writing && (phase_ == Phase::kClosed || !has_sign_of_life());
}

// After a ping libnbd sends nothing until it has a reply, so that must need no more of a payload.
bool Connection::has_sign_of_life() {
  if (doubt_ == Doubt::kRaised && !piece_awaited_since_) {
    doubt_ = stream_->ping() ? Doubt::kPinged : Doubt::kNone;
  }
  if (doubt_ == Doubt::kPinged) {
    watch_for_hang_up();
    if (stream_->is_all_delivered()) doubt_ = Doubt::kNone;
  }
  if (doubt_ == Doubt::kNone) terms_.is_overtaken = false;
  return doubt_ == Doubt::kNone;
}

Task<> Connection::await_sign_of_life() {
  while (!has_sign_of_life()) co_await server_state_.scheduler.sleep(kBetweenLooksAtAPing);
}

Task<> Connection::pause() {
  paused_ = true;
  while (!between_requests_ && phase_ == Phase::kServing) co_await pause_changed_.wait();
  co_await until_all_answered();
  co_await stream_->park();
}

void Connection::resume() {
  paused_ = false;
  stream_->unpark();
  pause_changed_.notify_all();
}

Packed Connection::pack() {
  watchers_.cancel();
  advance(Phase::kClosed);
  opened_.reset();
  return {std::exchange(stream_, nullptr)->pack(), terms_};
}

void Connection::advance(Phase phase) {
  phase_ = std::max(phase_, phase);
  advanced_.notify_all();
  pause_changed_.notify_all();
}

void Connection::close() {
  stream_->close();
  advance(Phase::kClosed);
}

void Connection::cut_off() {
  if (phase_ == Phase::kServing) parting_ = Parting::kCutOff;
  close();
}

void Connection::finish() {
  if (phase_ == Phase::kServing) parting_ = Parting::kCutOff;
  advance(Phase::kFinishing);
}

Task<> Connection::converse() {
  try {
    if (!opened_) {
      Agreement agreement =
          co_await shake_hands(server_state_.scheduler, *stream_, server_state_.exports,
                               server_state_.limits.patience, remote_);
      opened_ = std::move(agreement.served);
      terms_ = agreement.terms;
    }
    export_ = dynamic_cast<Export*>(opened_.get());
    if (export_ == nullptr) {
      co_await with_timeout(server_state_.scheduler, server_state_.limits.patience,
                            stream_->park());
      const std::unique_ptr<Opened> referral = std::move(opened_);
      co_return dynamic_cast<Referral&>(*referral).follow(pack());
    }
    watchers_.spawn(cut_off_once_revoked());
    join_client();
    co_await receive();
  } catch (const Error& error) {
    spdlog::debug("an NBD connection ends: {}", error.what());
    if (opened_) close();
  }
  advance(Phase::kFinishing);
}

void Connection::join_client() {
  const Peer& peer = terms_.peer;
  const ServerState::ClientKey key{terms_.info.id, peer.process.pid, peer.address};
  std::shared_ptr<ServerState::Client> client;
  if (terms_.info.read_only && peer.process.pid == 0) {
    // Readers whose processes cannot be seen may all be different VMs.
    client = std::make_shared<ServerState::Client>();
  } else if (client = server_state_.clients[key].lock(); !client) {
    client.reset(new ServerState::Client,
                 [&clients = server_state_.clients, key](ServerState::Client* gone) {
                   clients.erase(key);
                   delete gone;
                 });
    server_state_.clients[key] = client;
  }
  read_allowance_.set_client({client, &client->for_reads});
  write_allowance_.set_client({client, &client->for_writes});
}

// Returns when the client says goodbye.
Task<> Connection::receive() {
  while (phase_ == Phase::kServing) {
    if (stream_->backlog() > read_allowance_.backlog_limit()) {
      watch_for_hang_up();
      co_await stream_->drain(read_allowance_.backlog_limit());
    }
    between_requests_ = true;
    if (paused_) pause_changed_.notify_all();
    while (paused_ || !stream_->has(sizeof(Request))) co_await next_chance();
    between_requests_ = false;
    const auto request = load<Request>(stream_->take_in_place(sizeof(Request)));
    if (request.magic != kRequestMagic) throw Error(Code::kInvalid, "not an NBD request");
    if (request.command == kCmdDisconnect) {
      parting_ = Parting::kGoodbye;
      co_return;
    }
    if (const std::optional<Refusal> refusal = validate(request, terms_)) {
      co_await refuse(request, error_reply(request, terms_, *refusal));
      continue;
    }
    if (request.command == kCmdFlush) {
      stream_->write(success_reply(request));
      continue;
    }

    Allowance& allowance = is_mutation(request) ? write_allowance_ : read_allowance_;
    std::optional<Allowance::Charge> charge = allowance.try_take(memory_for(request));
    if (!charge) {
      watch_for_hang_up();
      std::optional<Allowance::Charge> awaited = co_await allowance.take(memory_for(request));
      if (!awaited) {
        co_await serve_in_pieces(request, allowance);
        continue;
      }
      charge.emplace(std::move(*awaited));
    }
    Bytes payload;
    if (!is_mutation(request)) {
      // Its replies could keep the ping's delivery from showing.
      if (doubt_ == Doubt::kPinged) co_await await_sign_of_life();
      if (try_ticket(request, payload, charge)) continue;
      inspections_.spawn(inspect(request, std::move(*charge)));
      continue;
    }
    if (request.command == kCmdWrite) {
      while (!stream_->has(request.length)) co_await stream_->arrival();
      payload = stream_->take(request.length);
    }
    if (doubt_ != Doubt::kNone) co_await await_sign_of_life();
    if (try_ticket(request, payload, charge)) continue;
    ++unbegun_mutations_;
    mutations_.spawn(mutate(request, std::move(payload), std::move(*charge)));
  }
}

Task<> Connection::refuse(Request request, Bytes reply) {
  probe("nbd.refused");
  if (request.command == kCmdWrite) {
    if (request.length > kMaxSkippedBytes) throw Error(Code::kInvalid, "an enormous write");
    co_await skip(*stream_, request.length);
  }
  stream_->write(std::move(reply));
}

Task<> Connection::mutate(Request request, Bytes payload, Allowance::Charge /*charge*/) {
  std::optional<Error> failure;
  --unbegun_mutations_;
  ++unanswered_mutations_;
  try {
    co_await (request.command == kCmdWrite ? export_->write(request.offset, std::move(payload))
                                           : export_->zero(request.offset, request.length));
  } catch (const Error& error) {
    failure.emplace(error);
  }
  note_mutation_done();
  while (reply_open_) co_await reply_closed_.wait();
  answer_mutation(request, failure ? &*failure : nullptr);
}

void Connection::note_mutation_done() {
  server_state_.serial_writer.note_answer(
      server_state_.scheduler, reinterpret_cast<uintptr_t>(this), --unanswered_mutations_ == 0);
}

void Connection::answer_mutation(const Request& request, const Error* failure) {
  if (failure != nullptr) return fail(request, *failure);
  stream_->write_copy(bytes_of(SimpleReply{.cookie = request.cookie}));
}

Task<> Connection::inspect(Request request, Allowance::Charge charge) {
  try {
    if (request.command == kCmdRead) {
      send(request, co_await export_->read(request.offset, request.length));
    } else if (request.command == kCmdBlockStatus) {
      co_await report_status(request);
    } else {
      for (uint32_t done = 0; done < prefetch_bytes(request); done += kPieceBytes) {
        co_await export_->read(request.offset + done,
                               std::min(kPieceBytes, prefetch_bytes(request) - done));
      }
      stream_->write(success_reply(request));
    }
  } catch (const Error& error) {
    fail(request, error);
  }
  charge_until_sent(std::move(charge));
}

// A reply takes memory until it has left.
void Connection::charge_until_sent(Allowance::Charge charge) {
  if (stream_->backlog() > read_allowance_.backlog_limit()) {
    watchers_.spawn(hold_until_sent(std::move(charge)));
  }
}

Task<> Connection::report_status(Request request) {
  if (terms_.allocation) {
    const std::vector<Run> runs = co_await export_->allocation(request.offset, request.length);
    stream_->write(status_reply(request, kAllocationContextId, runs, !terms_.bitmap));
  }
  if (terms_.bitmap) {
    const std::vector<Run> runs = co_await terms_.bitmap->changes(request.offset, request.length);
    stream_->write(status_reply(request, kBitmapContextId, runs, true));
  }
}

Task<> Connection::hold_until_sent(Allowance::Charge /*charge*/) {
  co_await stream_->drain(read_allowance_.backlog_limit());
}

void Connection::send(const Request& request, Rope data) {
  CHECK(total_size(data) == request.length);
  stream_->write(read_reply(request, terms_, true));
  for (Bytes& piece : data) stream_->write(std::move(piece));
}

void Connection::fail(const Request& request, const Error& error) {
  if (const std::optional<Refusal> refusal = refusal_for(error)) {
    stream_->write(error_reply(request, terms_, *refusal));
    return;
  }
  // An error reply would reach the guest. A closed socket makes QEMU reconnect and send again.
  if (phase_ != Phase::kClosed) spdlog::warn("closing an NBD connection: {}", error.what());
  probe("nbd.closed_on_fault");
  cut_off();
}

Task<> Connection::answer_and_close() {
  co_await until_all_answered();
  co_await close_after(
      with_timeout(server_state_.scheduler, server_state_.limits.patience, stream_->finish()));
}

Task<> Connection::close_after(Task<> event) {
  (void)co_await attempt(std::move(event));
  close();
}

Task<> Connection::cut_off_once_revoked() {
  (void)co_await attempt(export_->revoked());
  cut_off();
}

// Needed only once the socket goes unread, since a read notices the end by itself.
void Connection::watch_for_hang_up() {
  if (!std::exchange(watching_hang_up_, true)) watchers_.spawn(close_after(stream_->hung_up()));
}

}  // namespace millpond::nbd
