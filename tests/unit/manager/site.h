// Real managers and uplinks in a simulated world, among stand-ins for nodes and hosts that move no
// data: they register, send heartbeats, renew, and carry out orders by changing records.
#pragma once

#include <gtest/gtest.h>

#include <map>
#include <set>

#include "protocol/admin/client.h"
#include "protocol/cluster/uplink.h"
#include "protocol/control/host_methods.h"
#include "protocol/meta/era.h"
#include "sim/world/memory_store.h"
#include "sim/world/open_handshake.h"

namespace millpond::manager {

class Site : public testing::Test {
 protected:
  struct Node {
    sim::Process* process = nullptr;
    NodeId id = 0;
    uint64_t cluster = 0;  // that its drive remembers
    std::string failure;
    uint64_t used_bytes = 0;
    std::string unrecoverable;
    std::map<SessionId, Time> renewals;
    std::optional<Error> refusal;
  };
  struct Host {
    sim::Process* process = nullptr;
    uint32_t mark = 0;  // of its machine
    pb::HostReport report;
    cluster::Uplink* uplink = nullptr;  // while it runs and is registered
    std::optional<Error> refusal;
  };

  ~Site() override { world.shut_down(); }

  // Starts "m0", "n0", "h0" and so on, and runs until they have all met.
  void start(int managers, int node_count, int host_count);
  void start_manager(const std::string& name);
  // `machine` also gives the address. An id of zero keeps the one that it had.
  void start_node(const std::string& machine, const std::string& name, NodeId id = 0);
  void start_host(const std::string& machine, const std::string& name, uint32_t mark = 0);
  sim::Process& process(const std::string& name) { return world.process(name); }

  template <class Request, class Reply>
  Task<Reply> call(rpc::Method<Request, Reply> method, Request request) {
    admin::Client client(operator_network_, manager_addresses_);
    co_return co_await client.call(method, std::move(request));
  }
  template <class Request, class Reply>
  Reply ask(rpc::Method<Request, Reply> method, Request request = {}) {
    return world.run(process("operator"), call(method, std::move(request)));
  }
  // The code of the Error that the command throws, if it does.
  template <class Request, class Reply>
  std::optional<Code> refusal(rpc::Method<Request, Reply> method, Request request) {
    const auto reply = world.run(process("operator"), attempt(call(method, std::move(request))));
    return reply ? std::nullopt : std::optional(reply.error().code());
  }
  // As an attempt that arrives late, with an intent of the test's choosing.
  template <class Request, class Reply>
  Result<Reply> send_raw(rpc::Method<Request, Reply> method, Request request, uint64_t intent,
                         Revision revision) {
    request.mutable_intent()->set_id(intent);
    request.mutable_intent()->set_revision(revision);
    rpc::Caller& manager = operator_network_.peer(manager_addresses_.front());
    return world.run(process("operator"), attempt(manager.call(method, request, 1min)));
  }

  void create(const std::string& name, uint64_t size = kGiB);
  void snapshot(const std::string& path);
  // "desk-0001" and upward, from "golden@v1", attached to `host` if one is named.
  std::vector<std::string> desktops(uint32_t count, const std::string& host = "");
  pb::Outcomes attach(const std::vector<std::string>& names, const std::string& host = "");

  template <class Record>
  std::vector<Record> records(const meta::Prefix<Record>& prefix) const {
    return store.records(prefix);
  }
  pb::Disk disk(const std::string& name) const;
  size_t owned(const std::string& host) const { return records(meta::owned_by(host)).size(); }
  // Which nodes `host` believes to be up, as in "n0 n2".
  std::string nodes_up(const std::string& host = "h0");

  sim::World world;
  sim::MemoryStore store{world};
  uint64_t store_id = 7;
  std::map<std::string, Node> nodes;  // by machine
  std::map<std::string, Host> hosts;
  std::map<std::string, std::string> domains;  // by name; otherwise each node is its own
  std::set<DiskId> in_use;                     // a detach is refused
  std::set<DiskId> stuck;                      // its takeover never ends
  DiskId poison = 0;                           // kills the host that takes it

 private:
  class StoreLink;
  Task<> run_manager(sim::Process& process);
  Task<> run_node(Node& node, std::string name);
  Task<> run_host(Host& host);
  Task<pb::Done> change_owner(Host& host, DiskId id, std::optional<SessionId> from, bool to_here,
                              meta::Era era, uint32_t strikes = 0);

  std::vector<std::string> manager_addresses_;
  sim::OpenHandshake handshake_;
  rpc::Network operator_network_{process("operator").env(), handshake_};
};

template <class Request>
Request about(const std::string& name) {
  Request request;
  if constexpr (requires { request.names(); }) {
    request.add_names(name);
  } else if constexpr (requires { request.name(); }) {
    request.set_name(name);
  } else {
    request.set_snapshot(name);
  }
  return request;
}

}  // namespace millpond::manager
