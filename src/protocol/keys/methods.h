// The calls that keep the keys. Hosts ask for their keys with cluster::kDeriveKeys.
#pragma once

#include "protocol/keys/keystore.pb.h"
#include "protocol/keys/table.pb.h"
#include "protocol/meta/store.pb.h"
#include "runtime/rpc/method.h"

namespace millpond::keys {

// From a manager to a pool. It takes the keystore only if that extends its own, or it has none,
// and answers with the one that is on its drive.
inline constexpr rpc::Method<pb::KeystoreCopy, pb::KeystoreCopy> kOfferKeystore{0x0288};

// Likewise. It merges the entries into its key table, and answers once that is durable.
inline constexpr rpc::Method<pb::KeyTableOffer, pb::KeyTableCopy> kMergeKeyTable{0x0aa0};

// From a manager that lacks the master key to another, which asks no third.
inline constexpr rpc::Method<pb::KeyNames, pb::DerivedKeys> kDeriveForPeer{0x0289};
inline constexpr rpc::Method<pb::TenantNumbers, pb::TenantNumbers> kMakeKeyForPeer{0x0aa1};

// From a manager to another, or to a host. It answers once it has no key of those tenants, and will
// take none.
inline constexpr rpc::Method<pb::TenantNumbers, pb::TenantNumbers> kForgetTenants{0x0aa3};

// From an operator to a manager. Throws kNoKey if the cluster has another master key. The answer's
// `master` is zero if it has none yet.
inline constexpr rpc::Method<pb::MasterKeyCheck, pb::MasterKeyCheck> kCheckMasterKey{0x0688};

}  // namespace millpond::keys
