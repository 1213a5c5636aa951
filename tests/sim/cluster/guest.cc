#include "sim/cluster/guest.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "protocol/meta/keys.h"
#include "runtime/base/probe.h"

namespace millpond::sim {

namespace {

bool changes_data(uint16_t command) {
  return command == nbd::kCmdWrite || command == nbd::kCmdWriteZeroes || command == nbd::kCmdTrim;
}

// A goodbye is lost with a host that dies or stops before it has recorded that.
Task<> follow_goodbye(Stage& stage, size_t client, const Member& host, int deaths) {
  History::Client& record = stage.history.clients[client];
  const std::string name = stage.history.attachment_of(client)->name;
  const auto is_in_use = [&] {
    const std::optional<pb::Attachment> own = stage.cluster.find_attachment(name);
    return own && own->state() != pb::Attachment::IDLE;
  };
  const auto is_reused = [&] {
    return std::ranges::any_of(stage.history.clients, [&](const History::Client& other) {
      return &other != &record && other.attachment == record.attachment && !other.stranger &&
             other.life.end > record.leaving;
    });
  };
  // A recovery brings back the attachments of an etcd that is empty now, and takes its own time.
  const auto is_empty = [&] {
    pb::ReadRequest request;
    request.add_ranges()->set_begin(meta::cluster_key().text);
    return stage.cluster.store().read_now(request).results(0).entries().empty();
  };
  bool was_empty = false;
  record.let_go = true;
  record.lingered.start = record.lingered.end = stage.tick();
  while (is_in_use() || is_empty()) {
    was_empty |= is_empty();
    if (host.process.deaths() != deaths || host.stop.is_ready() || is_reused()) {
      record.let_go = false;
      co_return;
    }
    if (!was_empty) record.lingered.end = stage.tick();
    co_await stage.env.sleep(50ms);
  }
  probe("sim.tunnelled_guest_let_go");
}

}  // namespace

Guest::Guest(Stage& stage, Target target) : stage_(stage), target_(std::move(target)) {
  if (!target_.machine) target_.machine = std::make_shared<Machine>(stage, target_);
  if (++machine().guests > 1) machine().record().steady = false;
  times_out_ = stage.history.has_one_connection(machine().index()) && !stage.calm &&
               !stage.plan.drill && stage.random.chance(0.1);
  name_ = fmt::format("{} (pid {})", machine().export_name(), machine().name().pid);
  tasks_.spawn(stay_connected());
}

Guest::~Guest() {
  tasks_.cancel();
  hang_up();
}

Task<> Guest::shut_down() {
  if (!client_ || !pending_.empty() || !stage_.random.chance(0.8)) co_return;
  tasks_.cancel();
  const Member& host = *stage_.cluster.members(Role::kHost)[target_.host];
  machine().record().leaving = std::min(machine().record().leaving, stage_.tick());
  const Result<bool> heard = co_await attempt(with_timeout(stage_.env, 1s, client_->say_goodbye()));
  if (!heard || !*heard || !machine().record().proxied) co_return;
  stage_.process.spawn(follow_goodbye(stage_, machine().index(), host, hosts_deaths_));
}

void Guest::abandon_tunnel() {
  dead_tunnel_.emplace(stage_, std::move(*client_), session_);
  client_.reset();
  throw Error(Code::kUnavailable, "its tunnel has given the connection up");
}

Task<std::optional<uint64_t>> Guest::connected(Time deadline) {
  while (!client_) {
    if (!co_await changed_.wait_until(deadline)) co_return std::nullopt;
  }
  co_return client_->size();
}

Task<bool> Guest::drain(size_t limit, Time deadline) {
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
    const size_t before = session_;
    refusal_ = (co_await attempt(converse())).error().what();
    spdlog::info("{} on host{}: {}", name_, target_.host, refusal_);
    if (client_ || session_ != before) pause = 20ms;
    hang_up();
    while (lazy_ && was_served_ && pending_.empty()) co_await submitted_.wait();
    co_await stage_.idle(pause);
  }
}

Task<> Guest::connect() {
  hosts_deaths_ = stage_.cluster.members(Role::kHost)[target_.host]->process.deaths();
  const Tick dialled = stage_.tick();
  Interval& handshake =
      stage_.history.handshakes.emplace_back(machine().index(), Interval{.start = dialled}).time;
  const absl::Cleanup over = [&] { handshake.end = stage_.tick(); };
  Result<std::pair<NbdClient, size_t>> opened = co_await attempt(machine().open());
  if (!opened && opened.error().code() != Code::kUnavailable && target_.attachment) {
    stage_.history.refusals.push_back({.client = machine().index(),
                                       .time = {dialled, stage_.tick()},
                                       .may_pass = opened.error().code() != Code::kDenied,
                                       .reason = opened.error().what()});
  }
  std::tie(client_, session_) = unwrap(std::move(opened));
  if (dead_tunnel_) dead_tunnel_->note_replaced();
}

Task<> Guest::converse() {
  co_await connect();
  if (std::exchange(was_served_, true) && lazy_) probe("sim.guest_reconnected_lazily");
  spdlog::info("{} on host{}: opened, with {} to resend", name_, target_.host, pending_.size());
  if (!pending_.empty()) probe("sim.guest_resent");
  for (auto it = pending_.begin(); it != pending_.end();) {
    it = send(it->first, it->second) ? std::next(it) : pending_.erase(it);
  }
  // It ends with this connection, after which it would be the VM's rightful one.
  TaskGroup second(stage_.env);
  if (stage_.history.has_one_connection(machine().index()) && stage_.random.chance(0.1)) {
    second.spawn(machine().try_to_open());
  }
  for (;;) {
    changed_.notify_all();
    const NbdClient::Reply reply = co_await client_->receive();
    record(pending_.extract(reply.cookie).mapped(), reply);
    if (machine().record().proxied && pending_.empty() && stage_.random.chance(0.05) &&
        (!dead_tunnel_ || dead_tunnel_->is_over())) {
      changed_.notify_all();
      abandon_tunnel();
    }
    if (times_out_ && stage_.random.chance(0.03)) {
      machine().record().steady = false;
      changed_.notify_all();
      throw Error(Code::kUnavailable, "it has given the connection up");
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
  access.copies =
      stage_.cluster.durable_writes().copies_of(access.stamp, access.first, access.count);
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
