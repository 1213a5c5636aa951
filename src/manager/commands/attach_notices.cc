#include "manager/commands/attach_notices.h"

#include "manager/commands/attach_reads.h"
#include "protocol/admin/attaching.h"
#include "protocol/admin/methods.h"

namespace millpond::manager {
namespace {

// One that reports to this manager may still be out of its reach.
bool takes_orders(const Context& context, const std::string& host) {
  return is_in_touch(context, host) && !context.hosts.failure_of(*context.roster.host(host));
}

}  // namespace

void AttachNotices::add(size_t name, const pb::Disk& disk, std::string to) {
  if (disk.owner().empty() || disk.owner() == to) return;
  unfinished_[name] = {disk.name(), disk.owner_session(), std::move(to)};
}

void AttachNotices::give() {
  pb::HelloRequest notice;
  pb::AttachRequest& taken = *notice.mutable_attaching();
  taken.mutable_intent()->set_id(context_.attempt.intent);
  for (const auto& [name, taking] : unfinished_) {
    if (!context_.hosts.is_silent(taking.from)) continue;
    if (!taking.to.empty() && !takes_orders(context_, taking.to)) continue;
    taken.add_names(taking.disk);
    taken.add_hosts(taking.to);
  }
  if (taken.names().empty()) return;
  for (const Peers::Peer& peer : context_.overview.peers().all()) {
    if (peer.up) tasks_.spawn(send(peer.address, notice));
  }
}

Task<> AttachNotices::send(std::string manager, pb::HelloRequest notice) {
  co_await attempt(
      context_.network.peer(manager).call(admin::kHello, notice, admin::kAnnouncementLasts));
}

void AttachNotices::keep_giving() {
  if (!unfinished_.empty()) tasks_.spawn(repeat());
}

void AttachNotices::finish(size_t name) { unfinished_.erase(name); }

Task<> AttachNotices::repeat() {
  for (Env& env = context_.env();; co_await env.sleep(admin::kAnnounceEvery)) {
    // No order is given for a client that has gone.
    const Requesters::Watch* requester = context_.attempt.requester;
    if (requester != nullptr && !co_await attempt(requester->confirm())) continue;
    give();
  }
}

}  // namespace millpond::manager
