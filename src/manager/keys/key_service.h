// A manager's part in encryption: it opens the keystore, keeps it on the nodes, and derives the
// keys that hosts ask for. See docs/dev/formats/keys.md.
//
// The cluster's record names one keystore, and no key of any other is given out. Nor is one before
// the record says that the nodes have it. If the master key is replaced, the record goes on to the
// second keystore, which has all that the first had. Other tenants' keys are in the key table.
#pragma once

#include "manager/keys/keystore_copies.h"
#include "manager/keys/master_key.h"
#include "manager/keys/table_copies.h"
#include "manager/membership/overview.h"
#include "protocol/admin/admin.pb.h"
#include "protocol/keys/keystore.h"
#include "protocol/keys/keystore.pb.h"

namespace millpond::manager {

class KeyService {
 public:
  KeyService(rpc::Network& network, meta::Client meta, Roster& roster, const Liveness& liveness,
             Peers& peers, MasterKeySource source);

  void route(rpc::Router& router);
  // If this manager cannot open the keystore, it asks the others.
  Task<pb::DerivedKeys> derive(pb::KeyNames names);
  // Draws a tenant's number and its key, and returns the number once the key is durable.
  Task<uint32_t> make_tenant_key();
  struct Secrets {
    keys::Secret master;
    keys::Secret tenant;
  };
  // For the bucket of backups. Throws kNoKey if this manager lacks either.
  Task<Secrets> secrets_of(uint32_t tenant);
  TableCopies& table() { return table_; }
  // `unconverted` is Cleaner::layers_to_rekey().
  void describe(pb::ClusterStatus& status, std::optional<size_t> unconverted) const;

 private:
  const pb::KeystoreRecord& record() const { return roster_.records().cluster.keystore(); }
  bool serves() const;
  bool is_locked() const { return tenants_.empty() && !trouble_.empty(); }

  Error locked_error() const;

  Task<> follow_master_key();
  Task<> follow_roster();
  Task<> run();
  Task<> create();
  void open(bool may_replace);
  // Whichever of this manager's master keys the record names.
  const keys::Secret* key_in_use() const;
  // A node's keystore that follows the recorded one, under that master key, or any for zero.
  std::string find_second(uint64_t master) const;
  std::vector<std::string> managers_without(uint64_t master) const;
  // Null unless a manager has been given a master key to replace the recorded one.
  const Peers::Peer* manager_ahead() const;
  bool is_replacement_agreed() const;
  Task<bool> may_begin_replacement();
  std::string choose_second(bool may_replace) const;
  Task<> record_if_durable(std::string keystore);
  void describe_replacement(pb::ClusterStatus& status) const;
  void note_trouble();
  // Does nothing if `change` returns false.
  Task<> change_record(std::function<bool(pb::KeystoreRecord&)> change);

  // Asks the other managers if this one throws kNoKey.
  template <class Request, class Reply>
  Task<Reply> here_or_at_peer(Task<Reply> (KeyService::*here)(Request),
                              rpc::Method<Request, Reply> there, Request request,
                              Duration timeout = 20s) {
    Result<Reply> own = co_await attempt((this->*here)(request));
    if (own || own.error().code() != Code::kNoKey) co_return unwrap(std::move(own));
    for (const Peers::Peer& peer : peers_.all()) {
      if (!peer.up || &peer == &peers_.self()) continue;
      Result<Reply> theirs =
          co_await attempt(network_.peer(peer.address).call(there, request, timeout));
      if (theirs) co_return std::move(*theirs);
      if (theirs.error().code() != Code::kNoKey) own = std::move(theirs);
    }
    throw Error(own.error());
  }

  Task<> wait_until_open();
  Task<pb::DerivedKeys> derive_here(pb::KeyNames names);
  Task<pb::MasterKeyCheck> check(pb::MasterKeyCheck request);

  // tenant_keys.cc
  bool has_customers() const;
  Task<> look_for_customers();
  Task<> look_for_tenants(const pb::KeyNames& names);
  Result<keys::Secret> key_of(uint32_t tenant) const;
  void require_no_replacement() const;
  Task<pb::TenantNumbers> make_key_here(pb::TenantNumbers reply);
  Task<> keep_new_key(keys::TableEntry entry);
  Task<> make_durable(keys::Table entries);
  void describe_table(pb::ClusterStatus& status) const;

  rpc::Network& network_;
  meta::Client meta_;
  Roster& roster_;
  Peers& peers_;
  Condition wake_;
  Condition stepped_;
  KeystoreCopies copies_;
  TableCopies table_;
  MasterKeySource source_;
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
