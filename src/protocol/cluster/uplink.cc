#include "protocol/cluster/uplink.h"

#include <spdlog/spdlog.h>

#include "protocol/cluster/former_pool.h"
#include "protocol/cluster/level.h"
#include "protocol/cluster/managers.h"
#include "protocol/cluster/methods.h"
#include "protocol/meta/catalog.h"
#include "protocol/meta/retry.h"
#include "runtime/base/address.h"

namespace millpond::cluster {
namespace {

template <class Request, class Reply>
Task<Reply> insist(ManagerCalls& managers, meta::Client client, rpc::Method<Request, Reply> method,
                   Request request) {
  for (meta::Retry retry(client, meta::Urgency::kUrgent);;) {
    Result<Reply> reply = co_await attempt(managers.call(method, request, true));
    if (reply) co_return std::move(*reply);
    co_await retry.after(reply.error());
  }
}

// A registration is a compare-and-swap by the process itself, so one that an earlier process left
// on its way cannot displace a later one.
template <class Record>
Task<bool> claim(Managers& managers, meta::Client client, meta::Key<Record> key, Revision expected,
                 Record record) {
  meta::Transaction transaction(client, meta::Urgency::kUrgent);
  transaction.expect(key, expected);
  transaction.put(key, record);
  const auto revision = co_await attempt(transaction.commit());
  if (!revision && revision.error().code() != Code::kUndecided) throw Error(revision.error());
  if (!revision || !*revision) co_return false;
  co_await managers.catch_up(**revision);
  if (managers.directory().view().level() < kOldestLevel) {
    throw Error(Code::kInvalid, "the cluster has not finished its upgrade to 0.8.4: {}",
                kUpgradeStep);
  }
  co_return true;
}

Task<pb::Heartbeat> at_once(pb::Heartbeat heartbeat) { co_return heartbeat; }

Task<> check_none_opens_by_name(ManagerCalls& managers, meta::Client client) {
  meta::Reader reader(client, meta::Urgency::kUrgent);
  for (const auto& [host, revision] : co_await reader.list(meta::hosts())) {
    if (!host.opens_by_name()) continue;
    pb::IncumbentQuery query;
    query.set_session(host.session());
    query.set_listen(true);
    if ((co_await insist(managers, client, kIncumbent, query)).up())
      throw Error(Code::kInvalid, "host {} {}", host.name(), kOpensByName);
  }
}

[[noreturn]] void refuse(std::string_view role, const std::string& name,
                         const std::string& address) {
  throw Error(Code::kExists, "a {} named {} is running at {}: stop it, or choose another name",
              role, name, address);
}

// A machine that is only restarting must find its names free.
[[noreturn]] void refuse_stranger(std::string_view role, const std::string& name,
                                  const std::string& machine, const std::string& removal) {
  throw Error(Code::kExists,
              "the {} {} is that of the machine at {}: choose another name, or, if that machine is "
              "gone for good, run `millpond {}`. If it only has a new address, start its node "
              "first, with the drives that it had",
              role, name, machine, removal);
}

// The same address, or the same machine at another, may have a host's name.
Task<> check_is_no_stranger(meta::Reader& reader, const pb::Host& host, const pb::Host& old) {
  const std::string before = host_of(old.address());
  if (before == host_of(host.address())) co_return;
  // Machines that are copies of one image can share a mark, but not a node.
  for (const auto& node : co_await reader.list(meta::nodes())) {
    if (host_of(node.record.log_address()) == before) {
      refuse_stranger("host", host.name(), before, "node remove " + node.record.name());
    }
  }
  if (old.machine() != 0 && old.machine() != host.machine()) {
    refuse_stranger("host", host.name(), before, "host remove " + host.name());
  }
}

}  // namespace

class Uplink::Relay final : public ManagerCalls {
 public:
  Relay(Env& env, Remote<Uplink> first) : env_(env), first_(std::move(first)) {}

  Task<Bytes> call_bytes(uint16_t method, Rope request, bool urgent) override {
    return first_.call(
        env_, [=](Uplink& first) { return first.calls_.call_bytes(method, request, urgent); });
  }

  Task<uint64_t> cluster() override {
    if (cluster_ == 0) {
      cluster_ = co_await first_.call(env_, [](Uplink& first) { return first.calls_.cluster(); });
    }
    co_return cluster_;
  }

  Directory directory;

 private:
  Env& env_;
  const Remote<Uplink> first_;
  uint64_t cluster_ = 0;
};

Uplink::Uplink(rpc::Network& network, const std::vector<std::string>& managers,
               std::function<pb::Heartbeat()> report)
    : Uplink(network, managers, [report = std::move(report)] { return at_once(report()); }) {}

Uplink::Uplink(rpc::Network& network, const std::vector<std::string>& managers,
               std::function<Task<pb::Heartbeat>()> report)
    : env_(network.env()),
      managers_(std::make_unique<Managers>(network, managers, std::move(report))),
      calls_(*managers_) {}

Uplink::Uplink(Env& env, Remote<Uplink> first)
    : env_(env), relay_(std::make_unique<Relay>(env, std::move(first))), calls_(*relay_) {}

Uplink::~Uplink() = default;

Directory& Uplink::directory() { return relay_ ? relay_->directory : managers_->directory(); }

meta::Client Uplink::meta() { return {env_, calls_}; }

Task<bool> Uplink::is_running(BootId boot) {
  pb::IncumbentQuery query;
  query.set_boot(std::move(boot));
  query.set_listen(true);
  co_return (co_await insist(calls_, meta(), kIncumbent, query)).up();
}

Task<bool> Uplink::needs_former_pool(NodeId node, bool runs_without) {
  pb::FormerPoolQuery query;
  query.set_node(node);
  query.set_runs_without(runs_without);
  co_return (co_await calls_.call(kFormerPool, query, true)).is_needed();
}

Task<pb::Echo> Uplink::meet(pb::Introduction introduction) {
  managers_->meet(introduction.manager());
  co_return {};
}

std::vector<std::string> Uplink::manager_addresses() const { return managers_->addresses(); }

Task<> Uplink::register_node(pb::Node node) {
  meta::check_name(node.name());
  for (;;) {
    meta::Reader reader(meta(), meta::Urgency::kUrgent);
    meta::Versioned<pb::Node> old;
    for (auto& other : co_await reader.list(meta::nodes())) {
      if (other.record.name() == node.name()) {
        old = std::move(other);
      } else if (other.record.id() == node.id()) {
        throw Error(Code::kExists, "this pool belongs to the node {}: start it under that name",
                    other.record.name());
      }
    }
    if (old.revision != 0 && old.record.log_address() != node.log_address()) {
      if (co_await is_running(old.record.boot())) {
        refuse("node", node.name(), old.record.log_address());
      }
      const std::string before = host_of(old.record.log_address());
      if (before != host_of(node.log_address()) && old.record.id() != node.id()) {
        refuse_stranger("node", node.name(), before, "node remove " + node.name());
      }
    }
    node.set_draining(old.record.id() == node.id() && old.record.draining());
    if (co_await claim(*managers_, meta(), meta::nodes() / node.name(), old.revision, node)) break;
  }
}

Task<> Uplink::register_host(pb::Host host) {
  meta::check_name(host.name());
  const meta::Key<pb::Host> key = meta::hosts() / host.name();
  for (;;) {
    meta::Reader reader(meta(), meta::Urgency::kUrgent);
    const auto old = (co_await reader.get(key)).value_or(meta::Versioned<pb::Host>{});
    host.set_draining(old.record.draining());
    pb::Totals& totals = *host.mutable_earlier() = old.record.earlier();
    if (old.revision != 0 && old.record.session() != host.session()) {
      pb::IncumbentQuery query;
      query.set_session(old.record.session());
      query.set_listen(old.record.address() != host.address());
      const pb::IncumbentReply incumbent = co_await insist(calls_, meta(), kIncumbent, query);
      if (incumbent.up()) refuse("host", host.name(), old.record.address());
      co_await check_is_no_stranger(reader, host, old.record);
      const pb::HostReport& last = incumbent.last_report();
      totals.set_written_bytes(totals.written_bytes() + last.written_bytes());
      totals.set_destaged_bytes(totals.destaged_bytes() + last.destaged_bytes());
      totals.set_cleaned_bytes(totals.cleaned_bytes() + last.cleaned_bytes());
    }
    if (co_await claim(*managers_, meta(), key, old.revision, host)) break;
  }
  if (directory().view().level() < kTenantsLevel && host.credential() == 0)
    co_await check_none_opens_by_name(calls_, meta());
}

Task<> Uplink::stay_registered(pb::Host host) {
  for (;;) {
    co_await managers_->unlisted().wait();
    spdlog::warn("host {} was removed or replaced while it ran, and registers again", host.name());
    const Result<> registered = co_await attempt(register_host(host));
    if (registered) continue;
    if (registered.error().code() == Code::kExists) throw Error(registered.error());
    spdlog::warn("{}", registered.error().what());
  }
}

Task<> Uplink::fail_if_rewound() {
  co_await managers_->rewound().wait();
  throw Error(Code::kStale,
              "this node has been restored from a snapshot of its memory: it must start again");
}

Task<bool> Uplink::is_silent(SessionId session) {
  pb::SilenceQuery query;
  query.set_session(session);
  co_return (co_await insist(calls_, meta(), kIsSilent, query)).silent();
}

}  // namespace millpond::cluster
