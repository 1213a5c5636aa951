// Long requests that find the shared memory taken. They pass through the connection's own, a piece
// at a time, and nothing more is read from the client meanwhile.
#include <absl/cleanup/cleanup.h>

#include <deque>

#include "host/nbd/connection.h"
#include "host/nbd/request.h"
#include "runtime/base/probe.h"

namespace millpond::nbd {
namespace {

// Others may be waiting for the room that a client's held pieces take.
constexpr Duration kLongestStall = 30s;

// An export may throw before it has made a task.
Task<> write_piece(Export& to, Request request, uint32_t done, Bytes piece) {
  const Place place{done, request.length - done - piece.size()};
  co_await to.write_piece(request.offset + done, std::move(piece), place);
}

Task<Rope> read_piece(Export& from, Request request, uint32_t done) {
  const uint32_t length = std::min<uint32_t>(kPieceBytes, request.length - done);
  co_return co_await from.read_piece(request.offset + done, length,
                                     {done, request.length - done - length});
}

}  // namespace

Task<> Connection::serve_in_pieces(Request request, Allowance& allowance) {
  probe("nbd.served_in_pieces");
  std::optional<Allowance::Charge> charge =
      co_await allowance.take(kRequestOverheadBytes + kPieceBytes);
  CHECK(charge.has_value());
  if (request.command == kCmdWrite) co_return co_await write_in_pieces(request);
  // A reply that has begun must be finished, even if the intake is cancelled.
  inspections_.spawn(read_in_pieces(request, std::move(*charge)));
  co_await inspections_.join();
}

// No ping may be sent amid a payload. So if the client may have hung up before another came, its
// pieces are held until the last is here.
Task<> Connection::write_in_pieces(Request request) {
  const absl::Cleanup ended = [this] { piece_awaited_since_.reset(); };
  Semaphore::Permit room;
  std::deque<Bytes> held;
  uint32_t unread = request.length;
  for (uint32_t done = 0; done < request.length; done += kPieceBytes) {
    while (unread > 0 && (held.empty() || terms_.is_overtaken)) {
      if (held.size() == 1) room = co_await server_state_.held_pieces.acquire(unread);
      const uint32_t length = std::min(kPieceBytes, unread);
      piece_awaited_since_ = server_state_.scheduler.now();
      Task<Bytes> next = stream_->read(length);
      held.push_back(co_await (
          held.empty() ? std::move(next)
                       : with_timeout(server_state_.scheduler, kLongestStall, std::move(next))));
      unread -= length;
      if (unread > 0) continue;
      piece_awaited_since_.reset();
      co_await await_sign_of_life();
    }
    const Bytes piece = std::move(held.front());
    held.pop_front();
    ++unanswered_mutations_;
    const Result<> written = co_await attempt(write_piece(*export_, request, done, piece));
    --unanswered_mutations_;
    if (written) continue;
    // EPERM would say that nothing has changed.
    if (done > 0 && written.error().code() == Code::kDenied) co_return cut_off();
    co_await skip(*stream_, unread);
    co_return fail(request, written.error());
  }
  stream_->write(success_reply(request));
}

Task<> Connection::read_in_pieces(Request request, Allowance::Charge /*charge*/) {
  Result<Rope> piece = co_await attempt(read_piece(*export_, request, 0));
  if (!piece) co_return fail(request, piece.error());
  reply_open_ = true;
  const absl::Cleanup let_others_reply = [this] {
    reply_open_ = false;
    reply_closed_.notify_all();
  };
  stream_->write(read_reply(request, terms_, false));
  uint32_t done = 0;
  while (piece) {
    done += total_size(*piece);
    for (Bytes& part : *piece) stream_->write(std::move(part));
    co_await stream_->drain(done == request.length ? read_allowance_.backlog_limit() : 0);
    if (done == request.length) co_return stream_->write(end_of_reply(request, terms_));
    piece = co_await attempt(read_piece(*export_, request, done));
  }
  // A simple reply has said that all is well, and only a closed connection can take that back.
  if (!terms_.structured_replies) co_return cut_off();
  for (; done < request.length; done += kPieceBytes) {
    stream_->write(Bytes::zeros(std::min<uint32_t>(kPieceBytes, request.length - done)));
  }
  fail(request, piece.error());
}

}  // namespace millpond::nbd
