#include "manager/commands/orders.h"

#include "runtime/base/probe.h"

namespace millpond::manager {
namespace {

// The new era that follows cuts other commands short, so an unreachable host must not cause many.
constexpr Duration kDoubtPause = 500ms;

}  // namespace

Task<> await_order(Context& context, std::string host, Task<> order, Effect effect) {
  if (context.attempt.requester != nullptr) co_await context.attempt.requester->confirm();
  context.hosts.check_can_serve(host);
  const Result<> done = co_await attempt(std::move(order));
  if (!done && done.error().code() == Code::kUnavailable) {
    probe("manager.order_in_doubt");
    context.attempt.in_doubt = true;
    co_await context.env().sleep(kDoubtPause);
  }
  if (!done && done.error().code() == Code::kStale && effect == Effect::kOfCommand) {
    throw Error(Code::kUndecided, "{}", done.error().what());
  }
  unwrap(done);
}

void check_cut_in_time(const Context& context) {
  if (context.env().now() < context.attempt.cut_by) return;
  probe("manager.cut_too_late");
  throw Error(Code::kFenced, "the snapshot could not be taken in time; try again");
}

void limit_cut(const Context& context, const std::string& host, pb::SnapshotOrder& order) {
  check_cut_in_time(context);
  if (context.attempt.cut_by == kNever) return;
  const std::optional<int64_t> cut_by = context.hosts.on_clock_of(host, context.attempt.cut_by);
  if (!cut_by) {
    context.hosts.check_can_serve(host);
    throw Error(Code::kUnavailable, "host {} has not been heard from", host);
  }
  order.set_session(context.roster.host(host)->session());
  order.set_cut_by_ns(*cut_by);
}

}  // namespace millpond::manager
