#include "manager/membership/start_gate.h"

#include "protocol/cluster/level.h"
#include "protocol/meta/keys.h"

namespace millpond::manager {

Task<pb::ReadReply> StartGate::read(pb::ReadRequest request) {
  if (!is_open_) co_await open();
  co_return co_await meta_.store.read(std::move(request));
}

Task<pb::CommitReply> StartGate::commit(pb::CommitRequest request) {
  if (!is_open_) co_await open();
  co_return co_await meta_.store.commit(std::move(request));
}

Task<> StartGate::open() {
  meta::Reader reader(meta_, meta::Urgency::kUrgent);
  const auto read = co_await attempt(reader.get(meta::cluster_key()));
  // The callers will find that too, and they know what to do about it.
  if (!read && read.error().code() == Code::kDamaged) co_return;
  const auto found = unwrap(read);
  const uint32_t level = found ? found->record.level() : cluster::kOwnLevel;
  bool must_listen = level < cluster::kOldestLevel;
  if (must_listen) {
    if (const std::string old = co_await find_old_program(reader); !old.empty()) {
      refuse(Error(Code::kInvalid, "{} runs a millpond that is too old for this one: {}", old,
                   cluster::kUpgradeStep));
    }
  } else if (level < cluster::kTenantsLevel) {
    for (const auto& [host, revision] : co_await reader.list(meta::hosts())) {
      must_listen |= host.opens_by_name();
      if (host.opens_by_name() && liveness_.host(host.session()) != nullptr)
        refuse(Error(Code::kInvalid, "host {} {}", host.name(), cluster::kOpensByName));
    }
  }
  if (must_listen && (has_refused_ || !liveness_.settled())) {
    throw Error(Code::kUnavailable, "the manager listens for programs of an older release");
  }
  is_open_ = true;
}

void StartGate::refuse(Error why) {
  if (!std::exchange(has_refused_, true)) refusal_.fail(std::move(why));
}

Task<std::string> StartGate::find_old_program(meta::Reader& reader) {
  const auto nodes = co_await reader.list(meta::nodes());
  const auto hosts = co_await reader.list(meta::hosts());
  for (const Peers::Peer& peer : peers_.all()) {
    if (peer.answered != Time::min() && peer.level < cluster::kOldestLevel) {
      co_return "the manager at " + peer.address;
    }
  }
  for (const auto& [node, revision] : nodes) {
    if (node.level() < cluster::kOldestLevel && liveness_.log(node.boot()) != nullptr) {
      co_return "node " + node.name();
    }
  }
  for (const auto& [host, revision] : hosts) {
    if (host.level() < cluster::kOldestLevel && liveness_.host(host.session()) != nullptr) {
      co_return "host " + host.name();
    }
  }
  co_return "";
}

}  // namespace millpond::manager
