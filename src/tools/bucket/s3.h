// A bucket on a server that speaks S3. It contacts the configured endpoint and nothing else.
#pragma once

#include <memory>
#include <stop_token>

#include "tools/bucket/options.h"
#include "tools/bucket/store.h"

namespace millpond::bucket {

// Throws as os::read_private_file does.
std::string secret_key_of(const Options& options);

// It contacts nothing yet. Once `stop` is requested, calls throw kUnavailable within a second.
std::shared_ptr<Store> open_s3(const Options& options, std::stop_token stop = {});

}  // namespace millpond::bucket
