// `millpond backup`, and those of its commands that need the bucket and no cluster.
#pragma once

#include "tools/bucket/repository.h"
#include "tools/cli/arguments.h"

namespace millpond::cli {

void add_bucket_commands(CLI::App& app, Context& context);

// --recovery-key, which may be repeated.
void add_recovery_keys(CLI::App& command, std::vector<std::string>& files);
// The configured bucket, opened with those keys, or with none by this machine's master key. The
// configuration may have nothing but [backup].
std::unique_ptr<bucket::Repository> open_bucket(const Context& context,
                                                const std::vector<std::string>& key_files);
// "-" is standard input.
packing::Secret read_recovery_key(const std::string& file);

}  // namespace millpond::cli
