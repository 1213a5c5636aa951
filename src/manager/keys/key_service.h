// A manager's part in encryption: it opens the keystore, keeps it on the nodes, and derives the
// keys that hosts ask for. See docs/formats/keys.md.
//
// The cluster's record names one keystore, and no key of any other is given out. Nor is one before
// the record says that the nodes have it. If the master key is replaced, the record goes on to the
// second keystore, which has all that the first had.
#pragma once

#include "manager/keys/keystore_copies.h"
#include "manager/keys/master_key.h"
#include "manager/membership/overview.h"
#include "protocol/admin/admin.pb.h"
#include "protocol/keys/keystore.h"
#include "protocol/keys/keystore.pb.h"

namespace millpond::manager {

class KeyService {
 public:
  KeyService(rpc::Network& network, meta::Client meta, Roster& roster, const Liveness& liveness,
             Peers& peers, Overview& overview, MasterKeySource source);

  void route(rpc::Router& router);
  // If this manager cannot open the keystore, it asks the others.
  Task<pb::DerivedKeys> derive(pb::KeyNames names);
  // `unconverted` is Cleaner::layers_to_rekey().
  void describe(pb::ClusterStatus& status, std::optional<size_t> unconverted) const;

 private:
  const pb::KeystoreRecord& record() const { return roster_.records().cluster.keystore(); }
  bool serves() const;
  bool is_locked() const { return tenants_.empty() && !trouble_.empty(); }

  Task<> follow_master_key(MasterKeySource source);
  Task<> follow_roster();
  Task<> run();
  Task<> create();
  void open();
  // Whichever of this manager's master keys the record names.
  const keys::Secret* key_in_use() const;
  // A node's keystore that follows the recorded one, under that master key, or any for zero.
  std::string find_second(uint64_t master) const;
  std::vector<std::string> managers_without(uint64_t master) const;
  std::string choose_second() const;
  Task<> record_if_durable(std::string keystore);
  void describe_replacement(pb::ClusterStatus& status) const;
  void note_trouble();
  // Does nothing if `change` returns false.
  Task<> change_record(std::function<bool(pb::KeystoreRecord&)> change);

  Task<pb::DerivedKeys> derive_here(pb::KeyNames names);
  Task<pb::MasterKeyCheck> check(pb::MasterKeyCheck request);

  rpc::Network& network_;
  meta::Client meta_;
  Roster& roster_;
  Peers& peers_;
  Overview& overview_;
  Condition wake_;
  Condition stepped_;
  KeystoreCopies copies_;
  std::optional<Result<MasterKey>> master_;  // once it has been looked for
  std::string digest_;                       // in the record that the next two are of
  std::string keystore_;
  keys::TenantKeys tenants_;
  std::string second_;  // the keystore that is to follow the recorded one
  std::string trouble_;
  bool was_asked_ = false;
  TaskGroup tasks_;
};

}  // namespace millpond::manager
