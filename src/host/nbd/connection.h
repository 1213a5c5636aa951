// One client of the NBD server, from its handshake to the end of its last request. It belongs to
// the server's thread.
//
// Requests are passed on in the order of their arrival, none after Export::disconnected, and
// answered as they finish.
#pragma once

#include <map>
#include <tuple>

#include "host/nbd/allowance.h"
#include "host/nbd/handshake.h"
#include "host/nbd/protocol.h"
#include "runtime/io/serial_writer.h"
#include "runtime/io/sync.h"
#include "runtime/io/task_group.h"

namespace millpond::nbd {

// What the connections of one server share.
struct ServerState {
  struct Client {
    ClientMemory for_reads;
    ClientMemory for_writes;
  };
  using ClientKey = std::tuple<uint64_t, uint32_t, std::string>;  // export, pid, and TCP address

  Scheduler& scheduler;
  Exports& exports;
  const Limits limits;
  const std::shared_ptr<RequestMemory> memory;
  SerialWriter serial_writer{};
  Semaphore held_pieces{kMaxPayloadBytes};  // in bytes: see write_in_pieces
  std::map<ClientKey, std::weak_ptr<Client>> clients{};
};

class Connection final : private Ticket::Issuer {
 public:
  Connection(ServerState& server_state, std::unique_ptr<Stream> stream,
             std::optional<Remote> remote);
  // One that has had its handshake.
  Connection(ServerState& server_state, std::unique_ptr<Stream> stream,
             std::unique_ptr<Export> served, Terms terms);

  // Returns when the socket is closed and no request is running.
  Task<> run();
  // Reads no more, answers the requests in flight, and closes.
  void finish();

  // From its return on, a client that had hung up before the call changes its export no more.
  // It does not keep the connection alive, whose own write may be what is waiting here.
  static Task<> fence_if_gone(std::weak_ptr<Connection> connection);

  // Null unless it is taking requests.
  Export* served() const { return phase_ == Phase::kServing ? export_ : nullptr; }
  const Peer& peer() const { return terms_.peer; }
  // Takes no further request until resume(), even if it is cancelled. Returns once the earlier ones
  // are answered.
  Task<> pause();
  void resume();
  // Once pause() has returned, if it still serves. Its export is destroyed, but not disconnected.
  Packed pack();

 private:
  enum class Phase : uint8_t { kServing, kFinishing, kClosed };
  // That the client is still there.
  enum class Doubt : uint8_t { kNone, kRaised, kPinged };

  struct Ticketed {
    Request request;
    Allowance::Charge charge;
  };

  void advance(Phase phase);
  void close();
  void cut_off();

  Task<> converse();
  void join_client();
  Task<> receive();
  Waiter next_chance() { return paused_ ? pause_changed_.wait() : stream_->arrival(); }
  bool may_write_unheard();
  bool has_sign_of_life();
  Task<> await_sign_of_life();
  Task<> refuse(Request request, Bytes reply);

  Task<> serve_in_pieces(Request request, Allowance& allowance);
  Task<> write_in_pieces(Request request);
  Task<> read_in_pieces(Request request, Allowance::Charge charge);

  bool try_ticket(const Request& request, Bytes& payload, std::optional<Allowance::Charge>& charge);
  bool has_tickets_out() const { return free_places_.size() < ticketed_.size(); }
  Ticketed take_ticketed(uint32_t place);
  void redeem(uint32_t place, Rope data, const Error* failure) override;
  Task<> answer_after_open_reply(Request request, std::optional<Error> failure,
                                 Allowance::Charge charge);
  Task<> until_all_answered();

  Task<> mutate(Request request, Bytes payload, Allowance::Charge charge);
  void note_mutation_done();
  void answer_mutation(const Request& request, const Error* failure);
  Task<> inspect(Request request, Allowance::Charge charge);
  Task<> report_status(Request request);
  void charge_until_sent(Allowance::Charge charge);
  Task<> hold_until_sent(Allowance::Charge charge);
  void send(const Request& request, Rope data);
  void fail(const Request& request, const Error& error);

  Task<> answer_and_close();
  Task<> close_after(Task<> event);
  Task<> cut_off_once_revoked();
  void watch_for_hang_up();

  ServerState& server_state_;
  std::unique_ptr<Stream> stream_;
  const std::optional<Remote> remote_;
  std::unique_ptr<Opened> opened_;  // null during the handshake
  Export* export_ = nullptr;        // the same, unless it is a Referral
  Terms terms_;
  Phase phase_ = Phase::kServing;
  Condition advanced_;
  bool paused_ = false;
  bool between_requests_ = false;
  Condition pause_changed_;  // either of those two, or the phase
  Parting parting_ = Parting::kHungUp;
  bool watching_hang_up_ = false;
  Doubt doubt_ = Doubt::kNone;
  std::optional<Time> piece_awaited_since_;  // while a write in pieces is partly read
  // A read's reply is leaving in pieces. No other read is in flight then, and writes' replies wait.
  bool reply_open_ = false;
  Condition reply_closed_;
  size_t unanswered_mutations_ = 0;
  size_t unbegun_mutations_ = 0;  // whose tasks have yet to run, and must not be overtaken
  Allowance read_allowance_;
  Allowance write_allowance_;
  std::vector<std::optional<Ticketed>> ticketed_;
  std::vector<uint32_t> free_places_;  // in that table
  Condition tickets_returned_;         // all of them

  TaskGroup mutations_;
  TaskGroup inspections_;
  TaskGroup watchers_;
  TaskGroup intake_;
};

}  // namespace millpond::nbd
