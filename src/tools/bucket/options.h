// Where the bucket is: the section [backup] of the configuration.
#pragma once

#include <string>

#include "runtime/base/units.h"

namespace millpond::bucket {

struct Options {
  std::string endpoint;  // "https://HOST[:PORT]"
  std::string bucket;
  std::string prefix;  // empty, or with a slash at its end
  std::string region;
  std::string access_key;
  std::string secret_key_file;
  std::string secret_key;   // if it is empty, that file has it
  std::string ca_file;      // empty for the system's authorities
  std::string ca_text;      // in place of that file
  Duration patience = 60s;  // for how long a request that fails is tried again
  Duration verify_every = std::chrono::weeks(1);  // zero for never
};

}  // namespace millpond::bucket
