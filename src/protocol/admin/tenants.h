// What operators ask of a manager about tenants. Call these through admin::Client. As in every
// request, disks have their full names: see protocol/meta/tenants.h.
#pragma once

#include "protocol/admin/tenants.pb.h"
#include "runtime/rpc/method.h"

namespace millpond::admin {

inline constexpr rpc::Method<pb::TenantRequest, pb::AdminDone> kCreateTenant{0x0a60};
// A quota may be set below what the tenant has. It then keeps that, and can add nothing.
inline constexpr rpc::Method<pb::TenantRequest, pb::AdminDone> kSetTenant{0x0a61};
// Refuses, with kBusy, a tenant that has a disk.
inline constexpr rpc::Method<pb::RemoveTenantRequest, pb::AdminDone> kRemoveTenant{0x0a62};
// With their usage. Throws kNotFound if it is asked for one that there is not.
inline constexpr rpc::Method<pb::ListTenantsRequest, pb::TenantList> kListTenants{0x0a63};

// Clones that were made under an offer outlast its withdrawal, and can still be reset to it.
inline constexpr rpc::Method<pb::OfferRequest, pb::AdminDone> kOffer{0x0a64};
inline constexpr rpc::Method<pb::ListOffersRequest, pb::OfferList> kListOffers{0x0a65};

// From the last day's history.
inline constexpr rpc::Method<pb::BusiestRequest, pb::BusiestReply> kBusiestDisks{0x0a66};

}  // namespace millpond::admin
