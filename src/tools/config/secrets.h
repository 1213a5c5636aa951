// The keys and certificates that a configuration refers to.
#pragma once

#include "tools/config/config.h"

namespace millpond::config {

// Generates the cluster's key and etcd's authority, unless they exist.
void create_root_secrets(const Config& config);

// Has the authority sign the managers' certificate and each etcd member's, unless they exist.
void issue_missing_certificates(const Config& config);

// Issues the member's certificate if it has none for its addresses, and says whether.
bool renew_certificate(const etcd::MemberOptions& member);

// Throws if the member's key is open to other users, or its certificate is not for its addresses.
void require_usable(const etcd::MemberOptions& member);

// The contents of a new credential's file.
std::string issue_credential(const Config& config, const std::string& host, uint64_t serial);

// Twelve hexadecimal digits.
std::string random_word();

// Exists once the holder of that certificate has been part of the cluster. It lies outside etcd's
// data, so that an etcd whose data is lost is not taken for a new cluster's.
std::filesystem::path founded_mark(const etcd::Credentials& holder);

}  // namespace millpond::config
