// One authenticated connection between two processes. Either end may call the other.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <functional>
#include <memory>

#include "runtime/io/env.h"
#include "runtime/rpc/method.h"
#include "runtime/rpc/trust.h"

namespace millpond::rpc {

class Connection;

// The handlers of one service, one for each id. It outlives the connections that use it.
class Router {
 public:
  // `handler(Received<Request>) -> Task<Sent<Reply>>` runs as a task of its own. A thrown Error
  // becomes the caller's. The task outlives its connection, and is cancelled with the Server.
  template <class Request, class Reply, class Handler>
  // NOLINTNEXTLINE(performance-unnecessary-value-param): a function must decay to a pointer
  void on(Method<Request, Reply> method, Handler handler) {
    CHECK(!calls.contains(method.id));
    calls[method.id] = [handler](Bytes request) {
      return encode_reply(handler(decode<Request>(std::move(request))));
    };
    if ((method.hosts & kFromAnyHost) != 0) open_to_hosts.insert(method.id);
  }

  // As above, for the calls of hosts that have only their own credential. The connection is the
  // handler's first argument, and outlasts its task.
  template <class Request, class Reply, class Handler>
  void for_hosts(Method<Request, Reply> method, const Handler& handler) {
    CHECK((method.hosts & kFromCheckedHosts) != 0);
    hosts_calls[method.id] = [handler](Connection& from, Bytes request) {
      return encode_reply(handler(from, decode<Request>(std::move(request))));
    };
  }

  // Hosts' calls reach the usual handler, unless `check(const Connection&, request)` throws.
  template <class Request, class Reply, class Check>
  void check_hosts(Method<Request, Reply> method, Check check) {
    CHECK((method.hosts & kFromCheckedHosts) != 0);
    hosts_calls[method.id] = [this, id = method.id, check](Connection& from, Bytes request) {
      check(from, decode<Request>(request));
      return calls.at(id)(std::move(request));
    };
  }

  // `handler(const std::shared_ptr<Connection>&, Received<Message>)` runs at once, and does not
  // suspend. A thrown Error closes the connection.
  template <class Message, class Handler>
  void on(Notice<Message> notice, Handler handler) {
    CHECK(!notices.contains(notice.id));
    notices[notice.id] = [handler](const std::shared_ptr<Connection>& from, Bytes message) {
      handler(from, decode<Message>(std::move(message)));
    };
    if (notice.hosts != 0) open_to_hosts.insert(notice.id);
  }

  bool is_partial = false;  // other methods are served later, so their calls fail with kUnavailable
  absl::flat_hash_set<uint16_t> open_to_hosts;  // of `calls` and `notices`
  absl::flat_hash_map<uint16_t, std::function<Task<Rope>(Connection&, Bytes)>> hosts_calls;
  absl::flat_hash_map<uint16_t, std::function<Task<Rope>(Bytes)>> calls;
  absl::flat_hash_map<uint16_t, std::function<void(const std::shared_ptr<Connection>&, Bytes)>>
      notices;

 private:
  template <class Reply>
  static Task<Rope> encode_reply(Task<Reply> reply) {
    co_return encode(co_await reply);
  }
  static Task<Rope> encode_reply(Task<Rope> reply) { return reply; }
};

// Whatever a request can be sent through.
class Caller {
 public:
  virtual ~Caller() = default;

  // Throws the handler's Error, or kUnavailable if the connection breaks or `timeout` passes. That
  // begins anew while its answer, or those of earlier calls, are arriving.
  template <class Request, class Reply>
  Task<Received<Reply>> call(Method<Request, Reply> method, Sent<Request> request,
                             Duration timeout) {
    co_return decode<Reply>(
        co_await call_bytes(method.untyped(), encode(std::move(request)), timeout));
  }

  Task<Bytes> call(Method<Raw, Raw> method, Rope request, Duration timeout) {
    return call_bytes(method.untyped(), std::move(request), timeout);
  }

  virtual Task<Bytes> call_bytes(Procedure method, Rope request, Duration timeout) = 0;
  // Goes ahead of the next request. A member grants the right to a host, and a host shows a member
  // its grant, once on each connection. Between members it does nothing.
  virtual void vouch(Right right) = 0;
  // When any part of an answer was last seen to have arrived.
  virtual Time last_answered() = 0;
};

// Stays valid, and closed, after its stream has ended. The last reference may be dropped anywhere.
class Connection : public Caller {
 public:
  // Dropped silently if the connection is closed.
  template <class Message>
  // NOLINTNEXTLINE(performance-unnecessary-value-param): a Rope is moved from
  void notify(Notice<Message> notice, Sent<Message> message) {
    notify_bytes(notice.id, {}, encode(std::move(message)));
  }

  // The message is `head`, which is small and is copied, and then `rest`.
  virtual void notify_bytes(uint16_t notice, ByteSpan head, Rope rest) = 0;
  virtual const Identity& peer() const = 0;
  // The term of the grant that the peer has shown, if it has.
  virtual std::optional<uint32_t> granted(Right::Name name) const = 0;
  // The subjects of all those of one kind, in order.
  virtual std::vector<uint64_t> all_granted(Right::Kind kind) const = 0;
  bool peer_has(Right right) const {
    return !peer().is_host() || granted(right.name()) >= right.term;
  }

  virtual size_t backlog() const = 0;
  virtual bool is_open() const = 0;
  virtual void close() = 0;
  virtual Task<> closed() = 0;
};

}  // namespace millpond::rpc
