// The real host, node and manager roles, each on a simulated machine under a supervisor.
#pragma once

#include <deque>
#include <string>
#include <vector>

#include "node/role/node.h"
#include "protocol/keys/secret.h"
#include "protocol/meta/records.pb.h"
#include "runtime/io/sync.h"
#include "sim/cluster/durable_writes.h"
#include "sim/cluster/plan.h"
#include "sim/world/memory_store.h"
#include "sim/world/open_handshake.h"

namespace millpond::sim {

enum class Role : uint8_t { kNode, kHost, kManager };

inline keys::Secret true_master_key() {
  return keys::derive(bytes_in("a manager's file"), "master");
}

inline keys::Secret second_master_key() { return keys::derive(bytes_in("another"), "master"); }

struct Member {
  const std::string& name() const { return process.name(); }
  Drive& cache() const { return process.drive("cache"); }  // of a host
  Drive& log(size_t drive = 0) const { return process.drive(drives[drive].log_path); }
  Drive& pool(size_t drive = 0) const { return process.drive(drives[drive].pool_path); }
  // Every log and pool.
  std::vector<Drive*> files() const;

  Role role;
  Process& process;
  int rack = 0;                              // one of its own, if the plan has none
  bool struck = false;                       // a fault is at work on its process
  bool damaged = false;                      // its drives may not hold all that it was trusted with
  bool retired = false;                      // it is leaving the cluster, or has left
  bool knows_cluster = false;                // a manager's file that says so
  std::string memo{};                        // a manager's file
  Promise<> stop{};                          // ends a host's present run in good order
  std::vector<node::DriveOptions> drives{};  // a node's configuration
  Remote<node::Controls> controls{};
  Condition reconfigured{};
  Duration started{};  // the true time at which a node last did
  std::optional<keys::Secret> master_key = true_master_key();
  std::optional<keys::Secret> former_master_key{};
};

class Cluster {
 public:
  Cluster(World& world, const Plan& plan);
  ~Cluster() { world_.shut_down(); }

  Member& add(Role role, std::optional<int> rack = {});
  // Runs the member's role, and runs it again if it ends.
  void start(Member& member);
  // Both change a node's configuration, which it takes at once if it runs. The drive is blank.
  void add_drive(Member& node);
  void replace_drive(Member& node, size_t drive);

  // Those that have not retired.
  std::vector<Member*> members();
  std::vector<Member*> members(Role role);
  std::vector<Member*> members_of_rack(int rack);
  static std::string host_name(size_t index);
  static std::string address_of(const std::string& member) { return member + ":1"; }
  static std::string socket_of(const std::string& host);
  std::vector<std::string> manager_addresses() const;
  const OpenHandshake& handshake() const { return handshake_; }
  // For one run of a role.
  const OpenHandshake& handshake_for(const Process& process) {
    return handshakes_.emplace_back(handshake_, process.name());
  }

  MemoryStore& store() { return store_; }
  // The live one that is opened by this name.
  std::optional<pb::Attachment> find_attachment(const std::string& name) const;
  // Stands for etcd in cuts.
  Process& store_process() { return world_.process("etcd"); }
  Condition& committed() { return committed_; }

  static packing::Key key_of(DiskId disk, uint32_t tenant = packing::kDefaultTenant);
  // It looks at all that the nodes write from its first use on, which takes time.
  DurableWrites& durable_writes();

  // It counts from the host's next connection.
  void issue_credential(const std::string& host, uint64_t serial = 1);

 private:
  Task<> supervise(Member& member);
  Task<> run_role(Member& member);
  Task<> run_node(Member& member, rpc::Network& network);
  void fit_blank_drive(Member& node, size_t drive, const std::string& suffix);
  void note_durable(int rack, ByteSpan block);

  World& world_;
  const Plan& plan_;
  OpenHandshake handshake_;
  std::deque<OpenHandshake> handshakes_;
  MemoryStore store_{world_};
  Condition committed_;
  std::deque<Member> members_;
  std::optional<DurableWrites> durable_writes_;
};

}  // namespace millpond::sim
