#include "sim/cluster/guest.h"

#include <spdlog/spdlog.h>

#include "protocol/meta/catalog.h"
#include "protocol/meta/holds.h"
#include "runtime/base/probe.h"

namespace millpond::sim {

namespace {

bool changes_data(uint16_t command) {
  return command == nbd::kCmdWrite || command == nbd::kCmdWriteZeroes || command == nbd::kCmdTrim;
}

// Whether the host has surely heard it.
Task<bool> close_disk(NbdClient& connection, bool flushes) {
  if (flushes) connection.send({.command = nbd::kCmdFlush}, {});
  if (flushes && (co_await connection.receive()).error != 0) co_return false;
  co_return co_await connection.say_goodbye();
}

// A goodbye is lost with a host that dies or stops before it has erased the hold.
Task<> follow_goodbye(Stage& stage, size_t client, uint64_t token, const Member& host, int deaths) {
  const auto is_held = [token](const pb::Disk& disk) {
    return std::ranges::any_of(disk.holds(), [&](const pb::Hold& hold) {
      return hold.client().token() == token && meta::is_live(disk, hold);
    });
  };
  History::Client& record = stage.history.clients[client];
  record.let_go = true;
  record.lingered.start = record.lingered.end = stage.tick();
  while (std::ranges::any_of(stage.cluster.store().records(meta::disks()), is_held)) {
    if (host.process.deaths() != deaths || host.stop.settled()) {
      record.let_go = false;
      co_return;
    }
    record.lingered.end = stage.tick();
    co_await stage.env.sleep(50ms);
  }
  probe("sim.tunnelled_guest_let_go");
}

}  // namespace

Guest::Guest(Stage& stage, Target target)
    : stage_(stage),
      target_(target),
      name_(target.snapshot ? stage.history.snapshots[*target.snapshot].name
                            : stage.history.disks[target.disk].name) {
  if (target_.machine) {
    stage.history.clients[target_.machine->index()].steady = false;
  } else {
    target_.machine = std::make_shared<Machine>(stage, target_.disk, target_.proxied);
  }
  tasks_.spawn(stay_connected());
}

Guest::~Guest() {
  tasks_.cancel();
  hang_up();
}

Task<> Guest::shut_down() {
  if (!target_.proxied || !client_ || !pending_.empty() || !stage_.random.chance(0.8)) co_return;
  tasks_.cancel();
  const auto is_own_write = [&](const History::Access& access) {
    return access.session == session_ && access.kind == History::Kind::kWrite &&
           access.outcome == History::Outcome::kDone;
  };
  const bool wrote = std::ranges::any_of(stage_.history.accesses, is_own_write);
  const Member& host = *stage_.cluster.members(Role::kHost)[target_.host];
  const int deaths = host.process.deaths();
  const Result<bool> heard =
      co_await attempt(with_timeout(stage_.env, 1s, close_disk(*client_, !wrote)));
  if (!heard || !*heard) co_return;
  stage_.process.spawn(follow_goodbye(stage_, target_.machine->index(), token_, host, deaths));
}

std::string Guest::export_name() {
  if (target_.proxied && token_ == 0) {
    for (const pb::Disk& disk : stage_.cluster.store().records(meta::disks())) {
      if (disk.name() == name_) token_ = meta::make_token(disk, target_.machine->index() + 1);
    }
  }
  return token_ == 0 ? name_ : meta::with_token(name_, token_);
}

void Guest::abandon_tunnel() {
  dead_tunnel_ = {std::move(*client_), ++stage_.last_stamp};
  stage_.history.accesses.push_back({.kind = History::Kind::kWrite,
                                     .session = session_,
                                     .count = 1,
                                     .time = {.start = stage_.tick()},
                                     .stamp = dead_tunnel_->stamp});
  throw Error(Code::kUnavailable, "its tunnel has given the connection up");
}

void Guest::deliver_late() {
  probe("sim.tunnel_delivered_late");
  dead_tunnel_->connection.send({.command = nbd::kCmdWrite, .length = kSectorBytes},
                                stamped_sectors(std::exchange(dead_tunnel_->stamp, kZeros), 0, 1));
}

Task<std::optional<uint64_t>> Guest::connected(Time deadline) {
  while (!client_) {
    if (!co_await changed_.wait_until(deadline)) co_return std::nullopt;
  }
  co_return client_->size();
}

Task<bool> Guest::settle(size_t limit, Time deadline) {
  while (pending_.size() > limit) {
    if (!co_await changed_.wait_until(deadline)) co_return false;
  }
  co_return true;
}

std::string Guest::trouble() const {
  return fmt::format("{} on host{} {}", name_, target_.host,
                     client_ ? fmt::format("leaves {} requests unanswered", pending_.size())
                             : fmt::format("does not open ({})", refusal_));
}

Task<> Guest::stay_connected() {
  for (Duration pause = 20ms;; pause = std::min<Duration>(2 * pause, 1s)) {
    refusal_ = (co_await attempt(converse())).error().what();
    spdlog::info("{} on host{}: {}", name_, target_.host, refusal_);
    if (client_) pause = 20ms;
    hang_up();
    while (lazy_ && was_served_ && pending_.empty()) co_await submitted_.wait();
    co_await stage_.idle(pause);
  }
}

Task<> Guest::converse() {
  const Tick dialled = stage_.tick();
  std::unique_ptr<Stream> stream = co_await stage_.world.wires().connect(
      stage_.process, Cluster::socket_of(Cluster::host_name(target_.host)),
      target_.machine->name());
  client_ = co_await NbdClient::open(std::move(stream), export_name(), stage_.random.chance(0.7));
  if (std::exchange(was_served_, true) && lazy_) probe("sim.guest_reconnected_lazily");
  session_ = stage_.history.sessions.size();
  stage_.history.sessions.push_back({target_.disk, target_.snapshot, target_.host, dialled,
                                     stage_.tick(), kForever, target_.machine->index()});
  spdlog::info("{} on host{}: opened, with {} to resend", name_, target_.host, pending_.size());
  if (!pending_.empty()) probe("sim.guest_resent");
  for (auto it = pending_.begin(); it != pending_.end();) {
    it = send(it->first, it->second) ? std::next(it) : pending_.erase(it);
  }
  for (;;) {
    changed_.notify_all();
    const NbdClient::Reply reply = co_await client_->receive();
    record(pending_.extract(reply.cookie).mapped(), reply);
    if (!target_.proxied || !stage_.random.chance(0.1)) continue;
    if (dead_tunnel_ && dead_tunnel_->stamp != kZeros) {
      deliver_late();
    } else if (pending_.empty()) {
      changed_.notify_all();
      abandon_tunnel();
    }
  }
}

void Guest::hang_up() {
  if (!client_) return;
  client_.reset();
  stage_.history.sessions[session_].closed = stage_.tick();
  spdlog::info("{} on host{}: closed, with {} unanswered", name_, target_.host, pending_.size());
}

void Guest::submit(Request request) {
  Pending pending{.request = request};
  if (request.command == nbd::kCmdWrite) pending.stamp = ++stage_.last_stamp;
  const uint64_t cookie = ++last_cookie_;
  if (!client_ || send(cookie, pending)) pending_.emplace(cookie, pending);
  submitted_.notify_all();
}

bool Guest::send(uint64_t cookie, Pending& pending) {
  const auto [command, offset, length] = pending.request;
  // A rollback may have shrunk the disk since the last connection.
  if (offset + length > client_->size()) return false;
  if (command == nbd::kCmdBlockStatus && !client_->structured()) return false;

  const uint64_t first = offset / kSectorBytes;
  const auto count = static_cast<uint32_t>(length / kSectorBytes);
  const auto kind = changes_data(command) ? History::Kind::kWrite : History::Kind::kRead;
  pending.access =
      &stage_.history.accesses.emplace_back(History::Access{.kind = kind,
                                                            .session = session_,
                                                            .first = first,
                                                            .count = count,
                                                            .time = {.start = stage_.tick()},
                                                            .stamp = pending.stamp});
  client_->send({.command = command, .cookie = cookie, .offset = offset, .length = length},
                command == nbd::kCmdWrite ? stamped_sectors(pending.stamp, first, count) : Bytes());
  spdlog::trace("{} on host{}: request {} is command {} at sector {}+{}, {}", name_, target_.host,
                cookie, command, first, count, pending.stamp);
  if (changes_data(command)) stage_.writing.notify_all();
  return true;
}

void Guest::record(const Pending& pending, const NbdClient::Reply& reply) {
  History::Access& access = *pending.access;
  access.time.end = stage_.tick();
  spdlog::trace("{} on host{}: request {} answered", name_, target_.host, reply.cookie);
  if (reply.error != 0) {
    const bool full = reply.error == nbd::kENoSpc;
    if (full) probe("sim.guest_saw_no_space");
    spdlog::warn("{} on host{}: error {}: {}", name_, target_.host, reply.error, reply.message);
    access.outcome = full ? History::Outcome::kNoSpace : History::Outcome::kFailed;
    if (reply.error == nbd::kEPerm) access.outcome = History::Outcome::kDenied;
    return;
  }
  access.outcome = History::Outcome::kDone;
  access.copies = stage_.cluster.durable_copies(access.stamp);
  if (pending.request.command == nbd::kCmdRead) access.seen = read_stamps(reply.data, access.first);
  if (pending.request.command == nbd::kCmdBlockStatus) {
    record_holes(access, reply);
    access.count = 0;
  }
}

void Guest::record_holes(const History::Access& query, const NbdClient::Reply& reply) {
  History::Access hole = query;
  for (const nbd::StatusDescriptor& run : reply.runs) {
    hole.count = run.length / kSectorBytes;
    CHECK(hole.count > 0 && hole.first + hole.count <= query.first + query.count);
    if ((run.state & nbd::kStateZero) != 0) {
      stage_.history.accesses.emplace_back(hole).seen.assign(hole.count, kZeros);
    }
    hole.first += hole.count;
  }
}

}  // namespace millpond::sim
