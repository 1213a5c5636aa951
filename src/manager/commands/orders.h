// Orders to hosts on behalf of a command. One may reach its host at any later time, so each carries
// what lets the host see that the command is over.
#pragma once

#include "manager/commands/audited_store.h"
#include "manager/commands/context.h"

namespace millpond::manager {

enum class Effect : uint8_t {
  kOfCommand,  // a host that has lost the disk may have obeyed first, so kStale becomes kUndecided
  kPreparatory,  // a refusal that follows it is still plain
};

// Ends the attempt, unless the order was answered. See Attempt::in_doubt.
Task<> await_order(Context& context, std::string host, Task<> order, Effect effect);

template <class Reply>
Task<> keep_reply(Task<Reply> call, Reply& reply) {
  reply = co_await call;
}

template <class Order, class Reply>
Task<Reply> give_order(Context& context, std::string host, rpc::Method<Order, Reply> method,
                       Order order, Effect effect = Effect::kOfCommand) {
  if (context.attempt.era) order.set_era(context.attempt.era->number);
  if (context.attempt.audit != nullptr) {
    std::string snapshot;
    if constexpr (std::same_as<Order, pb::SnapshotOrder>) snapshot = order.name();
    pb::AuditEntry entry = co_await context.attempt.audit->entry_for(order.disk(), snapshot);
    if (entry.operation() == "disk attach" && std::same_as<Order, pb::AttachOrder> &&
        !entry.details().starts_with("host:")) {
      entry.set_details(fmt::format("host: \"{}\"{}{}", host, entry.details().empty() ? "" : " ",
                                    entry.details()));
    }
    order.set_audit(entry.SerializeAsString());
  }
  Reply reply;
  co_await await_order(
      context, host, keep_reply(context.hosts.ask(host, method, std::move(order)), reply), effect);
  co_return reply;
}

// A snapshot's instant must lie within its command, even if the client gives up with no manager in
// reach to end the era. So the client outwaits Attempt::cut_by, and no cut is made after that.
//
// Call once the instant is fixed. Throws kFenced, which has the client try again, if it is too
// late.
void check_cut_in_time(const Context& context);
// Puts the same limit in `order`, on the clock of `host`.
void limit_cut(const Context& context, const std::string& host, pb::SnapshotOrder& order);

}  // namespace millpond::manager
