// What is done around every command of an operator: eras, the audit log, and notes on the nodes.
#pragma once

#include <algorithm>
#include <functional>

#include "manager/commands/audited_store.h"
#include "manager/commands/commands.h"
#include "manager/commands/era.h"
#include "manager/commands/unhurried_store.h"
#include "manager/history/history.h"
#include "protocol/admin/client.h"
#include "protocol/admin/noted.h"
#include "runtime/base/outcome.h"

namespace millpond::manager {

Attempt attempt_of(const Env& env, const pb::Intent& intent);

// For a command about members, or a detach: whether it succeeds though the nodes are down. Those
// that bring them back must, or nobody could get to the last of a series. A time away lapses
// anyway.
bool may_go_uncopied(uint16_t method);

// A state that has the changes of a command which began in that `leap`.
Task<meta::Standing> standing_after(meta::Client meta, uint32_t leap);

// Only nodes could tell if etcd came back without the change. The command began in that `leap`.
// `is_whole`: it has made a change beside those that any outcomes stand for.
template <class Reply>
Task<> require_noted(meta::Client meta, History& history, uint32_t leap, Reply& reply,
                     [[maybe_unused]] bool is_whole = false) {
  const auto is_done = [](const pb::Outcome& outcome) { return outcome.code() == 0; };
  if constexpr (std::same_as<Reply, pb::Outcomes>) {
    if (!is_whole && std::ranges::none_of(reply.outcomes(), is_done)) co_return;
  }
  const meta::Standing now = co_await standing_after(meta, leap);
  if (now.lineage.revision == 0 || co_await history.insist(now.sight())) co_return;
  const Error unnoted =
      left_open(Error(Code::kUndecided,
                      "too few nodes answer to note the change, so it lasts only if etcd's "
                      "data is not put back before they do"));
  if constexpr (std::same_as<Reply, pb::Outcomes>) {
    if (is_whole) throw Error(unnoted);
    for (pb::Outcome& outcome : *reply.mutable_outcomes()) {
      if (!is_done(outcome)) continue;
      outcome.set_code(static_cast<uint32_t>(unnoted.code()));
      outcome.set_error(unnoted.what());
    }
  } else {
    throw Error(unnoted);
  }
}

template <class Request, class Reply>
Task<Reply> carry_out(Context& shared, Requesters& requesters, History& history, uint16_t method,
                      Task<Reply> (*command)(Context&, Request), Request request) {
  if constexpr (requires { request.intent(); }) {
    // Clones are made all or none, and harm nothing if they come late.
    if constexpr (std::same_as<Request, pb::CloneRequest>)
      request.mutable_intent()->clear_requester();
    Requesters::Watch requester(requesters, request.intent());
    UnhurriedStore unhurried(shared.meta.store);
    meta::Store& below = request.intent().can_wait() ? unhurried : shared.meta.store;
    EraStore store(below, request.intent().era(), requester);
    AuditedStore audited(shared.env(), store, describe_command(method, request.intent(), request));
    Context context = shared.through(audited);
    context.attempt = attempt_of(shared.env(), request.intent());
    context.attempt.requester = &requester;
    context.attempt.audit = &audited;
    const bool must_be_noted = request.intent().must_be_noted();
    bool awaits_copy = admin::kIsAnyOf<Request, pb::MemberRequest, pb::ResumeDeletionRequest>;
    if constexpr (std::same_as<Request, pb::DetachRequest>) awaits_copy = request.force();
    const uint32_t leap = history.leap();
    Result<Reply> reply = co_await attempt(command(context, std::move(request)));
    if (context.attempt.in_doubt) requester.outlast_attempt();
    const meta::Client meta{shared.env(), below, shared.meta.patience};
    if (reply && must_be_noted) {
      co_await require_noted(meta, history, leap, *reply);
    } else if (reply && awaits_copy) {
      // Their commits go on while nodes register, and a repeat that finds its work done makes none.
      const meta::Standing now = co_await standing_after(meta, leap);
      if (!co_await history.await_unless_nodes_are_down(now.sight()) && !may_go_uncopied(method))
        co_await require_noted(meta, history, leap, *reply,
                               std::same_as<Request, pb::MemberRequest>);
    }
    co_return unwrap(std::move(reply));
  } else {
    co_return co_await command(shared, std::move(request));
  }
}

struct CommandRouter {
  template <class Request, class Reply>
  void on(rpc::Method<Request, Reply> method, Task<Reply> (*command)(Context&, Request)) const {
    router.on(method, std::bind_front(carry_out<Request, Reply>, std::ref(context),
                                      std::ref(requesters), std::ref(history), method.id, command));
  }

  rpc::Router& router;
  Context& context;
  Requesters& requesters;
  History& history;
};

}  // namespace millpond::manager
