// Requests that an export serves with no task of their own. Each has a place in a table, which its
// Ticket names.
#include "host/nbd/connection.h"
#include "host/nbd/request.h"

namespace millpond::nbd {

// If it fails, `payload` and `charge` are as they were.
bool Connection::try_ticket(const Request& request, Bytes& payload,
                            std::optional<Allowance::Charge>& charge) {
  const bool writes = request.command == kCmdWrite;
  if (!writes && request.command != kCmdRead) return false;
  if (unbegun_mutations_ > 0 || !server_state_.scheduler.takes_shortcut()) return false;
  if (free_places_.empty()) {
    free_places_.push_back(ticketed_.size());
    ticketed_.emplace_back();
  }
  const uint32_t place = free_places_.back();
  free_places_.pop_back();
  ticketed_[place].emplace(request, std::move(*charge));
  unanswered_mutations_ += writes ? 1 : 0;
  const Ticket ticket(*this, place);
  if (writes ? export_->try_write(request.offset, payload, ticket)
             : export_->try_read(request.offset, request.length, ticket)) {
    return true;
  }
  unanswered_mutations_ -= writes ? 1 : 0;
  charge.emplace(take_ticketed(place).charge);
  return false;
}

Connection::Ticketed Connection::take_ticketed(uint32_t place) {
  Ticketed taken = std::move(ticketed_[place].value());
  ticketed_[place].reset();
  free_places_.push_back(place);
  if (!has_tickets_out()) tickets_returned_.notify_all();
  return taken;
}

void Connection::redeem(uint32_t place, Rope data, const Error* failure) {
  if (phase_ == Phase::kClosed) return;
  auto [request, charge] = take_ticketed(place);
  if (request.command == kCmdRead) {
    server_state_.serial_writer.note_answer(server_state_.scheduler,
                                            reinterpret_cast<uintptr_t>(this), !has_tickets_out());
    failure != nullptr ? fail(request, *failure) : send(request, std::move(data));
    return charge_until_sent(std::move(charge));
  }
  note_mutation_done();
  if (!reply_open_) return answer_mutation(request, failure);
  mutations_.spawn(answer_after_open_reply(
      request, failure != nullptr ? std::optional(*failure) : std::nullopt, std::move(charge)));
}

Task<> Connection::answer_after_open_reply(Request request, std::optional<Error> failure,
                                           Allowance::Charge /*charge*/) {
  while (reply_open_) co_await reply_closed_.wait();
  answer_mutation(request, failure ? &*failure : nullptr);
}

Task<> Connection::until_all_answered() {
  while (has_tickets_out()) co_await tickets_returned_.wait();
  co_await mutations_.join();
  co_await inspections_.join();
}

}  // namespace millpond::nbd
