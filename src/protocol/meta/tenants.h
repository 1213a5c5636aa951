// Tenants' records, and their disks' names. A disk of the tenant `acme` is stored, requested and
// exported under its *full name*, "acme:NAME". Those of `default` have no prefix. A tenant itself
// uses *local names*: its own disks' have no prefix, and all others' have one.
#pragma once

#include <string>
#include <string_view>

#include "protocol/meta/client.h"
#include "protocol/meta/tenants.pb.h"

namespace millpond::meta {

inline constexpr std::string_view kDefaultTenantName = "default";

inline Prefix<pb::Tenant> tenants() { return {"tenant/"}; }        // by name
inline Prefix<pb::QuotaRoom> quota_rooms() { return {"quota/"}; }  // likewise
inline Prefix<pb::Offer> offers() { return {"offer/"}; }           // by the snapshot's layer

// These throw kInvalid. The second returns the name without any "default:".
void check_tenant_name(std::string_view tenant);
std::string parse_full_name(std::string_view text);

// Each of these takes a disk's name, or anything that starts with one, such as DISK@SNAPSHOT.
std::string_view tenant_of(std::string_view full_name);
std::string local_name(std::string_view tenant, std::string_view full_name);
// Throws kInvalid for a disk of another tenant, whether or not there is one.
std::string full_name(std::string_view tenant, std::string_view local_name);
// Lets it be another tenant's. Only for what a clone or a reset starts from, since there the
// managers look for an offer.
std::string full_image_name(std::string_view tenant, std::string_view local_name);

// A manager's message, with the tenant's own disks under their local names.
std::string local_message(std::string_view tenant, std::string_view message);

// Throws kNotFound, with a message for the user. That of `default` may have a revision of zero.
Task<Versioned<pb::Tenant>> find_tenant(Reader& reader, std::string name);
// By name, with `default`.
Task<std::vector<pb::Tenant>> all_tenants(Reader& reader);

}  // namespace millpond::meta
