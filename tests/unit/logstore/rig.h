// One log in a simulated world, and a host that speaks its protocol by hand.
#pragma once

#include <gmock/gmock.h>

#include <map>
#include <set>

#include "node/log/format.h"
#include "node/log/service.h"
#include "protocol/log/protocol.h"
#include "sim/world/memory_store.h"
#include "sim/world/open_handshake.h"

namespace millpond::logstore {

struct Name {
  DiskId disk = 1;
  Seq seq = 1;
  log::EpochId epoch = log::epoch_id(1, 1);

  auto operator<=>(const Name&) const = default;
};

// The contents follow from the name. No bytes makes it a zeroing.
log::Record make_record(Name name, uint64_t bytes, bool recovery = false);
// A record of pieces, for a write that starts a sector into a block.
log::Record make_pieces(Name name, uint64_t length, uint32_t packed_bytes);

class Rig {
 public:
  static constexpr NodeId kNode = 7;

  explicit Rig(uint64_t log_bytes = 4 * kMiB, uint64_t seed = 1);
  ~Rig();

  // Starts a new boot of the node, and connects to it. Throws what opening the log throws.
  void start();
  // As start(), but returns at once.
  void launch();
  void restart();

  void send(const log::Record& record);
  log::Verdict append_record(const log::Record& record);
  log::Verdict append(Name name, uint64_t bytes = kBlockBytes) {
    return append_record(make_record(name, bytes));
  }
  void release(const pb::Release& release);
  void release(DiskId disk, Seq destaged);

  Task<pb::SurveyReply> ask_survey(DiskId disk, uint32_t successor, Seq after = 0);
  pb::SurveyReply survey(DiskId disk, uint32_t successor = 1, Seq after = 0);
  pb::RenewReply renew(DiskId disk, uint32_t term, SessionId session = 1,
                       bool confirms_reads = false);
  // In one renewal, each as its epoch's last acknowledged record.
  void state_marks(const std::vector<Name>& marks);
  // The records that come back, each checked against what make_record() gives.
  std::set<Name> fetch(DiskId disk, const std::set<Name>& names);
  log::Record fetch_one(Name name);
  static std::set<Name> names_in(const pb::SurveyReply& reply);

  // Records a disk in the metadata, with an open epoch on the node's present boot.
  pb::Disk put_disk(DiskId id);
  void put(const pb::Disk& disk);
  void put(const std::string& key, const google::protobuf::MessageLite& record);

  sim::Drive& drive() { return node.drive("log"); }
  // Where the first copy of a record's data lies on the drive.
  uint64_t position_of(Name name);
  void start_wiping() { node.spawn(service_->keep_wiped()); }
  pb::LogReport report() const { return service_->report(); }

  sim::World world;
  sim::Process& node = world.process("node");
  sim::Process& host = world.process("host");
  sim::MemoryStore store{world};
  Options options;
  std::map<Name, log::Verdict> verdicts;
  uint64_t ack_messages = 0;
  std::vector<DiskId> wanted;

 private:
  Task<> run_node();

  sim::OpenHandshake handshake_;
  rpc::Router router_;
  rpc::Network network_{host.env(), handshake_};
  std::shared_ptr<rpc::Connection> connection_;
  Service* service_ = nullptr;
  std::optional<Error> refusal_;
  int boots_ = 0;
};

}  // namespace millpond::logstore
