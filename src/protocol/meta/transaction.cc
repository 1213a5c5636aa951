#include <algorithm>

#include "protocol/meta/catalog.h"
#include "protocol/meta/client.h"
#include "protocol/meta/retry.h"
#include "runtime/base/probe.h"
#include "runtime/io/task_group.h"

namespace millpond::meta {
namespace {

struct Answer {
  Result<pb::CommitReply> reply;  // or why the last copy was refused
  bool repeated = false;  // an earlier copy went unanswered, and may have been or yet be applied
};

Task<Answer> send(Client client, Urgency urgency, pb::CommitRequest request) {
  request.set_urgent(urgency == Urgency::kUrgent);
  Retry retry(client, urgency);
  for (bool repeated = false;; repeated = true) {
    const Result<pb::CommitReply> reply = co_await attempt(client.store.commit(request));
    if (reply) co_return Answer{*reply, repeated};
    // Any other error can follow a commit that was applied: etcd's full quota, a garbled reply.
    const Code code = reply.error().code();
    if (code == Code::kInvalid || code == Code::kNotGiven) co_return Answer{reply, repeated};
    co_await retry.after(Error(Code::kUnavailable, "{}", reply.error().what()));
  }
}

Task<Answer> send_when(Promise<> hurried, Client client, pb::CommitRequest request) {
  co_await hurried.get();
  probe("meta.commit_hurried");
  co_return co_await send(client, Urgency::kNormal, std::move(request));
}

// Whichever copy is answered first, the other is then one that went unanswered.
Task<Answer> send_at_leisure(Client client, pb::CommitRequest request, Promise<> hurried) {
  const Promise<Answer> first;
  TaskGroup copies(client.env);
  copies.spawn(relay(send_when(hurried, client, request), first));
  request.set_can_wait(true);
  copies.spawn(relay(send(client, Urgency::kAtLeisure, std::move(request)), first));
  Answer answer = co_await first.get();
  answer.repeated |= hurried.is_ready();
  co_return answer;
}

Task<std::optional<pb::Entry>> read_key(Reader& reader, std::string key) {
  co_return std::move((co_await reader.get_entries({std::move(key)})).front());
}

bool holds(const pb::Compare& compare, const std::optional<pb::Entry>& entry) {
  return entry && entry->revision() == compare.revision();
}

// The revision at which `sentinel` stopped holding, which it has by `changed`. Throws kStale if the
// store no longer knows.
Task<Revision> find_change(Client client, Urgency urgency, pb::Compare sentinel, Revision changed) {
  Revision held = sentinel.revision();
  bool forgotten = false;  // `held` is only the point where the kept history begins
  // The last change is usually the only one, so every other step looks just before it.
  for (bool step_back = true; changed - held > 1; step_back = !step_back) {
    const Revision at = step_back ? changed - 1 : held + (changed - held) / 2;
    Reader reader(client, urgency, at);
    const auto entry = co_await attempt(read_key(reader, sentinel.key()));
    if (!entry && entry.error().code() != Code::kStale) throw Error(entry.error());
    if (!entry || holds(sentinel, *entry)) {
      held = at;
      forgotten = !entry;
    } else {
      changed = *entry ? (*entry)->revision() : at;
    }
  }
  if (forgotten) throw Error(Code::kStale, "the history of {} has been compacted", sentinel.key());
  co_return changed;
}

}  // namespace

Transaction::Transaction(Client client, Urgency urgency)
    : client_(client), urgency_(std::max(urgency, Urgency::kNormal)), id_(new_id(client.env)) {
  if (urgency == Urgency::kAtLeisure) hurried_.emplace();
}

void Transaction::add_compare(const std::string& key, Revision revision) {
  for (const pb::Compare& compare : request_.compares()) {
    if (compare.key() == key && compare.revision() == revision) return;
  }
  pb::Compare& compare = *request_.add_compares();
  compare.set_key(key);
  compare.set_revision(revision);
}

void Transaction::add_put(const std::string& key, const google::protobuf::MessageLite& record) {
  forget_change(key);
  pb::Entry& entry = *request_.add_puts();
  entry.set_key(key);
  entry.set_value(encode_value(id_, record));
}

void Transaction::add_erase(const std::string& key) {
  forget_change(key);
  request_.add_erases(key);
}

void Transaction::include(const Transaction& other) {
  for (const pb::Compare& compare : other.request_.compares()) {
    add_compare(compare.key(), compare.revision());
  }
  for (const pb::Entry& put : other.request_.puts()) {
    forget_change(put.key());
    pb::Entry& entry = *request_.add_puts() = put;
    entry.set_value(restamped(put, id_));
  }
  for (const std::string& key : other.request_.erases()) add_erase(key);
}

void Transaction::forget_change(const std::string& key) {
  auto& puts = *request_.mutable_puts();
  if (auto put = std::ranges::find(puts, key, &pb::Entry::key); put != puts.end()) puts.erase(put);
  auto& erases = *request_.mutable_erases();
  if (auto erase = std::ranges::find(erases, key); erase != erases.end()) erases.erase(erase);
}

Task<std::optional<Revision>> Transaction::commit() {
  const bool changes = !request_.puts().empty() || !request_.erases().empty();
  std::optional<pb::Compare> sentinel = find_sentinel();
  const bool ticketed = changes && !sentinel;
  if (ticketed) sentinel = co_await take_ticket();

  Task<Answer> sending = hurried_ && !hurried_->is_ready()
                             ? send_at_leisure(client_, request_, *hurried_)
                             : send(client_, urgency_, request_);
  const Answer answer = co_await std::move(sending);
  if (answer.reply && answer.reply->applied()) co_return answer.reply->revision();
  const bool in_doubt = changes && answer.repeated;
  if (!answer.reply && !in_doubt) throw Error(answer.reply.error());
  // Mostly it was applied. Under an overload thousands ask at once, so that must be cheap to find.
  if (in_doubt && !request_.puts().empty()) {
    Reader reader(client_, urgency_);
    const std::optional<pb::Entry> entry = co_await read_key(reader, request_.puts(0).key());
    if (entry && commit_of(*entry) == id_) {
      probe("meta.lost_reply_was_applied");
      co_return entry->revision();
    }
  }
  if (in_doubt || ticketed) co_await spoil(*sentinel);
  if (!in_doubt) co_return std::nullopt;
  const std::optional<Revision> applied = co_await find_in_history(*sentinel);
  if (!applied && !answer.reply) throw Error(answer.reply.error());
  co_return applied;
}

std::optional<pb::Compare> Transaction::find_sentinel() const {
  for (const pb::Compare& compare : request_.compares()) {
    if (compare.revision() != 0 &&
        (std::ranges::count(request_.puts(), compare.key(), &pb::Entry::key) != 0 ||
         std::ranges::count(request_.erases(), compare.key()) != 0)) {
      return compare;
    }
  }
  return std::nullopt;
}

// A late copy of this small commit can only store the ticket again, at another revision.
Task<pb::Compare> Transaction::take_ticket() {
  const Key<pb::Ticket> key = tickets() / id_;
  Transaction ticket(client_, urgency_);
  ticket.put(key, {});
  Answer answer = co_await send(client_, urgency_, ticket.request_);
  expect(key, unwrap(std::move(answer.reply)).revision());
  erase(key);
  co_return *request_.compares().rbegin();
}

// Makes sure that the sentinel no longer holds. The expectation that failed may be one of absence,
// which can come true again while a copy of the commit is still on its way.
Task<> Transaction::spoil(pb::Compare sentinel) {
  Reader reader = Reader::certain(client_, urgency_);
  const std::optional<pb::Entry> entry = co_await read_key(reader, sentinel.key());
  if (!holds(sentinel, entry)) co_return;
  pb::CommitRequest request;
  *request.add_compares() = sentinel;
  if (sentinel.key() == (tickets() / id_).text) {
    request.add_erases(sentinel.key());
  } else {
    probe("meta.sentinel_spoiled");
    pb::Entry& put = *request.add_puts();
    put.set_key(sentinel.key());
    put.set_value(restamped(*entry, 0));
  }
  const Answer answer = co_await send(client_, urgency_, std::move(request));
  if (!answer.reply) {
    throw Error(Code::kUnavailable, "the commit to {} may yet be applied: {}", sentinel.key(),
                answer.reply.error().what());
  }
}

// If the commit was applied, that was the sentinel's first change, and its puts carry its id.
Task<std::optional<Revision>> Transaction::find_in_history(pb::Compare sentinel) {
  const bool stamps = !request_.puts().empty();
  const std::string stamped = stamps ? request_.puts(0).key() : sentinel.key();
  const auto ours = [&](const std::optional<pb::Entry>& entry) {
    return entry && commit_of(*entry) == id_;
  };
  try {
    Reader now = Reader::certain(client_, urgency_);
    const auto latest = co_await now.get_entries({stamped, sentinel.key()});
    std::optional<pb::Entry> entry = latest[0];
    if (!ours(entry)) {
      probe("meta.history_searched");
      const Revision changed = latest[1] ? latest[1]->revision() : now.revision();
      Reader then(client_, urgency_, co_await find_change(client_, urgency_, sentinel, changed));
      entry = co_await read_key(then, stamped);
    }
    if (ours(entry)) {
      probe("meta.lost_reply_was_applied");
      co_return entry->revision();
    }
    if (stamps || entry) co_return std::nullopt;
  } catch (const Error& error) {
    if (error.code() != Code::kStale) throw;
  }
  probe("meta.undecided");
  throw Error(Code::kUndecided, "whether the commit to {} was applied is unknown", sentinel.key());
}

}  // namespace millpond::meta
