// A node's log and pool, as servers and as readers of their devices. They get a mix of right and
// wrong requests, lose power, find their devices changed, and get more requests. Any request may be
// refused, and so may a start; the process must survive, and finish each start.
#include "input.h"
#include "node/log/service.h"
#include "node/pool/service.h"
#include "protocol/log/confirmation.h"
#include "protocol/log/protocol.h"
#include "protocol/pool/reference.h"
#include "protocol/pool/weights.h"
#include "sim/world/memory_store.h"
#include "sim/world/open_handshake.h"

namespace millpond::fuzz {
namespace {

// A record that every log is sent, for references to name.
constexpr uint32_t kPieceCount = 12;
constexpr uint16_t kPieceBytes = 1500;
constexpr log::RecordHeader kPieces{.disk = 9,
                                    .epoch = log::epoch_id(1, 0),
                                    .seq = 1,
                                    .length = kPieceCount * kBlockBytes,
                                    .kind = log::Kind::kPieces,
                                    .packed_bytes = kPieceCount * kPieceBytes};

class Rig {
 public:
  explicit Rig(Input& input) : input_(input) {
    pb::ClusterView view;
    view.set_cluster(1);
    view.set_copies(2);
    directory_.update(view);
  }
  ~Rig() { world_.shut_down(); }

  void run() {
    for (int boots = 0; boots < 3; ++boots) {
      started_ = 0;
      lender_ = {};
      node_.spawn(run_until_refused(serve_pool()));
      world_.run_until([&] { return started_ >= 1; }, 1min);
      node_.spawn(run_until_refused(serve_log()));
      world_.run_until([&] { return started_ >= 2; }, 1min);
      world_.run(client_, send_requests());
      node_.cut_power();
      for (uint64_t changes = input_.up_to(6); changes > 0; --changes) damage();
    }
  }

 private:
  Task<> run_until_refused(Task<> service) {
    co_await attempt(std::move(service));
    ++started_;
  }

  Task<> serve_log() {
    rpc::Network network(node_.env(), handshake_);
    const auto log = co_await logstore::Service::open(network, {.path = "log",
                                                                .size_if_new = 2 * kMiB,
                                                                .node = 1,
                                                                .boot = boot_,
                                                                .pins = pins_,
                                                                .lender = lender_});
    ++started_;
    co_await log->serve(node_.env().listen("log:1"), {node_.env(), store_});
  }

  Task<> serve_pool() {
    rpc::Network network(node_.env(), handshake_);
    const auto pool = co_await poolstore::Service::open(
        network, {.path = "pool", .size_if_new = 8 * kMiB, .lender = lender_, .log_path = "log"},
        boot_);
    pins_ = pool->pins();
    pool_id_ = pool->id();
    ++started_;
    co_await pool->serve(node_.env().listen("pool:1"), directory_, {node_.env(), store_});
  }

  // Headers and tables lie at the ends of blocks that hold something.
  void damage() {
    sim::Drive& drive = node_.drive(input_.ConsumeBool() ? "log" : "pool");
    std::vector<uint64_t> used;
    for (const auto& [index, block] : drive.save().blocks) {
      if (!block.empty()) used.push_back(index);
    }
    if (used.empty()) return;
    const uint64_t block = used[input_.up_to(used.size() - 1)];
    const uint64_t within =
        input_.rarely() ? kBlockBytes - 1 - input_.up_to(255) : input_.up_to(255);
    const uint64_t bits = 1 + input_.up_to(254);
    for (int bit = 0; bit < 8; ++bit) {
      if ((bits >> bit & 1) != 0) drive.flip_bit(block * kBlockBytes + within, bit);
    }
  }

  Task<> send_requests() {
    rpc::Network network(client_.env(), handshake_);
    const auto log = co_await attempt(network.connect("log:1"));
    if (log) (*log)->notify(log::kAppend, append(kPieces));
    for (uint64_t left = input_.up_to(24); left > 0; --left) {
      const bool to_pool = input_.ConsumeBool();
      auto [id, message] = to_pool ? pool_request() : log_request();
      if (input_.rarely()) message = {input_.mangle(flatten(message))};
      if (!to_pool && !log) continue;
      if (id == log::kAppend.id || id == log::kAppendRun.id || id == log::kRelease.id ||
          id == log::kConfirm.id) {
        (*log)->notify_bytes(id, {}, std::move(message));
        co_await client_.env().sleep(300us);
      } else {
        rpc::Caller& caller = to_pool ? network.peer("pool:1") : **log;
        co_await attempt(caller.call_bytes({id}, std::move(message), 2s));
      }
    }
  }

  uint64_t small() { return 1 + input_.number(2); }
  uint32_t small32() { return static_cast<uint32_t>(small()); }

  Rope append() {
    log::RecordHeader header{.disk = small(),
                             .epoch = log::epoch_id(small32(), 0),
                             .seq = 1 + input_.number(8),
                             .mark = input_.number(1),
                             .offset = input_.number(8) * kSectorBytes,
                             .length = input_.PickValueInArray({1, 8, 128, 512}) * kSectorBytes,
                             .kind = input_.rarely() ? log::Kind::kZero : log::Kind::kWrite};
    if (input_.ConsumeBool()) {
      header.kind = log::Kind::kPieces;
      header.packed_bytes = input_.up_to(
          1 + log::most_packed_bytes(log::blocks_touched(header.offset, header.length)));
    }
    return append(header);
  }

  Rope append(log::RecordHeader header) {
    log::seal(header);
    return {Bytes::copy(boot_), Bytes::copy(bytes_of(header)), Bytes::zeros(header.data_bytes())};
  }

  std::pair<uint16_t, Rope> log_request() {
    pb::Ownership ownership;
    ownership.set_disk(small());
    ownership.set_term(small32());
    switch (input_.up_to(7)) {
      case 0: {
        pb::RenewRequest renew;
        renew.set_session(small());
        *renew.add_disks() = ownership;
        return {log::kRenew.id, rpc::encode(renew)};
      }
      case 1: {
        pb::SurveyRequest survey;
        *survey.mutable_successor() = ownership;
        survey.set_after(input_.number(4));
        return {log::kSurvey.id, rpc::encode(survey)};
      }
      case 2: {
        pb::FetchRequest fetch;
        fetch.set_disk(ownership.disk());
        for (uint64_t count = input_.up_to(8); count > 0; --count) {
          pb::RecordName& name = *fetch.add_records();
          name.set_epoch(log::epoch_id(ownership.term(), 0));
          name.set_seq(1 + input_.number(8));
        }
        return {log::kFetch.id, rpc::encode(fetch)};
      }
      case 3: {
        pb::Release release;
        release.set_disk(ownership.disk());
        release.set_term(ownership.term());
        release.set_destaged(input_.number(8));
        release.add_epochs()->set_id(log::epoch_id(small32(), 0));
        return {log::kRelease.id, rpc::encode(release)};
      }
      case 4: {
        const log::Confirmation asked{.disks = {{ownership.disk(), ownership.term()}}};
        return {log::kConfirm.id, {asked.encode()}};
      }
      default: {
        Rope message = append();
        if (!input_.ConsumeBool()) return {log::kAppend.id, message};
        message.push_back(flatten(append()).slice(log::kBootIdBytes));
        return {log::kAppendRun.id, message};
      }
    }
  }

  Rope write(pool::Transfer transfer) {
    transfer.address.slot = 0;
    transfer.count = 1 + input_.up_to(3);
    pool::SealedBlocks blocks;
    for (uint32_t slot = 0; slot < transfer.count; ++slot) {
      const Bytes data = Bytes::zeros(input_.ConsumeBool() ? kBlockBytes : input_.up_to(5000));
      blocks.push_back({pool::seal_of(transfer.address + slot, slot, data), data});
    }
    Rope message{pool::encode_transfer(transfer)};
    pool::append_blocks(message, blocks);
    return message;
  }

  Rope write_by_reference(pool::Transfer transfer) {
    transfer.address.slot = 0;
    transfer.count = kPieceCount;
    pool::ByReference segment{
        .disk = kPieces.disk,
        .records = {{kPieces.epoch, kPieces.seq, pool::PartChecksums(kPieceCount),
                     pool::PieceSizes(kPieceCount, kPieceBytes)}}};
    for (uint32_t slot = 0; slot < kPieceCount; ++slot) {
      std::optional source = pool::Source{};
      if (input_.rarely()) source->second = 0;
      if (input_.rarely()) source.reset();
      segment.slots.push_back({source, {{{slot, 0}}, Bytes::zeros(kPieceBytes)}});
    }
    return {pool::encode_transfer(transfer), flatten(encode_references(segment))};
  }

  template <class Request>
  Request addressed() const {
    Request request;
    request.set_node(pool_id_);
    return request;
  }

  std::pair<uint16_t, Rope> pool_request() {
    const pool::Transfer transfer{.node = pool_id_,
                                  .address = {{1, 1, small32()}, small32(), small32() - 1},
                                  .count = small32(),
                                  .group_version = small32()};
    const pool::Address& address = transfer.address;
    const std::string steps = pool::encode_steps(std::array{pool::Step{address, transfer.count}});
    switch (input_.up_to(12)) {
      case 0: {
        auto inventory = addressed<pb::InventoryRequest>();
        inventory.set_group(address.group);
        inventory.set_limit(transfer.count);
        return {pool::kInventory.id, rpc::encode(inventory)};
      }
      case 1: {
        auto erase = addressed<pb::EraseRequest>();
        erase.set_segments(pool::encode_segments(
            std::array{pool::StoredSegment{.id = address.segment, .group = address.group}}));
        return {pool::kErase.id, rpc::encode(erase)};
      }
      case 2: {
        auto catch_up = addressed<pb::CatchUpRequest>();
        catch_up.set_group(address.group);
        catch_up.set_scrub(true);
        return {pool::kCatchUp.id, rpc::encode(catch_up)};
      }
      case 3:
      case 4:
        return {pool::kRead.id, {pool::encode_transfer(transfer)}};
      case 5: {
        auto read = addressed<pb::ReadStepsRequest>();
        read.set_steps(steps);
        return {pool::kReadSteps.id, rpc::encode(read)};
      }
      case 6:
      case 7:
        return {pool::kWriteByReference.id, write_by_reference(transfer)};
      case 8: {
        auto weigh = addressed<pb::WeighRequest>();
        weigh.set_group(address.group);
        *weigh.add_parts()->mutable_segment() = pool::name_of(address.segment);
        weigh.mutable_parts(0)->mutable_slots()->assign(input_.up_to(300), '\xff');
        return {pool::kWeigh.id, rpc::encode(weigh)};
      }
      default:
        return {pool::kWrite.id, write(transfer)};
    }
  }

  Input& input_;
  sim::World world_;
  sim::Process& node_ = world_.process("node");
  sim::Process& client_ = world_.process("client");
  sim::OpenHandshake handshake_;
  sim::MemoryStore store_{world_};
  cluster::Directory directory_;
  BootId boot_ = BootId(log::kBootIdBytes, 'b');
  Remote<logstore::Lender> lender_;
  logstore::Pins pins_;
  NodeId pool_id_ = 0;
  int started_ = 0;
};

}  // namespace
}  // namespace millpond::fuzz

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  millpond::fuzz::Input input(data, size);
  millpond::fuzz::Rig(input).run();
  return 0;
}
