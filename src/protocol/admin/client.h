// An operator's link to the managers, on one thread.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "protocol/admin/methods.h"
#include "runtime/io/task_group.h"
#include "runtime/rpc/network.h"

namespace millpond::admin {

// An attempt takes a snapshot only within this long of the manager's hello.
inline constexpr Duration kCutWindow = 5s;

// Sends each command to the live manager that hears most of the cluster, and repeats it at another
// if that one dies, freezes or is cut off. A command takes effect once, however often it is sent.
// Calls may overlap.
class Client {
 public:
  // A command may run for any time while a manager works on it. It fails with kUnavailable once
  // its attempts have been failing for `patience`, which begins anew for a change when an outage
  // ends. Attempts that end with their manager's death do not count, up to five times as long. It
  // may then have been carried out, or not, and its message says so. If any manager can serve, it
  // will not be carried out later. A refusal that follows a failed attempt says so too, since it
  // may be a refusal to do the work twice.
  Client(rpc::Network& network, std::vector<std::string> managers, Duration patience = 10s)
      : network_(network), managers_(std::move(managers)), patience_(patience) {}

  // Is called before each attempt at a change, with the era that it will have. It may throw.
  using EraCheck = std::function<Task<>(int64_t era)>;

  template <class Request, class Reply>
  Task<Reply> call(rpc::Method<Request, Reply> method, Request request, EraCheck check = {}) {
    constexpr bool kChanges = requires { request.mutable_intent(); };
    pb::Intent chosen;
    if constexpr (kChanges) chosen = request.intent();
    const auto encode = [&]([[maybe_unused]] const pb::Intent& intent) {
      if constexpr (kChanges) {
        *request.mutable_intent() = intent;
        request.mutable_intent()->MergeFrom(chosen);
      } else if constexpr (requires { request.actor(); }) {
        request.set_actor(intent.actor());
        request.set_source(intent.source());
      }
      return rpc::encode(request);
    };
    TaskGroup announcer(env());
    if constexpr (std::same_as<Request, pb::AttachRequest>) announcer.spawn(announce(request));
    const Answer answer = co_await send(method.id, kChanges, encode, chosen.id(), std::move(check));
    Reply reply = rpc::decode<Reply>(answer.reply);
    if constexpr (std::same_as<Reply, pb::Outcomes>) {
      if (answer.repeated) leave_failures_open(reply);
    } else if constexpr (std::same_as<Reply, pb::ClusterStatus>) {
      if (co_await finds_fewer_gaps(reply.gaps())) {
        reply = rpc::decode<Reply>((co_await send(method.id, kChanges, encode)).reply);
      }
    }
    co_return reply;
  }

  // Until it is cancelled, has every manager's failover leave those disks to the command for a
  // moment. `call` does this, so it is for a caller that has something to do first.
  Task<> announce(pb::AttachRequest request);

  // For a caller that has cancelled its only call: makes sure that nothing more of it happens.
  // Throws kUnavailable if no manager can see to that.
  Task<> withdraw();

  // For a client with many commands. Managers take many urgent requests for a failover, and hold
  // back all else, such as destages. Its commands then wait for a real one instead, except an
  // attach, which may be a part of that.
  bool can_wait = false;

  Env& env() const { return network_.env(); }

 private:
  struct Contact {
    std::string manager;
    pb::HelloReply hello;
  };

  struct Answer {
    Bytes reply;
    bool repeated = false;  // an earlier attempt may have done some of the work
  };

  static void leave_failures_open(pb::Outcomes& outcomes);
  Task<Answer> send(uint16_t method, bool changes, std::function<Rope(const pb::Intent&)> encode,
                    uint64_t chosen_id = 0, EraCheck check = {});
  Task<bool> finds_fewer_gaps(uint32_t gaps);
  Task<pb::HelloReply> start_era(std::string manager, int64_t after);
  Task<> end_era(int64_t era);
  Task<Contact> find_manager(bool want_revision, const pb::Intent& intent);
  Task<Bytes> call_while_alive(std::string manager, uint16_t method, Rope request,
                               pb::Intent intent = {});

  rpc::Network& network_;
  std::vector<std::string> managers_;
  Duration patience_;
  std::optional<int64_t> last_era_;             // of an attempt at a change
  std::map<std::string, uint64_t> recoveries_;  // the last that each manager was given
  std::map<std::string, Time> late_at_;
};

// Who the audit log says has given this process's commands, unless their intents name another. Call
// it before any thread starts.
void set_own_identity(const std::string& actor, const std::string& source);

// Throws the first failure among `outcomes`, if there is one.
void require_success(const pb::Outcomes& outcomes);

}  // namespace millpond::admin
