#include "plant.h"

#include <cmath>

#include "runtime/base/checksum.h"

namespace millpond::admission {
namespace {

constexpr const char* kAddress = "node:1";
constexpr std::string_view kBoot = "0123456789abcdef";
constexpr log::EpochId kEpoch = log::epoch_id(1, 1);

Duration seconds(double count) { return Duration(static_cast<int64_t>(count * 1e9)); }

}  // namespace

Plant::Plant(uint64_t log_bytes, double destage_speed) : destage_speed_(destage_speed) {
  router_.on(log::kAcks, [this](const auto& /*from*/, const Bytes& message) {
    for (const log::Ack& ack : log::decode_acks(message)) {
      disks_[ack.disk].unanswered.at(ack.seq).set(ack.verdict);
    }
  });
  router_.on(log::kDestageWanted, [this](const auto& /*from*/, const pb::DestageWanted& notice) {
    for (const DiskId id : notice.disks()) {
      if (!std::exchange(disks_[id].queued, true)) wanted_.push_back(id);
    }
    wanting_.notify_all();
  });
  node_.spawn(serve(log_bytes));
  hosts_process_.spawn(destage());
  world_.run_for(5s);
}

Plant::~Plant() { world_.shut_down(); }

Task<> Plant::serve(uint64_t log_bytes) {
  rpc::Network network(node_.env(), handshake_);
  const auto log = co_await logstore::Service::open(
      network, {.path = "log", .size_if_new = log_bytes, .node = 1, .boot = BootId(kBoot)});
  co_await log->serve(node_.env().listen(kAddress), {node_.env(), store_});
}

void Plant::add(const Guest& guest) {
  while (hosts_.size() <= guest.host) {
    Host& host = hosts_.emplace_back(env_);
    host.connection = world_.run(hosts_process_, network_.connect(kAddress, &router_));
    hosts_process_.spawn(renew(host, hosts_.size()));
  }
  disks_.emplace_back(guest, hosts_[guest.host]).account.set_weight(guest.weight);
  outcome_.bytes.resize(disks_.size());
  outcome_.latencies.resize(disks_.size());
  for (int i = 0; i < guest.depth; ++i) hosts_process_.spawn(issue(disks_.size() - 1));
}

Plant::Outcome Plant::run(Duration duration) {
  began_ = world_.now();
  outcome_ = {};
  outcome_.bytes.resize(disks_.size());
  outcome_.latencies.resize(disks_.size());
  outcome_.bytes_by_second.resize(duration / 1s);
  world_.run_for(duration);
  return outcome_;
}

Task<> Plant::renew(Host& host, SessionId session) {
  while (true) {
    pb::RenewRequest request;
    request.set_session(session);
    request.set_weight(host.credits.weight());
    request.set_waiting(host.credits.are_waited_for());
    const pb::RenewReply reply = co_await host.connection->call(log::kRenew, request, 1min);
    host.credits.set_grant(1, {reply.share(), reply.burst(), reply.light_rate()});
    outcome_.throttled_renewals += reply.share() != 0 ? 1 : 0;
    co_await env_.sleep(200ms);
  }
}

Task<> Plant::write(DiskId id) {
  Disk& disk = disks_[id];
  const Bytes data = Bytes::zeros(disk.guest.request_bytes);
  if (!disk.account.is_free()) co_await disk.account.spend(data.size());
  disk.account.note_write(data.size());
  log::RecordHeader header{.disk = id,
                           .epoch = kEpoch,
                           .seq = ++disk.numbered,
                           .length = data.size(),
                           .data_checksum = checksum(data)};
  log::seal(header);
  while (true) {
    const Promise<log::Verdict> verdict = disk.unanswered[header.seq] = {};
    disk.host.connection->notify(log::kAppend,
                                 {Bytes::copy(kBoot), Bytes::copy(bytes_of(header)), data});
    if (co_await verdict.get() == log::Verdict::kDurable) break;
    ++outcome_.refusals;
    co_await env_.sleep(50ms);
  }
  disk.unanswered.erase(header.seq);
}

Task<> Plant::issue(DiskId id) {
  const Guest guest = disks_[id].guest;
  std::exponential_distribution gap(std::max(guest.requests_per_second, 1e-9) / guest.depth);
  for (Time due = env_.now();;) {
    due = guest.requests_per_second == 0 ? env_.now() : due + seconds(gap(env_));
    if (due > env_.now()) co_await env_.sleep_until(due);
    co_await write(id);
    const auto bytes = static_cast<double>(guest.request_bytes);
    outcome_.bytes[id] += bytes;
    outcome_.latencies[id].push_back(env_.now() - due);
    const auto second = static_cast<size_t>((world_.now() - began_) / 1s);
    if (second < outcome_.bytes_by_second.size()) outcome_.bytes_by_second[second] += bytes;
  }
}

Task<> Plant::destage() {
  while (true) {
    while (wanted_.empty()) co_await wanting_.wait();
    const DiskId id = wanted_.front();
    wanted_.pop_front();
    Disk& disk = disks_[id];
    const Seq through =
        disk.unanswered.empty() ? disk.numbered : disk.unanswered.begin()->first - 1;
    const auto bytes = static_cast<double>((through - disk.destaged) * disk.guest.request_bytes);
    co_await env_.sleep(seconds(bytes / destage_speed_));
    outcome_.destaged_bytes += bytes;
    pb::Release release;
    release.set_disk(id);
    release.set_term(1);
    release.set_destaged(disk.destaged = through);
    disk.host.connection->notify(log::kRelease, release);
    disk.queued = false;
  }
}

}  // namespace millpond::admission
