// The keys and certificates that a configuration refers to.
#pragma once

#include "tools/config/config.h"

namespace millpond::config {

// Generates the cluster's key and etcd's authority, unless they exist.
void create_root_secrets(const Config& config);

// Has the authority sign the managers' certificate and each etcd member's, unless they exist.
void issue_missing_certificates(const Config& config);

// Twelve hexadecimal digits.
std::string random_word();

}  // namespace millpond::config
