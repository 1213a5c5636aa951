#include "unit/host/site.h"

#include "protocol/meta/attachments.h"
#include "protocol/meta/keys.h"
#include "protocol/packing/piece.h"
#include "runtime/base/checksum.h"
#include "runtime/base/mix.h"

#include "sim/cluster/audit.h"
#include "sim/cluster/tool.h"

namespace millpond::host {
namespace {

sim::Plan quiet_plan(uint64_t pool_bytes, uint64_t log_bytes, bool confirm_reads,
                     bool keeps_rebuild_room = true, bool allocates_for_log = false) {
  sim::Plan plan{};
  plan.keeps_rebuild_room = keeps_rebuild_room;
  plan.allocates_for_log = allocates_for_log;
  plan.copies = 2;
  plan.nodes = plan.hosts = 3;
  plan.managers = 1;
  plan.log_bytes = log_bytes;
  plan.pool_bytes = pool_bytes;
  plan.cache_bytes = kMiB;
  plan.host_bytes = 64 * kMiB;
  plan.repair_delay = 1min;
  plan.confirm_reads = confirm_reads;
  return plan;
}

// Each block starts with the value. Unless that is zero, the rest does not compress.
Bytes filled(uint8_t value, uint64_t first, uint32_t blocks) {
  if (value == 0) return Bytes::zeros(blocks * kBlockBytes);
  Bytes bytes = Bytes::allocate(blocks * kBlockBytes);
  for (size_t at = 0; at < bytes.size(); at += sizeof(uint64_t)) {
    const uint64_t word = mix(value, first * kBlockBytes + at) << 8 | value;
    std::memcpy(bytes.mutable_data() + at, &word, sizeof word);
  }
  return bytes;
}

}  // namespace

Client::Client(sim::Stage& stage, sim::NbdClient connection)
    : world_(stage.world), connection_(std::move(connection)), tasks_(stage.env) {
  tasks_.spawn(receive());
}

Task<> Client::receive() {
  while (Result<sim::NbdClient::Reply> reply = co_await attempt(connection_.receive())) {
    replies_.emplace(reply->cookie, *reply);
  }
  open_ = false;
}

Client::Ticket Client::send(uint16_t command, uint64_t offset, uint32_t length, Bytes payload) {
  connection_.send(
      {.command = command, .cookie = ++last_ticket_, .offset = offset, .length = length},
      std::move(payload));
  return last_ticket_;
}

Client::Ticket Client::send_write(uint64_t block, uint8_t value, uint32_t blocks) {
  return send(nbd::kCmdWrite, block * kBlockBytes, blocks * kBlockBytes,
              filled(value, block, blocks));
}

Client::Ticket Client::send_trim(uint64_t offset, uint32_t length) {
  return send(nbd::kCmdTrim, offset, length, {});
}

Client::Ticket Client::send_read(uint64_t block, uint32_t length) {
  return send(nbd::kCmdRead, block * kBlockBytes, length, {});
}

Client::Ticket Client::send_block_status(uint64_t block) {
  return send(nbd::kCmdBlockStatus, block * kBlockBytes, kBlockBytes, {});
}

bool Client::has_succeeded(Ticket ticket) const {
  return replies_.contains(ticket) && replies_.at(ticket).error == 0;
}

bool Client::succeeds(Ticket ticket, Duration limit) {
  const Duration deadline = world_.now() + limit;
  world_.run_until([&] { return replies_.contains(ticket) || !open_ || world_.now() > deadline; });
  return has_succeeded(ticket);
}

const sim::NbdClient::Reply& Client::reply_to(Ticket ticket) {
  if (!succeeds(ticket)) throw sim::Failure(fmt::format("request {} did not succeed", ticket));
  return replies_.at(ticket);
}

void Client::write(uint64_t block, uint8_t value) { reply_to(send_write(block, value)); }

void Client::flush() { reply_to(send(nbd::kCmdFlush, 0, 0, {})); }

void Client::say_goodbye() { succeeds(send(nbd::kCmdDisconnect, 0, 0, {})); }

Client::Ticket Client::send_bytes(uint64_t offset, Bytes data) {
  const auto length = static_cast<uint32_t>(data.size());
  return send(nbd::kCmdWrite, offset, length, std::move(data));
}

void Client::write_bytes(uint64_t offset, Bytes data) {
  reply_to(send_bytes(offset, std::move(data)));
}

int Client::read(uint64_t block) {
  const Bytes& data = reply_to(send_read(block)).data;
  EXPECT_TRUE(data == filled(*data.data(), block, 1));
  return *data.data();
}

Site::Site(uint64_t pool_bytes, uint64_t log_bytes, bool confirm_reads)
    : Site(quiet_plan(pool_bytes, log_bytes, confirm_reads)) {}

Site::Site(Pools pools, uint64_t log_bytes)
    : Site(quiet_plan(pools.bytes, log_bytes, true, pools.keep_rebuild_room,
                      pools.allocate_for_log)) {}

Site::Site(Seed seed) : Site(quiet_plan(256 * kMiB, 4 * kMiB, true), seed.number) {}

Site::Site(const sim::Plan& wanted, int seed) : world(seed), plan(wanted) {
  world.run(stage.process, sim::await_health(stage));
  world.run_for(2s);
  create("d");
  client = open(0);
  world.run_for(2s);
  const pb::Epoch epoch = record().epochs().at(0);
  first = member_of(epoch.members().at(0).node());
  second = member_of(epoch.members().at(1).node());
  spare = member_of(epoch.members().at(2).node());
}

sim::Member* Site::member_of(NodeId node) {
  const std::vector<pb::Node> records = cluster.store().records(meta::nodes());
  const std::string& name = std::ranges::find(records, node, &pb::Node::id)->name();
  const std::vector<sim::Member*> members = cluster.members(sim::Role::kNode);
  return *std::ranges::find(members, name, &sim::Member::name);
}

pb::Disk Site::record(const std::string& disk) {
  for (const pb::Disk& found : cluster.store().records(meta::disks())) {
    if (found.name() == disk) return found;
  }
  return {};
}

Bytes Site::as_stored(uint64_t block, const Bytes& data, const std::string& disk) {
  const packing::Key key = sim::Cluster::key_of(record(disk).id());
  return packing::pack(key, block * kBlockBytes, data, checksum(data)).value().pieces;
}

bool Site::eventually(const std::function<bool()>& done, Duration limit) {
  const Duration deadline = world.now() + limit;
  while (!done() && world.now() < deadline) world.run_for(1ms);
  return done();
}

void Site::create(const std::string& disk, uint64_t blocks) {
  pb::CreateDiskRequest request;
  request.set_name(disk);
  request.set_size(blocks * kBlockBytes);
  command(admin::kCreateDisk, request);
}

void Site::snapshot(const std::string& path) {
  pb::SnapshotRequest request;
  request.set_snapshot(path);
  command(admin::kCreateSnapshot, request);
}

void Site::make_clone(const std::string& snapshot, const std::string& name) {
  pb::CloneRequest request;
  request.set_snapshot(snapshot);
  request.set_name(name);
  command(admin::kClone, request);
}

std::string Site::attach(size_t host, bool force) {
  return given(host) = world.run(
             stage.process,
             sim::name_for_tool(stage, "d", sim::Cluster::host_name(host), sim::kOldProgram, force),
             kPatience);
}

void Site::allow_migration(size_t host, const std::string& disk) {
  pb::MigrateRequest request;
  request.add_names(disk);
  request.set_host(sim::Cluster::host_name(host));
  const pb::Outcomes outcomes = command(admin::kMigrate, request);
  admin::require_success(outcomes);
  given(host, disk) = outcomes.outcomes(0).export_name();
}

void Site::detach(bool force) {
  pb::DetachRequest request;
  request.add_names("d");
  request.set_force(force);
  admin::require_success(command(admin::kDetach, request));
}

Result<pb::RecoverReply> Site::try_recover(bool force) {
  pb::RecoverRequest request;
  request.set_id(stage.env.random() | 1);
  request.set_force(force);
  return try_command(admin::kRecover, request);
}

void Site::accept_loss() {
  pb::AcceptLossRequest request;
  request.set_name("d");
  command(admin::kAcceptLoss, request);
}

Task<sim::NbdClient> Site::connect(size_t host, std::string name, ProcessName as) {
  const std::string socket = sim::Cluster::socket_of(sim::Cluster::host_name(host));
  co_return co_await sim::NbdClient::open(co_await wires.connect(stage.process, socket, as), name,
                                          /*structured=*/true);
}

std::unique_ptr<Client> Site::try_open(size_t host, const std::string& name,
                                       const ProcessName& as) {
  Result<sim::NbdClient> connection = world.run(
      stage.process, attempt(with_timeout(stage.env, kPatience, connect(host, name, as))));
  refusal = connection ? "" : connection.error().what();
  return connection ? std::make_unique<Client>(stage, std::move(*connection)) : nullptr;
}

std::unique_ptr<Client> Site::try_open_as_tool(size_t host, const std::string& name,
                                               const ProcessName& as) {
  if (name.contains('~')) return try_open(host, name, as);
  std::string& own = given(host, name, as);
  const pb::Disk disk = record(name);
  const auto is_own = [&](const pb::Attachment& each) {
    return meta::is_live(disk, each) && meta::export_name(disk, each) == own;
  };
  if (std::ranges::none_of(disk.attachments(), is_own)) {
    Task<std::string> attaching =
        sim::name_for_tool(stage, name, sim::Cluster::host_name(host), as);
    const Result<std::string> printed =
        world.run(stage.process, attempt(with_timeout(stage.env, kPatience, std::move(attaching))));
    if (!printed) {
      refusal = printed.error().what();
      return nullptr;
    }
    own = *printed;
  }
  return try_open(host, own, as);
}

std::unique_ptr<Client> Site::require(std::unique_ptr<Client> opened, size_t host,
                                      const std::string& name) const {
  if (opened) return opened;
  throw sim::Failure(fmt::format("{} does not open on host {}: {}", name, host, refusal));
}

std::unique_ptr<Client> Site::open(size_t host, const std::string& name, const ProcessName& as) {
  return require(try_open(host, name, as), host, name);
}

std::unique_ptr<Client> Site::open_as_tool(size_t host, const std::string& name,
                                           const ProcessName& as) {
  return require(try_open_as_tool(host, name, as), host, name);
}

void Site::restart(sim::Member& node, const std::function<void()>& meanwhile) {
  node.process.kill();
  meanwhile();
  cluster.start(node);
}

void Site::wipe(sim::Member& node) {
  // Its name is refused for as long as its old self seems to be up.
  node.damaged = true;
  restart(node, [&] {
    node.log().wipe();
    node.pool().wipe();
  });
}

void Site::wipe_and_give_up(sim::Member& node) {
  stage.log_replacer.given_up.insert(&node);
  wipe(node);
}

void Site::delay_destage(Duration delay) {
  for (const sim::Member* node : nodes()) delay_writes(node->pool(), delay);
}

}  // namespace millpond::host
