#include "tools/config/backup.h"

#include <regex>

#include "tools/config/section.h"

namespace millpond::config {

bucket::Options read_backup(const Section& section) {
  section.allow({"endpoint", "bucket", "prefix", "region", "access_key", "secret_key_file",
                 "ca_file", "retry_for", "verify_every"});
  const auto matching = [&](const char* key, const std::optional<std::string>& fallback,
                            const char* pattern, const char* advice) {
    std::string value = section.text(key, fallback);
    if (value.ends_with('/')) value.pop_back();
    if (value.size() > 255 || !std::regex_match(value, std::regex(pattern))) {
      section.refuse(key, advice);
    }
    return value;
  };
  bucket::Options options{
      .endpoint = matching("endpoint", {}, R"(https?://([\w.-]+|\[[\da-fA-F:.]+\])(:\d{1,5})?)",
                           "write it as https://HOST or https://HOST:PORT, without the bucket"),
      .bucket = matching("bucket", {}, R"(\w[\w.-]*)", "use letters, digits, '-', '_' and '.'"),
      .prefix = matching("prefix", "", R"((\w[\w.-]*(/\w[\w.-]*)*)?)",
                         "use letters, digits, '-', '_' and '.', with '/' between its parts"),
      .region = matching("region", "us-east-1", R"([\w-]{1,60})", "write it as eu-west-1"),
      .access_key = matching("access_key", {}, "[!-~]+", "it must be one word"),
      .secret_key_file = section.path("secret_key_file", "backup.secret")};
  if (!options.prefix.empty()) options.prefix += '/';
  if (section.has("ca_file")) options.ca_file = section.path("ca_file");
  options.patience = section.duration("retry_for", options.patience);
  options.verify_every = section.duration("verify_every", options.verify_every);
  return options;
}

}  // namespace millpond::config
