#include "rig.h"

#include "protocol/meta/value.h"
#include "runtime/base/checksum.h"

namespace millpond::logstore {
namespace {

constexpr const char* kAddress = "node:1";

Name name_of(const log::RecordHeader& header) { return {header.disk, header.seq, header.epoch}; }

}  // namespace

log::Record make_record(Name name, uint64_t bytes, bool recovery) {
  Bytes data = Bytes::allocate(bytes);
  for (uint64_t at = 0; at < bytes; at += 32) {
    const std::array<uint64_t, 4> words{name.disk, name.seq, name.epoch, at};
    std::ranges::copy(bytes_of(words), data.mutable_data() + at);
  }
  log::RecordHeader header{.disk = name.disk,
                           .epoch = name.epoch,
                           .seq = name.seq,
                           .mark = name.seq / 2,
                           .offset = name.seq * kTiB,
                           .length = bytes == 0 ? 16 * kTiB : bytes,
                           .kind = bytes == 0 ? log::Kind::kZero : log::Kind::kWrite,
                           .recovery = recovery,
                           .data_checksum = checksum(data)};
  log::seal(header);
  return {header, data};
}

log::Record make_pieces(Name name, uint64_t length, uint32_t packed_bytes) {
  auto [header, data] = make_record(name, round_up(packed_bytes, kSectorBytes));
  data = data.slice(0, packed_bytes);
  header.kind = log::Kind::kPieces;
  header.offset += kSectorBytes;
  header.length = length;
  header.packed_bytes = packed_bytes;
  header.data_checksum = log::data_checksum_of(data);
  log::seal(header);
  return {header, data};
}

Rig::Rig(uint64_t log_bytes, uint64_t seed)
    : world(seed), options{.path = "log", .size_if_new = log_bytes, .node = kNode} {
  router_.on(log::kAcks, [this](const auto& /*from*/, const Bytes& message) {
    ++ack_messages;
    for (const log::Ack& ack : log::decode_acks(message)) {
      verdicts[{ack.disk, ack.seq, ack.epoch}] = ack.verdict;
    }
  });
  router_.on(log::kDestageWanted, [this](const auto& /*from*/, const pb::DestageWanted& notice) {
    wanted.insert(wanted.end(), notice.disks().begin(), notice.disks().end());
  });
}

Rig::~Rig() { world.shut_down(); }

Task<> Rig::run_node() {
  rpc::Network network(node.env(), handshake_);
  const auto service = co_await attempt(Service::open(network, options));
  if (!service) {
    refusal_ = service.error();
    co_return;
  }
  const meta::Client meta{node.env(), store};
  if (store.available) co_await (*service)->catch_up(meta);
  pb::Node record;
  record.set_id(options.node);
  put((meta::nodes() / "node").text, record);
  service_ = service->get();
  co_await service_->serve(node.env().listen(kAddress), meta);
}

void Rig::launch() {
  options.boot = fmt::format("{:016}", ++boots_);
  service_ = nullptr;
  refusal_.reset();
  node.spawn(run_node());
}

void Rig::start() {
  launch();
  world.run_until([this] { return service_ != nullptr || refusal_; });
  if (refusal_) throw Error(*refusal_);
  connection_ = world.run(host, network_.connect(kAddress, &router_));
}

void Rig::restart() {
  node.cut_power();
  start();
}

void Rig::send(const log::Record& record) {
  verdicts.erase(name_of(record.header));
  connection_->notify(
      log::kAppend, {Bytes::copy(options.boot), Bytes::copy(bytes_of(record.header)), record.data});
}

log::Verdict Rig::append_record(const log::Record& record) {
  send(record);
  world.run_until([&] { return verdicts.contains(name_of(record.header)); });
  return verdicts.at(name_of(record.header));
}

void Rig::release(const pb::Release& release) {
  connection_->notify(log::kRelease, release);
  world.run_for(2ms);
}

void Rig::release(DiskId disk, Seq destaged) {
  pb::Release notice;
  notice.set_disk(disk);
  notice.set_term(1);
  notice.set_destaged(destaged);
  release(notice);
}

Task<pb::SurveyReply> Rig::ask_survey(DiskId disk, uint32_t successor, Seq after) {
  pb::SurveyRequest request;
  request.mutable_successor()->set_disk(disk);
  request.mutable_successor()->set_term(successor);
  request.set_after(after);
  return connection_->call(log::kSurvey, request, 1min);
}

pb::SurveyReply Rig::survey(DiskId disk, uint32_t successor, Seq after) {
  return world.run(host, ask_survey(disk, successor, after));
}

pb::RenewReply Rig::renew(DiskId disk, uint32_t term, SessionId session, bool confirms_reads) {
  pb::RenewRequest request;
  request.set_confirms_reads(confirms_reads);
  request.set_session(session);
  pb::Ownership& ownership = *request.add_disks();
  ownership.set_disk(disk);
  ownership.set_term(term);
  return world.run(host, connection_->call(log::kRenew, request, 1min));
}

void Rig::state_marks(const std::vector<Name>& marks) {
  pb::RenewRequest request;
  for (const Name& name : marks) {
    pb::Mark& mark = *request.add_marks();
    mark.set_disk(name.disk);
    mark.set_epoch(name.epoch);
    mark.set_acknowledged(name.seq);
  }
  world.run(host, connection_->call(log::kRenew, request, 1min));
}

log::Record Rig::fetch_one(Name name) {
  pb::FetchRequest request;
  request.set_disk(name.disk);
  pb::RecordName& asked = *request.add_records();
  asked.set_epoch(name.epoch);
  asked.set_seq(name.seq);
  Bytes reply = world.run(host, connection_->call(log::kFetch, request, 1min));
  return log::take_record(reply);
}

std::set<Name> Rig::fetch(DiskId disk, const std::set<Name>& names) {
  std::set<Name> found;
  for (auto name = names.begin(); name != names.end();) {
    pb::FetchRequest request;
    request.set_disk(disk);
    for (; name != names.end() && request.records_size() < 16; ++name) {
      if (name->disk != disk) continue;
      pb::RecordName& asked = *request.add_records();
      asked.set_epoch(name->epoch);
      asked.set_seq(name->seq);
    }
    Bytes reply = world.run(host, connection_->call(log::kFetch, request, 1min));
    while (!reply.empty()) {
      const auto [header, data] = log::take_record(reply);
      const log::Record sent = make_record(name_of(header), data.size(), header.recovery != 0);
      EXPECT_EQ(header.header_checksum, sent.header.header_checksum);
      EXPECT_TRUE(data == sent.data);
      found.insert(name_of(header));
    }
  }
  return found;
}

std::set<Name> Rig::names_in(const pb::SurveyReply& reply) {
  std::set<Name> names;
  const Bytes headers = Bytes::copy(reply.headers());
  for (size_t at = 0; at < headers.size(); at += sizeof(log::RecordHeader)) {
    EXPECT_TRUE(names.insert(name_of(log::parse_header(headers.slice(at)))).second);
  }
  return names;
}

void Rig::put(const std::string& key, const google::protobuf::MessageLite& record) {
  pb::CommitRequest commit;
  pb::Entry& entry = *commit.add_puts();
  entry.set_key(key);
  entry.set_value(meta::encode_value(1, record));
  store.commit_now(commit);
}

void Rig::put(const pb::Disk& disk) { put((meta::disks() / disk.id()).text, disk); }

pb::Disk Rig::put_disk(DiskId id) {
  pb::Disk disk;
  disk.set_id(id);
  disk.set_term(1);
  pb::Epoch& epoch = *disk.add_epochs();
  epoch.set_id(Name().epoch);
  pb::Member& member = *epoch.add_members();
  member.set_node(kNode);
  member.set_boot(options.boot);
  put(disk);
  return disk;
}

uint64_t Rig::position_of(Name name) {
  const Bytes image = drive().peek(0, options.size_if_new);
  const size_t position = image.text().find(make_record(name, kSectorBytes).data.text());
  CHECK(position != std::string_view::npos);
  return position;
}

}  // namespace millpond::logstore
